#include "replication/round_scheduler.h"

#include <algorithm>

namespace subspace {
namespace {

// A leader is expected in a round if it sent entries in one of this many rounds before it.
constexpr int64_t kBusyRoundCount = 2;

}  // namespace

RoundScheduler::RoundScheduler(EventLoop& loop, const ClusterClock& clock,
                               const ReplicationOptions& options, Task run_round)
    : loop_(loop),
      clock_(clock),
      options_(options),
      run_round_(std::move(run_round)),
      next_token_time_(loop.get_time()),
      timer_(loop, [this] { start_round(); }) {}

void RoundScheduler::request_round() {
  if (timer_.is_running()) return;
  const bool has_token = loop_.get_time() >= next_token_time_;
  timer_.start(has_token ? Duration::zero() : options_.round_interval - get_phase());
}

Duration RoundScheduler::get_sync_delay() const {
  const auto is_awaited = [round = get_round_number()](const auto& entry) {
    return entry.second < round && entry.second >= round - kBusyRoundCount;
  };
  if (std::ranges::none_of(last_rounds_, is_awaited)) return Duration::zero();
  return std::max(options_.sync_delay - get_phase(), Duration::zero());
}

// An aligned round takes a token too. The debt of half a token keeps a busy node aligned when it
// has nothing to send until just after a multiple of the interval.
void RoundScheduler::start_round() {
  const MonotonicTime now = loop_.get_time();
  const Duration interval = options_.round_interval;
  next_token_time_ =
      interval + std::clamp(next_token_time_, now - interval * (options_.max_round_burst - 1),
                            now + interval / 2);
  run_round_();
}

}  // namespace subspace
