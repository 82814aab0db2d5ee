#include "replication/checkpoint_scheduler.h"

#include "common/path_counter.h"
#include "replication/replica_group.h"

namespace subspace {
namespace {

constexpr int kEmptyCycleDivisor = 10;
// Per group. More would delay syncs in every cycle while a node is down.
constexpr size_t kMaxPeriodicRetainedBytes = size_t{64} << 10;

}  // namespace

CheckpointScheduler::CheckpointScheduler(ReplicaHostContext& host)
    : host_(host), step_timer_(host.loop, [this] { run_step(); }), scope_(host.loop) {
  step_timer_.start(host.options.checkpoint_interval / kEmptyCycleDivisor);
}

void CheckpointScheduler::request_cycle(Task on_done) {
  next_requests_.push_back(std::move(on_done));
  if (step_timer_.is_running()) step_timer_.start(Duration::zero());
}

// A group that is created during the cycle logs its base after first_needed_segment_.
void CheckpointScheduler::start_cycle() {
  current_requests_ = std::exchange(next_requests_, {});
  first_needed_segment_ = host_.log->get_current_segment();
  remaining_shards_ = host_.list_groups();
  step_interval_ = choose_cycle_duration() / (std::ssize(remaining_shards_) + 1);
  next_step_time_ = host_.loop.get_time();
  schedule_step();
}

// Cycles without groups are short, so that a first checkpoint is not late. The first cycle with
// groups has a random length, so that nodes that share a disk flush at different times.
Duration CheckpointScheduler::choose_cycle_duration() {
  const Duration interval = host_.options.checkpoint_interval;
  if (remaining_shards_.empty()) return interval / kEmptyCycleDivisor;
  if (std::exchange(has_had_groups_, true)) return interval;
  return interval * static_cast<int64_t>(10 + host_.loop.generate_random() % 90) / 100;
}

void CheckpointScheduler::schedule_step() {
  next_step_time_ += step_interval_;
  const bool is_requested = !current_requests_.empty() || !next_requests_.empty();
  const Duration delay = std::max(next_step_time_ - host_.loop.get_time(), Duration::zero());
  step_timer_.start(is_requested ? Duration::zero() : delay);
}

void CheckpointScheduler::run_step() {
  if (host_.has_failed) return;
  if (remaining_shards_.empty()) {
    host_.log_budget.on_flush_queued();
    scope_.run_in_background(
        BackgroundQueue::kStore, [&store = host_.store] { return store.flush(); },
        [this](const Status& status) {
          if (!status.ok()) return host_.report_fatal_error(status);
          host_.log->commit(scope_.guard([this] { finish_cycle(); }));
        });
    return;
  }
  ReplicaGroup* group = host_.find_group(remaining_shards_.back());
  // The step would otherwise rewrite all entries of that early checkpoint, up to tens of megabytes.
  if (group && group->is_checkpointing() && !std::exchange(is_step_deferred_, true)) {
    SUBSPACE_COUNT_PATH("checkpoint_step_deferred");
    return run_after_store_work([this] { run_step(); });
  }
  is_step_deferred_ = false;
  remaining_shards_.pop_back();
  const size_t retained_bytes =
      current_requests_.empty() ? kMaxPeriodicRetainedBytes : host_.options.retained_log_bytes;
  if (group && !group->checkpoint_and_rewrite_log(retained_bytes)) first_needed_segment_.reset();
  run_after_store_work([this] { finish_step(); });
}

// The queue is ordered, so `task` runs after a group's checkpoint, even if the group is removed.
void CheckpointScheduler::run_after_store_work(Task task) {
  host_.loop.run_in_background(BackgroundQueue::kStore, [] {}, scope_.guard(std::move(task)));
}

// While replicas load, nothing else syncs the entries that the steps rewrite.
void CheckpointScheduler::finish_step() {
  if (host_.log->get_unsynced_bytes() < host_.options.max_entry_bytes) return schedule_step();
  host_.log->commit(scope_.guard([this] { schedule_step(); }));
}

void CheckpointScheduler::finish_cycle() {
  if (host_.has_failed) return;
  ++host_.counters.checkpoint_rounds;
  auto answer_requests = [this, requests = std::exchange(current_requests_, {})]() mutable {
    // Posted, because the requester may destroy the host.
    for (Task& on_done : requests) scope_.post(std::move(on_done));
  };
  if (first_needed_segment_) {
    host_.log->release_segments_before(*first_needed_segment_,
                                       scope_.guard(std::move(answer_requests)));
  } else {
    answer_requests();
  }
  start_cycle();
}

}  // namespace subspace
