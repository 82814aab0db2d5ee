#pragma once

#include <optional>
#include <vector>

#include "common/task_scope.h"
#include "common/timer.h"
#include "replication/host_context.h"

namespace subspace {

// Runs checkpoint cycles: each group in turn, spread over checkpoint_interval, then one flush of
// the store, after which the log segments from before the cycle are released.
class CheckpointScheduler {
 public:
  explicit CheckpointScheduler(ReplicaHostContext& host);

  // Calls `on_done` after a whole cycle that starts later, and skips the pauses until then.
  void request_cycle(Task on_done);

 private:
  void start_cycle();
  Duration choose_cycle_duration();
  void schedule_step();
  void run_step();
  void run_after_store_work(Task task);
  void finish_step();
  void finish_cycle();

  ReplicaHostContext& host_;
  // Empty if some group still needs the earlier segments.
  std::optional<SegmentNumber> first_needed_segment_;
  std::vector<ShardId> remaining_shards_;
  bool has_had_groups_ = false;
  bool is_step_deferred_ = false;
  Duration step_interval_{};
  MonotonicTime next_step_time_;
  std::vector<Task> current_requests_;
  std::vector<Task> next_requests_;
  Timer step_timer_;
  TaskScope scope_;
};

}  // namespace subspace
