#pragma once

#include <string>
#include <vector>

#include "common/timer.h"
#include "tiering/branch_detector.h"
#include "tiering/tiered_shard.h"

namespace subspace {

// Deletes a shard's objects that its catalog does not name: those of rewritten segments, and
// uploads that were never committed. An object's name has the only revision that could commit it,
// so any checkpoint of at least that revision decides for ever whether it is garbage
// in this branch of the shard's history.
class ObjectSweeper {
 public:
  // `on_undecided_object` runs for an object whose revision is still to come.
  ObjectSweeper(const TieringContext& context, BranchDetector& branches, Task on_undecided_object);

 private:
  void list_page();
  void classify_page(StatusOr<ObjectListing> page);
  void publish_revision();
  void confirm_only_branch();
  void list_leases();
  void check_leases(const StatusOr<ObjectListing>& leases);
  void delete_next_object(bool has_more_leases);

  const TieringContext context_;
  BranchDetector& branches_;
  Task on_undecided_object_;
  // Empty between sweeps.
  std::string last_listed_name_;
  std::vector<std::string> garbage_;
  // No backup of a later time names any of `garbage_`.
  ClusterTime garbage_time_;
  Timer list_timer_;
  Timer publication_timer_;
  Timer deletion_timer_;
  TaskScope scope_;
};

}  // namespace subspace
