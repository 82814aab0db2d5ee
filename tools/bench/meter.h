#pragma once

#include "bench/shared_state.h"

namespace subspace::bench {

// Where one worker's bots of one cohort record samples. A sample belongs to the segment in which it
// ends, and those that end after the measurement belong to the last.
class Meter {
 public:
  Meter(const SharedState& shared, size_t worker_index, size_t cohort_index,
        bool is_measured = true)
      : shared_(shared),
        worker_index_(worker_index),
        cohort_index_(cohort_index),
        is_measured_(is_measured) {
    select_segment(shared.get_warmup_index());
  }

  void select_segment(size_t segment_index) {
    statistics_ = &shared_.get_statistics(worker_index_, segment_index)[cohort_index_];
  }
  // Spares each sample a read of the clock.
  void set_time(MonotonicTime now) { now_ = now; }

  RecordedWrites& get_recorded_writes() const { return shared_.get_recorded_writes(); }
  // Null if there is no such bot.
  AcknowledgedUpdates* find_acknowledged_updates(size_t bot_index) const {
    const std::span<AcknowledgedUpdates> updates = shared_.get_acknowledged_updates();
    return bot_index < updates.size() ? &updates[bot_index] : nullptr;
  }
  WorkerProgress& get_progress() const { return shared_.get_progress()[worker_index_]; }

  void add_count(Counter counter, uint64_t amount = 1) {
    statistics_->counts[counter] += amount;
    add_to_total(get_progress().counts[counter], amount);
  }
  void record_wait(Wait wait, Duration duration) {
    add_duration(statistics_->waits[wait], duration);
    add_to_total(get_progress().wait_counts[wait], 1);
    if (duration / 1us > static_cast<int64_t>(kP99LimitsMs[wait] * 1000))
      add_to_total(get_progress().late_counts[wait], 1);
    const RunControl& control = shared_.get_control();
    const int fault_index = control.fault_index;
    if (fault_index < 0 || !is_measured_) return;
    const Duration time_since_return = now_ - control.return_time.load();
    // The start of an infinite wait is unknown, so it counts if it ends after the return.
    if (time_since_return >= (duration == Duration::max() ? 0s : duration)) {
      add_duration(shared_.get_gaps(worker_index_, fault_index).waits_after_return[wait], duration);
    }
  }
  void record_infinite_wait(Wait wait) { record_wait(wait, Duration::max()); }
  void publish_subspace(size_t bot_index, SubspaceId subspace) {
    shared_.get_subspaces()[bot_index] = subspace.value;
  }
  void add_state_duration(BotState state, Duration duration) {
    statistics_->state_durations[state] += duration / 1us;
  }
  void record_lag(Duration lag) {
    add_duration(statistics_->bot_lag, lag);
    if (lag > get_progress().max_lag.load(std::memory_order_relaxed)) get_progress().max_lag = lag;
  }
  void record_view_size(size_t size) { statistics_->view_size.add_sample(size); }
  void record_refusal(v1::ErrorCode code) {
    ++statistics_->refusals[v1::ErrorCode_IsValid(code) ? code : v1::ERROR_CODE_UNSPECIFIED];
  }

  // Attributes an interval without service to the most recent fault.
  void record_gap(Duration FaultGaps::* kind, MonotonicTime start, MonotonicTime end) {
    const RunControl& control = shared_.get_control();
    const int fault_index = control.fault_index;
    if (fault_index < 0) return;
    FaultObservation& gaps = shared_.get_gaps(worker_index_, fault_index);
    const Duration gap = end - start;
    if (gap > gaps.all.*kind) gaps.all.*kind = gap;
    if (gap > gaps.after_return.*kind && start >= control.return_time.load()) {
      gaps.after_return.*kind = gap;
    }
  }
  MonotonicTime get_fault_time() const { return shared_.get_control().fault_time; }

 private:
  // Only this worker writes `total`.
  static void add_to_total(std::atomic<uint64_t>& total, uint64_t amount) {
    total.store(total.load(std::memory_order_relaxed) + amount, std::memory_order_relaxed);
  }
  static void add_duration(Histogram& histogram, Duration duration) {
    histogram.add_sample(std::max<int64_t>(duration / 1us, 0));
  }

  const SharedState& shared_;
  size_t worker_index_;
  size_t cohort_index_;
  bool is_measured_;
  MonotonicTime now_;
  Statistics* statistics_ = nullptr;
};

}  // namespace subspace::bench
