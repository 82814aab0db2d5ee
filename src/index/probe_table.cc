#include "index/probe_table.h"

#include <algorithm>
#include <bit>
#include <span>

namespace subspace {
namespace {

// A change pays for sorting this many rows, at about 0.25 us each.
constexpr size_t kRowsPerChange = 12;
constexpr size_t kMinChangeCount = 8;
constexpr size_t kGroupsPerMask = 64;

// Margins are classified by powers of 4, so that one wide probe does not widen a group of narrow
// ones. Equatorial probes are kept apart, because they pass the plane filter together.
uint64_t make_sort_key(const ProbeBlock& block, size_t lane) {
  constexpr float kMinMarginM = 1 << 15;
  const auto get_column = [&](ProbeColumn column) {
    return block.columns[static_cast<size_t>(column)][lane];
  };
  const uint64_t margin_class =
      std::bit_cast<uint32_t>(std::max(get_column(ProbeColumn::kDistanceMargin), kMinMarginM)) >>
      24;
  const uint64_t is_equatorial = get_column(ProbeColumn::kAzimuthMargin) < kUnbounded ? 1 : 0;
  return margin_class << 33 | is_equatorial << 32 |
         std::bit_cast<uint32_t>(get_column(ProbeColumn::kDistance));
}

}  // namespace

void ProbeTable::insert_row(const Probe& probe, const SceneSummary& scene, uint32_t& row_index) {
  append_row(probe, scene, row_index);
  record_change();
}

void ProbeTable::erase_row(uint32_t row_index) {
  row_indexes_[row_index] = nullptr;
  groups_[row_index / kGroupRowCount].lanes[row_index % kGroupRowCount / kBlockRowCount] &=
      ~(1U << row_index % kBlockRowCount);
  record_change();
}

void ProbeTable::append_row(const Probe& probe, const SceneSummary& scene, uint32_t& row_index) {
  row_index = static_cast<uint32_t>(scenes_.size());
  scenes_.push_back(scene);
  row_indexes_.push_back(&row_index);
  if (row_index % kGroupRowCount == 0) {
    groups_.emplace_back();
    group_ranges_.emplace_back();
    blocks_.resize(blocks_.size() + kGroupBlockCount);
  }
  blocks_[row_index / kBlockRowCount].set_row(row_index % kBlockRowCount, probe);
  group_ranges_.back().extend(get_radial_range(probe));
  Group& group = groups_.back();
  const size_t block_index = row_index % kGroupRowCount / kBlockRowCount;
  UniverseTime& end_time = group.end_times[block_index];
  if (group.lanes[block_index] == 0 || end_time < scene.interval.end) end_time = scene.interval.end;
  group.lanes[block_index] |= 1U << row_index % kBlockRowCount;
}

void ProbeTable::record_change() {
  if (++change_count_ > std::max(kMinChangeCount, scenes_.size() / kRowsPerChange)) sort_rows();
}

void ProbeTable::sort_rows() {
  const ProbeTable old = std::exchange(*this, {});
  std::vector<std::pair<uint64_t, uint32_t>> keys_and_rows;
  keys_and_rows.reserve(old.scenes_.size());
  for (uint32_t row = 0; row < old.scenes_.size(); ++row) {
    if (old.row_indexes_[row] == nullptr) continue;
    keys_and_rows.emplace_back(
        make_sort_key(old.blocks_[row / kBlockRowCount], row % kBlockRowCount), row);
  }
  std::ranges::sort(keys_and_rows);
  // The rows until the next sort then cause no reallocation.
  blocks_.reserve(old.blocks_.size() + old.blocks_.size() / kRowsPerChange + kGroupBlockCount);
  for (std::span rest(keys_and_rows); !rest.empty();) {
    const std::span group = rest.first(std::min(rest.size(), kGroupRowCount));
    rest = rest.subspan(group.size());
    std::ranges::sort(group, {},
                      [&](const auto& entry) { return old.scenes_[entry.second].interval.end; });
    for (const auto& [key, row] : group) {
      append_row(old.blocks_[row / kBlockRowCount].get_row(row % kBlockRowCount), old.scenes_[row],
                 *old.row_indexes_[row]);
    }
  }
}

// No branch depends on a group or a block, since it would be mispredicted.
void ProbeTable::select_rows(const RadialRange& range, UniverseTime time,
                             ProbeSelection& selection) const {
  for (size_t first = 0; first < groups_.size(); first += kGroupsPerMask) {
    uint64_t mask = 0;
    for (size_t index = std::min(groups_.size(), first + kGroupsPerMask); index-- > first;) {
      const auto [low, high] = group_ranges_[index];
      mask = mask << 1 | (uint64_t{low <= range.high} & uint64_t{range.low <= high});
    }
    size_t count = selection.size();
    selection.resize(count + kGroupBlockCount * std::popcount(mask),
                     boost::container::default_init);
    for (; mask != 0; mask &= mask - 1) {
      const size_t group_index = first + std::countr_zero(mask);
      const Group& group = groups_[group_index];
      for (size_t index = 0; index < kGroupBlockCount; ++index) {
        const size_t block_index = group_index * kGroupBlockCount + index;
        const SceneSummary* scenes =
            scenes_.data() + std::min(block_index * kBlockRowCount, scenes_.size());
        selection[count] = {&blocks_[block_index], scenes, group.lanes[index]};
        count += size_t{group.lanes[index] != 0} & size_t{time < group.end_times[index]};
      }
    }
    selection.resize(count);
  }
}

}  // namespace subspace
