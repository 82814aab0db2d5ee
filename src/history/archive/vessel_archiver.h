#pragma once

#include <span>

#include "history/archive/archive_context.h"
#include "history/archive/keyframe_writer.h"
#include "history/records/vessel_record.h"

namespace subspace {

// Makes one checkpoint's changes to one vessel's record and chunks. Call the methods in the order
// of their declaration; all but the last are optional.
class VesselArchiver {
 public:
  VesselArchiver(ArchiveContext& context, VesselId vessel)
      : context_(context), vessel_(vessel), keyframes_(context, vessel, record_.former_visitors) {}

  // `stored_head` saves decoding it. It is null, or outlives the archiver.
  Status read_record(const Version* stored_head);
  // Also queues the stored burns that only `visitors` have kept on the replicas.
  Status add_former_visitors(const FormerVisitors& visitors);
  // Runs the vessel's cleanup task, and queues the next one.
  Status erase_superseded();
  // Not together with erase_superseded().
  Status drop_cold_runs(std::span<const ColdRun> runs) { return keyframes_.drop_cold_runs(runs); }
  // `versions` start with the stored head, if there is one, and end with the new head. They must
  // outlive the archiver.
  Status append_versions(std::span<const Version> versions, const TubeState& tubes);
  // Erases the record if cleanup has left nothing of the vessel.
  void write_record();

 private:
  void queue_cleanup(UniverseTime time);
  // Returns how many of `versions`, the last aside, are keyframes.
  size_t append_keyframes(std::span<const Version> versions);
  void append_detail(std::span<const Version> versions, bool are_all_keyframes);

  ArchiveContext& context_;
  VesselId vessel_;
  VesselRecord record_;
  bool is_new_ = true;
  KeyframeWriter keyframes_;
  // Null before the launch and after the removal.
  const Version* head_ = nullptr;
  VersionPtr decoded_head_;
};

}  // namespace subspace
