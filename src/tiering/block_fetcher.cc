#include "tiering/block_fetcher.h"

#include <fmt/format.h>

#include "common/path_counter.h"

namespace subspace {
namespace {

// 2,000 blocks a second from a store that answers in 30 ms.
constexpr size_t kMaxRunningFetchCount = 64;
constexpr size_t kMaxRunningFetchBytes = size_t{16} << 20;
constexpr size_t kMaxFetchWaiterCount = 4096;
constexpr Duration kFetchQueueTimeout = 1s;

}  // namespace

void BlockFetcher::fetch_block(const BlockLocation& location, BlockCallback on_done) {
  if (SharedBytes payload = cache_.find_block(location.range)) return on_done(std::move(payload));
  if (waiter_count_ >= kMaxFetchWaiterCount) {
    return on_done(absl::UnavailableError(
        fmt::format("{} reads already wait for the object store", kMaxFetchWaiterCount)));
  }
  ++waiter_count_;
  std::vector<BlockCallback>& waiters = waiters_[location.range];
  waiters.push_back(std::move(on_done));
  if (waiters.size() == 1) queue_.push_back({location, loop_.get_time() + kFetchQueueTimeout});
  start_queued_fetches();
}

void BlockFetcher::start_queued_fetches() {
  while (!queue_.empty()) {
    const bool has_timed_out = loop_.get_time() > queue_.front().deadline;
    const bool is_busy =
        running_count_ >= kMaxRunningFetchCount || running_bytes_ >= kMaxRunningFetchBytes;
    if (is_busy && !has_timed_out) return;
    const BlockLocation location = std::move(queue_.front().location);
    queue_.pop_front();
    if (has_timed_out) {
      finish_fetch(location, absl::UnavailableError("the read timed out behind others that wait "
                                                    "for the object store"));
      continue;
    }
    ++request_count_;
    ++running_count_;
    running_bytes_ += location.range.size;
    const auto on_response = [this, location](const StatusOr<std::string>& block) {
      --running_count_;
      running_bytes_ -= location.range.size;
      finish_fetch(location, accept_block(location, block));
      start_queued_fetches();
    };
    bucket_.read_range(location.range, scope_.guard(on_response));
  }
}

StatusOr<SharedBytes> BlockFetcher::accept_block(const BlockLocation& location,
                                                 const StatusOr<std::string>& block) {
  // The bucket has logged the cause, which names the store's URL and is not for players.
  if (!block.ok()) return absl::UnavailableError("the object store is unavailable");
  const StatusOr<std::string_view> bytes = verify_block(*block, location.shard, location.reference);
  bucket_.record_failure(bytes.status());
  SUBSPACE_RETURN_IF_ERROR(bytes.status());
  SUBSPACE_COUNT_PATH("cold_block_fetched");
  const auto payload = std::make_shared<const std::string>(*bytes);
  cache_.insert_block(location.range, payload);
  return payload;
}

void BlockFetcher::finish_fetch(const BlockLocation& location,
                                const StatusOr<SharedBytes>& payload) {
  std::vector<BlockCallback> waiters = std::move(waiters_.extract(location.range).mapped());
  waiter_count_ -= waiters.size();
  for (BlockCallback& on_done : waiters) on_done(payload);
}

}  // namespace subspace
