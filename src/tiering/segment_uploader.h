#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "common/timer.h"
#include "tiering/segment_planner.h"
#include "tiering/tiered_shard.h"

namespace subspace {

// Makes a leader's changes to its shard's segments, one at a time: build from a snapshot, upload,
// read back, propose, and await the checkpoint. A periodic pass moves each kind of data, serves the
// purge requests, and audits some segments for garbage. All of its state is soft.
class SegmentUploader {
 public:
  explicit SegmentUploader(const TieringContext& context);

  // Makes the next pass advance the revision, which decides the fate of an abandoned upload.
  void request_revision() { is_revision_requested_ = true; }
  // Advances it after the steps of the current pass, if there is one, and otherwise at once.
  void commit_revision();

 private:
  void start_pass();
  void run_step();
  void finish_step(bool repeats);
  void fail_step(const Status& cause);

  void move_data(ColdKind kind);
  void purge_segment();
  void audit_segments();
  void advance_revision();

  // Calls `plan(SegmentPlanner)` in the background, and `on_planned` with its value.
  template <typename Value>
  void run_planner(auto plan, auto on_planned);
  void rewrite_segment(std::optional<SegmentRewrite> rewrite);
  void upload_segment(std::optional<SegmentUpload> upload);

  const TieringContext context_;
  // The rest of the current pass. The first one runs until it has nothing more to do.
  std::deque<std::function<void()>> steps_;
  size_t repeat_count_ = 0;
  std::shared_ptr<void> permit_;
  uint64_t proposed_revision_ = 0;
  // These advance past a segment that fails, so it does not hold back the others.
  uint64_t next_purged_id_ = 0;
  uint64_t next_audited_id_ = 0;
  bool is_revision_requested_ = false;
  Timer pass_timer_;
  Timer step_timer_;
  TaskScope scope_;
};

}  // namespace subspace
