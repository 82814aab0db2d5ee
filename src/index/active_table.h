#pragma once

#include <boost/container/small_vector.hpp>

#include "common/hash_map.h"
#include "common/prefetch.h"
#include "index/entry_source.h"
#include "index/shell_table.h"
#include "index/vessel_sequence.h"

namespace subspace {

// The mutable part of the head index.
class ActiveTable final : public EntrySource {
 public:
  // It takes at most `vessel_limit` vessels.
  ActiveTable(const SolarSystem& system, size_t vessel_limit);

  void prefetch_vessel(VesselId vessel) const {
    const auto rows = rows_by_vessel_.find(vessel);
    if (rows != rows_by_vessel_.end()) prefetch_object(rows->second.data());
  }
  void replace_vessel(VesselId vessel, std::span<const Tube> tubes, uint8_t kind_mask);
  // Includes the vessels that have no tube left.
  const std::shared_ptr<VesselSequence>& get_replaced_vessels() const { return replaced_vessels_; }

  size_t get_entry_count() const override;
  void append_all_entries(EntryPointers& output) const override;
  void visit_candidates(const Tube& query, const Probe& probe, DecodedEntries& storage,
                        CandidateVisitor visit) const override;

 private:
  struct RowAddress {
    uint32_t partition_index;
    ShellAddress address;
  };

  const SolarSystem& system_;
  // Two for each body: in flight and landed.
  std::vector<ShellTable<KeyColumn, IndexEntry>> partitions_;
  HashMap<VesselId, boost::container::small_vector<RowAddress, 2>> rows_by_vessel_;
  std::shared_ptr<VesselSequence> replaced_vessels_;
};

}  // namespace subspace
