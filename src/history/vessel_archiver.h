#pragma once

#include <span>
#include <vector>

#include "history/archive_context.h"
#include "history/version_run.h"
#include "history/vessel_record.h"

namespace subspace {

// Makes one checkpoint's changes to one vessel's record and chunks. Call the methods in the order
// of their declaration; the second and third are optional.
class VesselArchiver {
 public:
  VesselArchiver(ArchiveContext& context, VesselId vessel) : context_(context), vessel_(vessel) {}

  Status read_record();
  // Runs the vessel's cleanup task: erases the keyframes superseded before the floor, as far as
  // the cleanup budget allows, and queues the next task.
  Status erase_superseded();
  // `run` starts with the stored head, if there is one, and ends with the new head.
  Status append_versions(const VersionRun& run, const TubeState& tubes);
  // Returns false if cleanup has left nothing of the vessel.
  bool write_record();

 private:
  UniverseTime get_head_stamp() const { return head_ ? head_->stamp : record_.tombstone.stamp; }

  Status trim_chunk(const std::string& key, const std::string& chunk, UniverseTime end);
  void queue_cleanup(UniverseTime time);
  void append_detail(std::span<const Version* const> versions, bool are_all_keyframes);

  ArchiveContext& context_;
  VesselId vessel_;
  VesselRecord record_;
  // Null for a new or removed vessel.
  VersionPtr head_;
};

}  // namespace subspace
