#include "gateway/admission/stalled_shard_budget.h"

#include "net/network.h"

namespace subspace {
namespace {

// Longer than an election.
constexpr Milliseconds kMaxShardStall = 2s;
// For the pending request and the mailbox message that hold a request.
constexpr size_t kRequestOverheadBytes = 1024;

}  // namespace

Refusal StalledShardBudget::admit_request(ShardId shard, size_t request_bytes) {
  if (shards_.get_time_since_progress(shard) <= kMaxShardStall) return {};
  const MonotonicTime now = loop_.get_time();
  std::erase_if(charges_, [&](const auto& entry) {
    return now - shards_.get_time_since_progress(entry.first) > entry.second.time;
  });
  size_t used_bytes = kRequestOverheadBytes;
  for (const auto& [charged_shard, charge] : charges_) used_bytes += charge.byte_count;
  if (request_bytes > kLongFrameBytes || used_bytes + request_bytes > capacity_bytes_) {
    return make_error(v1::UNAVAILABLE,
                      "shard {} has made no progress for {} ms, and the request of {} bytes cannot "
                      "wait for it; the limits are {} bytes each and {} per node",
                      shard, kMaxShardStall.count(), request_bytes, kLongFrameBytes,
                      capacity_bytes_);
  }
  Charge& charge = charges_[shard];
  charge = {now, charge.byte_count + kRequestOverheadBytes + request_bytes};
  return {};
}

}  // namespace subspace
