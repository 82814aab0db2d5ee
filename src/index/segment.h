#pragma once

#include <bitset>

#include "common/slot.h"
#include "index/segment_builder.h"

namespace subspace {

// An immutable set of entries in k-d trees. Any thread may search it.
class Segment final : public EntrySource {
 public:
  Segment(const SolarSystem& system, const EntryPointers& entries);

  size_t get_entry_count() const override { return arrays_.entries.size(); }
  void append_all_entries(EntryPointers& output) const override;
  void visit_candidates(const Tube& query, const Probe& probe, DecodedEntries& storage,
                        CandidateVisitor visit) const override;
  void visit_fitted_candidates(const Tube& /*query*/, CandidateVisitor visit) const override {
    visit(fitted_entries_);
  }
  size_t visit_filtered_candidates(const Tube& query, const EntryFilter& filter,
                                   CandidateVisitor visit) const override;
  bool may_contain(VesselRange range) const override;
  bool is_indexed() const override { return true; }

 private:
  SegmentArrays arrays_;
  EntryPointers fitted_entries_;
  // Parallel to the entries, which are 40 times as large.
  std::vector<uint8_t> kind_masks_;
  std::vector<Slot> entry_slots_;
  std::bitset<size_t{1} << kSlotBits> slots_;
};

}  // namespace subspace
