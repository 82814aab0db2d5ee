#pragma once

#include <span>
#include <string>
#include <vector>

#include "history/reads/queries.h"
#include "history/records/keys.h"
#include "model/vessel_update.h"

namespace subspace {

// One or more consecutive versions of a vessel. A superseded update is appended to one buffer as a
// difference from its successor, while both are in the CPU cache. It then needs no allocation of
// its own, and a checkpoint reads and frees a vessel's updates as one block.
class VersionRun {
 public:
  explicit VersionRun(VersionPtr version)
      : last_(std::move(version)), first_sequence_(last_->sequence) {}

  const VersionPtr& get_last() const { return last_; }
  uint64_t get_first_sequence() const { return first_sequence_; }

  // `version` has the next sequence.
  void append_version(VersionPtr version);
  // Overwrites the last version if that is an update and the run is its only owner.
  void append_update(const VesselUpdate& update);
  // Loads into the CPU cache the bytes that append_update() writes.
  void prefetch_buffer() const;

  // Returns the whole run, and keeps only its last version.
  VersionRun take_versions();

  // `versions` ends with get_last(). Appends its predecessors, newest first, until can_start_at()
  // holds for `query`.
  void append_predecessors(const VersionQuery& query, std::vector<VersionPtr>& versions) const;
  // Returns all versions in order. They are stored in `buffer`, whose allocations are reused.
  std::span<const Version> unpack_versions(std::vector<Version>& buffer) const;

 private:
  class BackwardReader;

  bool try_pack_last(const Motion& next_motion, std::string_view next_payload);

  VersionPtr last_;
  // Points to the same version if append_update() has allocated it.
  Version* mutable_last_ = nullptr;
  std::string packed_updates_;
  // The size of packed_updates_ at the last take_versions().
  size_t expected_bytes_ = 0;
  uint64_t first_sequence_;
  // The superseded versions that are not in packed_updates_.
  std::vector<VersionPtr> whole_versions_;
};

}  // namespace subspace
