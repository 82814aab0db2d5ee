#pragma once

#include <bitset>
#include <memory>
#include <span>

#include "common/slot.h"
#include "index/segment_builder.h"
#include "storage/file_system.h"

namespace subspace {

// An immutable set of entries in k-d trees. Any thread may search it.
class Segment final : public EntrySource {
 public:
  Segment(const SolarSystem& system, const EntryPointers& entries);

  // Replaces the heap arrays by a mapping of a new file with packed leaves. A failure leaves the
  // segment in memory. It must be called before the segment is shared.
  Status move_to_file(FileSystem& files, std::string_view file_name);

  size_t get_entry_count() const override { return entry_count_; }
  void append_all_entries(EntryPointers& output, DecodedEntries& storage) const override;
  void append_candidates(const Tube& query, const Probe& probe, EntryPointers& output,
                         DecodedEntries& storage) const override;
  bool may_contain(VesselRange range) const override;
  bool needs_rebuild(UniverseTime floor) const override { return median_end_ <= floor; }

 private:
  SegmentArrays arrays_;
  std::unique_ptr<MappedFile> mapping_;
  // In `arrays_` or in `mapping_`.
  std::span<const KdNode> nodes_;
  // In `mapping_`, instead of the blocks and entries of `arrays_`.
  std::string_view packed_leaves_;
  size_t entry_count_;
  // Summaries, so that the loop's thread never touches the mapping.
  std::bitset<size_t{1} << kSlotBits> slots_;
  UniverseTime median_end_ = kEndOfTime;
};

}  // namespace subspace
