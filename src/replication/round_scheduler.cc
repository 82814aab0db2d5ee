#include "replication/round_scheduler.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "common/path_counter.h"
#include "replication/round_timing.h"

namespace subspace {
namespace {

// A leader is expected if it has sent entries in either of the last two slots or, at half rate,
// both two and four slots ago.
constexpr uint64_t kFullRateSlots = 0b110;
constexpr uint64_t kHalfRateSlots = 0b10100;
// Of the last 64. With fewer, rounds are rare anyway.
constexpr int kMinSteadyUpdateSlots = 12;
// A busier loop seldom sleeps, and would take too long to work off what a sleep has left pending.
constexpr double kMaxCoalescingUtilization = 0.7;
// Above this, deliveries are too late to wait for a longer round too.
constexpr double kMaxHalfRateUtilization = 0.4;
constexpr Duration kUtilizationSampleInterval = 250ms;
// One update in this many may miss update_commit_target because of the half rate.
constexpr int64_t kUpdatesPerLateUpdate = 300;
constexpr Duration kLatenessWindow = 10s;
// At about 20 us a frame, early sends take at most a tenth of a core per peer.
constexpr Duration kEarlySendInterval = 200us;
// Of the last 64, and more than idle entries take. The next round then carries the messages for
// free.
constexpr int kMinBusyLeaderSlots = 40;

}  // namespace

RoundScheduler::RoundScheduler(EventLoop& loop, const ClusterClock& clock,
                               const ReplicationOptions& options, Task run_round)
    : loop_(loop),
      clock_(clock),
      options_(options),
      run_round_(std::move(run_round)),
      next_token_time_(loop.get_time()),
      early_send_budget_(kEarlySendInterval, options.round_interval),
      sample_time_(loop.get_time()),
      lateness_budget_(Duration(kUpdatesPerLateUpdate), kLatenessWindow),
      timer_(loop, [this] { start_round(); }) {}

void RoundScheduler::request_round(RoundCause cause) {
  const SlotPosition position = get_position();
  const MonotonicTime now = loop_.get_time();
  if (cause == RoundCause::kUpdate) update_slots_.mark_slot(position.slot);
  const bool is_deferred = cause != RoundCause::kCommand && is_at_half_rate(position.slot, now);
  // A round outside the slots would cost each follower a sync of its own.
  const bool is_quiet = now >= next_token_time_ && !has_steady_updates(position.slot);
  // A loop that has slept until this slot has only now read what arrived before it.
  const bool has_just_woken = coalescing_end_time_ && *coalescing_end_time_ <= now &&
                              position.phase < options_.sync_delay / 2;
  const bool starts_at_once = !is_deferred && (is_quiet || has_just_woken);
  const Duration delay =
      starts_at_once ? Duration() : get_delay_to_next_slot(position, is_deferred);
  if (timer_.is_running() && due_time_ <= now + delay) return;
  due_time_ = now + delay;
  timer_.start(delay);
  if (coalescing_end_time_ > due_time_) set_coalescing_end_time(due_time_);
}

bool RoundScheduler::admit_early_send() {
  const MonotonicTime now = loop_.get_time();
  const int64_t slot = get_position().slot;
  const auto is_busy = [slot](const auto& leader) {
    return std::popcount(leader.second.get_bits(slot)) >= kMinBusyLeaderSlots;
  };
  if (early_send_budget_.is_exhausted(now) || has_steady_updates(slot) ||
      std::ranges::any_of(entry_slots_by_leader_, is_busy)) {
    return false;
  }
  early_send_budget_.consume_tokens(1, now);
  return true;
}

void RoundScheduler::record_entries(NodeId leader, bool is_local) {
  const int64_t slot = get_position().slot;
  entry_slots_by_leader_[leader].mark_slot(slot);
  const MonotonicTime now = loop_.get_time();
  is_round_open_ = true;
  if (coalescing_end_time_ > now) set_coalescing_end_time(now);
  // A follower at half rate is slow to notice a round in an odd slot, so those are not measured.
  const Duration lateness = now - due_time_;
  if (!is_local || (slot % 2 == 1 && lateness < options_.round_interval)) return;
  finish_commit_measurement();
  commit_start_time_ = due_time_;
}

Duration RoundScheduler::get_sync_delay() const {
  const auto [slot, phase] = get_position();
  return expects_entries(slot) ? std::max(options_.sync_delay - phase, Duration()) : Duration();
}

void RoundScheduler::record_progress(bool has_uncommitted_entry, bool has_unsynced_entry) {
  if (has_uncommitted_entry) return;
  finish_commit_measurement();
  if (has_unsynced_entry || get_sync_delay() > Duration()) return;
  is_round_open_ = false;

  const SlotPosition position = get_position();
  const MonotonicTime now = loop_.get_time();
  if (!has_steady_updates(position.slot) || utilization_ > kMaxCoalescingUtilization) return;
  const bool skips_odd_slot =
      is_at_half_rate(position.slot, now) && !expects_entries(position.slot + 1);
  if (skips_odd_slot) SUBSPACE_COUNT_PATH("round_at_half_rate");
  const MonotonicTime next_round_time = now + get_delay_to_next_slot(position, skips_odd_slot);
  set_coalescing_end_time(timer_.is_running() ? std::min(due_time_, next_round_time)
                                              : next_round_time);
}

RoundScheduler::SlotPosition RoundScheduler::get_position() const {
  const Duration time = clock_.get_precise_time();
  return {time / options_.round_interval, time % options_.round_interval};
}

Duration RoundScheduler::get_delay_to_next_slot(SlotPosition position, bool skips_odd_slot) const {
  const int slot_count = skips_odd_slot && position.slot % 2 == 0 ? 2 : 1;
  return options_.round_interval * slot_count - position.phase;
}

bool RoundScheduler::has_steady_updates(int64_t slot) const {
  return options_.update_commit_target > Duration() &&
         std::popcount(update_slots_.get_bits(slot)) >= kMinSteadyUpdateSlots;
}

bool RoundScheduler::is_at_half_rate(int64_t slot, MonotonicTime now) const {
  return has_steady_updates(slot) && 2 * options_.round_interval < options_.update_commit_target &&
         utilization_ <= kMaxHalfRateUtilization && !lateness_budget_.is_exhausted(now);
}

bool RoundScheduler::expects_entries(int64_t slot) const {
  const bool is_half_rate = is_at_half_rate(slot, loop_.get_time());
  return std::ranges::any_of(entry_slots_by_leader_, [&](const auto& entry) {
    const uint64_t bits = entry.second.get_bits(slot);
    if ((bits & 1) != 0) return false;
    return is_half_rate ? (bits & kHalfRateSlots) == kHalfRateSlots : (bits & kFullRateSlots) != 0;
  });
}

// An aligned round takes a token too. The debt of half a token keeps a busy node aligned when it
// has nothing to send until just after a multiple of the interval.
void RoundScheduler::start_round() {
  if (coalescing_end_time_) {
    // The updates that have just been read reach their groups through posted tasks.
    set_coalescing_end_time(std::nullopt);
    return timer_.start(Duration());
  }
  const MonotonicTime now = loop_.get_time();
  const Duration interval = options_.round_interval;
  next_token_time_ =
      interval + std::clamp(next_token_time_, now - interval * (options_.max_round_burst - 1),
                            now + interval / 2);
  sample_utilization(now);
  run_round_();
}

void RoundScheduler::finish_commit_measurement() {
  if (!commit_start_time_) return;
  const MonotonicTime now = loop_.get_time();
  const Duration interval = 2 * options_.round_interval;
  const Duration longest_wait = interval + (now - *std::exchange(commit_start_time_, std::nullopt));
  if (lateness_budget_.is_exhausted(now)) return;
  lateness_budget_.consume_tokens(
      std::clamp(longest_wait - options_.update_commit_target, Duration(), interval).count(), now);
}

void RoundScheduler::sample_utilization(MonotonicTime now) {
  if (now - sample_time_ < kUtilizationSampleInterval) return;
  const Duration busy_time = loop_.get_busy_time();
  utilization_ = 1.0 * (busy_time - std::exchange(sampled_busy_time_, busy_time)) /
                 (now - std::exchange(sample_time_, now));
}

void RoundScheduler::set_coalescing_end_time(std::optional<MonotonicTime> time) {
  coalescing_end_time_ = time;
  const MonotonicTime end_time = time.value_or(MonotonicTime());
  loop_.coalesce_wakeups_until(end_time);
  if (options_.relays_updates) loop_.pace_wakeups(kRelayTickInterval, end_time - kRelayLeadTime);
}

}  // namespace subspace
