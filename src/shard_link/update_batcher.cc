#include "shard_link/update_batcher.h"

#include <utility>

#include "replication/round_timing.h"

namespace subspace {
namespace {

constexpr int kMaxEmptyBatchCount = 4;

}  // namespace

UpdateBatcher::UpdateBatcher(EventLoop& loop, const ClusterClock& clock, Duration round_interval,
                             Task send_batch)
    : loop_(loop),
      clock_(clock),
      round_interval_(round_interval),
      send_batch_(std::move(send_batch)),
      timer_(loop, [this] { finish_batch(); }) {}

bool UpdateBatcher::try_defer_update() {
  empty_batch_count_ = 0;
  if (timer_.is_running()) return true;
  start_batch();
  return false;
}

void UpdateBatcher::finish_batch() {
  send_batch_();
  if (empty_batch_count_++ < kMaxEmptyBatchCount) start_batch();
}

void UpdateBatcher::start_batch() {
  const Duration delay =
      round_interval_ - (clock_.get_precise_time() + kBatchLeadTime) % round_interval_;
  timer_.start(delay);
  loop_.pace_wakeups(kGatewayTickInterval, loop_.get_time() + delay);
}

}  // namespace subspace
