#include "index/packed_leaf.h"

#include <cstring>

#include "common/slot.h"
#include "index/tube_format.h"

namespace subspace {
namespace {

struct PackedRow {
  uint8_t start;
  uint8_t end;
  uint8_t min_distance;
  uint8_t max_distance;
  std::array<uint8_t, 3> axis;
  uint8_t entry_bytes;
};

constexpr double kCellCount = 256;
constexpr size_t kCacheLineBytes = 64;

// Monotonic in `value`, so ranges that overlap also overlap as cells.
uint8_t find_cell(double value, double low, double high) {
  const double cell = (value - low) / (high - low) * kCellCount;
  return cell > 0 ? static_cast<uint8_t>(std::min(cell, kCellCount - 1)) : 0;
}

uint8_t find_time_cell(const KdNode& leaf, UniverseTime time) {
  return find_cell(static_cast<double>(time.value), static_cast<double>(leaf.interval.start.value),
                   static_cast<double>(leaf.interval.end.value));
}

uint8_t find_distance_cell(const KdNode& leaf, double distance) {
  return find_cell(distance, leaf.min_distance, leaf.max_distance);
}

PackedRow make_row(const KdNode& leaf, TimeInterval interval, RadialRange distance) {
  return {find_time_cell(leaf, interval.start), find_time_cell(leaf, interval.end),
          find_distance_cell(leaf, distance.low), find_distance_cell(leaf, distance.high)};
}

}  // namespace

void append_packed_leaf(std::string& output, const SolarSystem& system, const KdNode& leaf,
                        const SegmentArrays& arrays) {
  const size_t rows_offset = output.size();
  output.resize(rows_offset + leaf.entry_count * sizeof(PackedRow));
  for (size_t index = 0; index < leaf.entry_count; ++index) {
    const auto& [vessel, tube, kind_mask] = arrays.entries[leaf.first_entry + index];
    const size_t entry_offset = output.size();
    append_varint(output, std::rotl(vessel.value, kSlotBits));  // serial numbers are small
    append_tube(output, tube, leaf.interval.end);

    const bool is_landed = tube.reference.is_landed;
    const OrbitKey key = make_orbit_key(system, tube);
    PackedRow row = make_row(leaf, tube.interval, get_radial_range(key, is_landed));
    const std::array<float, 3> axis = get_tree_axis(key, is_landed);
    for (size_t dimension = 0; dimension < axis.size(); ++dimension) {
      row.axis[dimension] =
          find_cell(axis[dimension], leaf.min_axis[dimension], leaf.max_axis[dimension]);
    }
    row.entry_bytes = static_cast<uint8_t>(output.size() - entry_offset);
    std::memcpy(&output[rows_offset + index * sizeof(row)], &row, sizeof(row));
  }
}

void PackedLeaf::prefetch_bounds() const {
  for (size_t offset = 0; offset <= leaf_.entry_count * sizeof(PackedRow);
       offset += kCacheLineBytes) {
    __builtin_prefetch(&bytes_[offset]);
  }
}

void PackedLeaf::visit_selected(const auto& is_selected, const auto& visit_entry) const {
  size_t entry_offset = leaf_.entry_count * sizeof(PackedRow);
  for (uint32_t index = 0; index < leaf_.entry_count; ++index) {
    PackedRow row{};
    std::memcpy(&row, &bytes_[index * sizeof(row)], sizeof(row));
    if (is_selected(row)) {
      ByteReader reader(bytes_.substr(entry_offset));
      visit_entry(leaf_.first_entry + index,
                  IndexEntry{VesselId(std::rotr(reader.read_varint(), kSlotBits)),
                             read_tube(reader, leaf_.interval.end)});
    }
    entry_offset += row.entry_bytes;
  }
}

void PackedLeaf::append_all_entries(std::vector<IndexEntry>& output) const {
  visit_selected([](const PackedRow&) { return true; },
                 [&](uint32_t /*index*/, const IndexEntry& entry) { output.push_back(entry); });
}

void PackedLeaf::append_candidates(
    TimeInterval interval, RadialRange distance,
    absl::FunctionRef<bool(const Vector3&, const Vector3&)> may_meet_axes, EntryPointers& output,
    DecodedEntries& storage) const {
  const PackedRow query = make_row(leaf_, interval, distance);
  const Vector3 origin = leaf_.get_low_corner();
  const Vector3 cell = (leaf_.get_high_corner() - origin) * (1 / kCellCount);
  const auto may_meet = [&](const PackedRow& row) {
    // One branch, because each of the four alone is unpredictable.
    if (std::max({row.start - query.end, query.start - row.end,
                  row.min_distance - query.max_distance, query.min_distance - row.max_distance}) >
        0) {
      return false;
    }
    const Vector3 low =
        origin + Vector3{cell.x * row.axis[0], cell.y * row.axis[1], cell.z * row.axis[2]};
    return may_meet_axes(low, low + cell);
  };
  visit_selected(may_meet, [&](uint32_t index, const IndexEntry& entry) {
    output.push_back(&(storage[index] = entry));
  });
}

}  // namespace subspace
