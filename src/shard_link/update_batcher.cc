#include "shard_link/update_batcher.h"

#include <utility>

namespace subspace {
namespace {

// Covers reading the pending updates, and their way to the leader.
constexpr Duration kLeadTime = 1500us;
// The replies to a batch take longer than this.
constexpr Duration kSleepAfterBatch = 3ms;
constexpr int kMaxEmptyBatchCount = 4;
// A busier loop would take too long to work off what a sleep has left pending.
constexpr double kMaxCoalescingUtilization = 0.7;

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
      round_interval_ - (clock_.get_precise_time() + kLeadTime) % round_interval_;
  timer_.start(delay);
  const MonotonicTime now = loop_.get_time();
  const Duration busy_time = loop_.get_busy_time();
  if (busy_time - std::exchange(start_busy_time_, busy_time) <
      kMaxCoalescingUtilization * (now - std::exchange(start_time_, now))) {
    loop_.coalesce_wakeups_until(now + delay - round_interval_ + kSleepAfterBatch);
  }
}

}  // namespace subspace
