#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "history/heads/update_log.h"
#include "history/reads/queries.h"
#include "history/records/keys.h"
#include "model/vessel_update.h"

namespace subspace {

// An update relative to the last version of a run. Copies of the run take the same steps.
struct UpdateStep {
  Motion motion;
  uint64_t attitude = 0;
  // The last version, or null if it has to be kept whole.
  const PackedUpdate* predecessor = nullptr;
  // The payload is `patch` between this many first and last bytes of the last version's payload.
  uint32_t prefix_size = 0;
  uint32_t suffix_size = 0;
  std::string_view patch;
};

// One or more consecutive versions of a vessel. A superseded update is packed into an UpdateLog,
// while it and its successor are in the CPU cache. It then needs no allocation of its own. The log
// must outlive the run, or its next take_versions().
class VersionRun {
 public:
  explicit VersionRun(VersionPtr version)
      : last_(std::move(version)), first_sequence_(last_->sequence) {}

  const VersionPtr& get_last() const { return last_; }
  const PackedUpdate* get_last_packed_update() const { return last_packed_update_; }
  uint64_t get_first_sequence() const { return first_sequence_; }

  // `version` has the next sequence.
  void append_version(VersionPtr version);
  // Returns the step to `update`, which must be appended next. It points into the update's payload.
  UpdateStep pack_last_version(const VesselUpdate& update, UpdateLog& log) const;
  // Overwrites the last version if that is an update and the run is its only owner.
  void append_update(const UpdateStep& step);

  // Returns the whole run, and keeps only its last version.
  VersionRun take_versions();

  // `versions` ends with get_last(). Appends its predecessors, newest first, until can_start_at()
  // holds for `query`.
  void append_predecessors(const VersionQuery& query, std::vector<VersionPtr>& versions) const;
  // Returns all versions in order. They are stored in `buffer`, whose allocations are reused.
  // The updates of `skip_pointers`, which belong to this run and ascend, are prefetched.
  std::span<const Version> unpack_versions(std::vector<Version>& buffer,
                                           std::span<const SkipPointer> skip_pointers = {}) const;

 private:
  class BackwardReader;

  VersionPtr last_;
  // Points to the same version if append_update() has allocated it.
  Version* mutable_last_ = nullptr;
  const PackedUpdate* last_packed_update_ = nullptr;
  uint64_t first_sequence_;
  // The superseded versions that are not packed.
  std::vector<VersionPtr> whole_versions_;
};

}  // namespace subspace
