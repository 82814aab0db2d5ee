#include "index/active_table.h"

#include "index/filter.h"

namespace subspace {
namespace {

uint32_t get_partition_index(BodyId body, bool is_landed) {
  return 2 * (body.value - 1) + is_landed;
}

// The leading bits of a float are a logarithmic scale, here 64 steps per doubling or 66 km in low
// orbit. A shell is about as thick as the ranges in it, so the number of shells stays small.
int32_t get_shell_number(const RadialRange& range, const Body& body) {
  const auto get_step = [&](double distance_m) {
    return std::bit_cast<uint32_t>(static_cast<float>(std::max(distance_m, body.radius_m))) >> 17;
  };
  const uint32_t width_bits = std::bit_width((get_step(range.high) - get_step(range.low)) / 2);
  return static_cast<int32_t>(width_bits << 16 | get_step(range.low) >> width_bits);
}

}  // namespace

ActiveTable::ActiveTable(const SolarSystem& system, size_t vessel_limit)
    : system_(system),
      partitions_(2 * system.get_bodies().size()),
      replaced_vessels_(std::make_shared<VesselSequence>(vessel_limit)) {}

void ActiveTable::replace_vessel(VesselId vessel, std::span<const Tube> tubes, uint8_t kind_mask) {
  const auto [entry, is_new] = rows_by_vessel_.try_emplace(vessel);
  if (is_new) replaced_vessels_->append_vessel(vessel);
  auto& rows = entry->second;
  for (const RowAddress row : rows) partitions_[row.partition_index].erase_row(row.address);
  rows.clear();
  for (const Tube& tube : tubes) {
    const OrbitKey key = make_orbit_key(system_, tube);
    const uint32_t index = get_partition_index(tube.reference.body, tube.reference.is_landed);
    const RadialRange range = get_radial_range(key, tube.reference.is_landed);
    const int32_t shell_number = get_shell_number(range, system_.get_body(tube.reference.body));
    rows.push_back({index, partitions_[index].insert_row(shell_number, range, key,
                                                         {vessel, tube, kind_mask})});
  }
}

size_t ActiveTable::get_entry_count() const {
  size_t entry_count = 0;
  for (const auto& partition : partitions_) entry_count += partition.get_row_count();
  return entry_count;
}

void ActiveTable::append_all_entries(EntryPointers& output) const {
  KeySelection selection;
  for (const auto& partition : partitions_) partition.select_all_rows(selection);
  append_selected_values(selection, output);
}

void ActiveTable::visit_candidates(const Tube& query, const Probe& probe,
                                   DecodedEntries& /*storage*/, CandidateVisitor visit) const {
  constexpr ptrdiff_t kBlocksPerBatch = 64;
  EntryPointers candidates;
  for (const bool is_landed : {false, true}) {
    KeySelection rows;
    partitions_[get_partition_index(query.reference.body, is_landed)].select_rows(
        get_radial_range(probe), rows);
    for (auto next = rows.begin(); next != rows.end();) {
      const auto first = std::exchange(next, next + std::min(kBlocksPerBatch, rows.end() - next));
      KeySelection selection(first, next);
      filter_keys(selection, is_landed, probe);
      candidates.clear();
      append_selected_values(selection, candidates);
      visit(candidates);
    }
  }
}

}  // namespace subspace
