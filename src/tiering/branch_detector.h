#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/timer.h"
#include "tiering/tiered_shard.h"

namespace subspace {

// A started copy of the data directories is a second branch of each shard's history, under the same
// prefix of the bucket. What is garbage in one branch may be live in the other. Each leader
// therefore keeps a marker of its newest committed revision in the bucket. A marker that the local
// catalog has not committed is another branch's, and only an operator deletes it.
class BranchDetector {
 public:
  // `commit_revision` must commit some change soon. That gives a branch which has been idle since
  // the copy a marker that the other branch lacks.
  BranchDetector(const TieringContext& context, Task commit_revision);

  // `on_done` gets true if the bucket has the marker of the stored revision, and none of another
  // branch.
  void check_markers(Callback<void(bool)> on_done);

 private:
  struct Markers;

  static StatusOr<Markers> classify_markers(KeyValueStore& store, ShardId shard,
                                            uint64_t applied_revision, const ObjectListing& page);
  void update_markers(const Markers& markers, Callback<void(bool)> on_done);
  void record_foreign_markers(const std::vector<std::string>& names);

  const TieringContext context_;
  Task commit_revision_;
  // Of the previous check.
  std::vector<std::string> foreign_names_;
  std::shared_ptr<void> branch_report_;
  Timer timer_;
  TaskScope scope_;
};

}  // namespace subspace
