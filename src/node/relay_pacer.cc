#include "node/relay_pacer.h"

#include "replication/round_timing.h"

namespace subspace {
namespace {

constexpr int kPacedRoundsPerBatch = 3;
// From the start of a round until just before the gateway loops' tick.
constexpr Duration kReplyPhase = kGatewayTickInterval - kBatchLeadTime - 100us;
// A frame that has waited does not raise a lagging clock, and the batches would come to miss their
// rounds. So one round in this many is not paced.
constexpr int64_t kRoundsPerUnpacedRound = 32;

}  // namespace

RelayPacer::RelayPacer(EventLoop& loop, const ClusterClock& clock, Duration round_interval)
    : loop_(loop),
      clock_(clock),
      round_interval_(round_interval),
      timer_(loop, [this] { pace_round(); }),
      scope_(loop) {}

void RelayPacer::record_batch() {
  if (remaining_round_count_.exchange(kPacedRoundsPerBatch) == 0)
    scope_.submit([this] { pace_round(); });
}

void RelayPacer::pace_round() {
  const Duration time = clock_.get_precise_time();
  const MonotonicTime now = loop_.get_time();
  const MonotonicTime next_round_time = now + round_interval_ - time % round_interval_;
  if (time / round_interval_ % kRoundsPerUnpacedRound != 0) {
    loop_.pace_wakeups(kRelayTickInterval, next_round_time - kRelayLeadTime);
    loop_.coalesce_wakeups_until(next_round_time + kReplyPhase);
  }
  if (--remaining_round_count_ > 0) timer_.start(next_round_time + kReplyPhase - now);
}

}  // namespace subspace
