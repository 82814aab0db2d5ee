#include "index/probe_table.h"

#include <algorithm>
#include <numeric>

namespace subspace {
namespace {

// A change pays for rebuilding this many rows.
constexpr size_t kRowsPerChange = 16;
constexpr size_t kMinChangeCount = 2 * kBlockRowCount;
// The radius filter is about this much more selective than the plane filter, per metre.
constexpr double kDistanceWeight = 7;
// Keeps landed scenes apart, since their directions are body-fixed.
constexpr double kLandedOffset = -100;
constexpr uint32_t kNoId = UINT32_MAX;

}  // namespace

uint32_t ProbeTable::insert_probe(const Probe& probe, const SceneSummary& scene) {
  if (free_ids_.empty()) {
    free_ids_.push_back(scenes_.size());
    scenes_.emplace_back();
    phases_.emplace_back();
    coordinates_.emplace_back();
    rows_.emplace_back();
  }
  if (free_rows_.empty()) {
    levels_[0].emplace_back();
    ids_.resize(ids_.size() + kBlockRowCount, kNoId);
    for (size_t lane = 1; lane <= kBlockRowCount; ++lane) free_rows_.push_back(ids_.size() - lane);
  }
  const uint32_t id = free_ids_.back();
  free_ids_.pop_back();
  const uint32_t row = rows_[id] = free_rows_.back();
  free_rows_.pop_back();

  const bool is_landed = scene.tube->get_tube().reference.is_landed;
  const double distance_m = probe[ProbeColumn::kDistance];
  const auto [x, y, z] = is_landed ? probe.get_vector(ProbeColumn::kSurfaceX) * (1 / distance_m)
                                   : probe.get_vector(ProbeColumn::kDirectionX);
  const double height = kDistanceWeight * std::log(distance_m) + (is_landed ? kLandedOffset : 0);
  // They only order the rows, for which a scene at the centre of the body needs no valid value.
  std::ranges::transform(std::array{x, y, z, height}, coordinates_[id].begin(), [](double value) {
    return std::isfinite(value) ? static_cast<float>(value) : 0;
  });
  scenes_[id] = scene;
  phases_[id] = PhaseProbe(probe);
  ids_[row] = id;
  levels_[0][row / kBlockRowCount].set_row(row % kBlockRowCount, probe);
  ++change_count_;
  rebuild_if_needed();
  return id;
}

void ProbeTable::erase_probe(uint32_t id) {
  const uint32_t row = rows_[id];
  levels_[0][row / kBlockRowCount].clear_row(row % kBlockRowCount);
  ids_[row] = kNoId;
  free_ids_.push_back(id);
  if (get_probe_count() == 0) {
    *this = {};
  } else if (row >= get_sorted_row_count()) {
    free_rows_.push_back(row);
    --change_count_;
  } else {
    ++change_count_;
    rebuild_if_needed();
  }
}

void ProbeTable::rebuild_if_needed() {
  if (change_count_ > std::max(kMinChangeCount, get_probe_count() / kRowsPerChange)) rebuild_tree();
}

// Into the order of a k-d tree. No split divides a node unless the node has all of `points`.
void ProbeTable::sort_points(std::span<Point> points) {
  if (points.size() <= kBlockRowCount) return;
  Coordinates low = points.front().coordinates;
  Coordinates high = low;
  // A sample is faster, and ignores outliers.
  for (size_t index = 0; index < points.size(); index += points.size() / 32 + 1) {
    for (size_t dimension = 0; dimension < low.size(); ++dimension) {
      low[dimension] = std::min(low[dimension], points[index].coordinates[dimension]);
      high[dimension] = std::max(high[dimension], points[index].coordinates[dimension]);
    }
  }
  Coordinates widths;
  std::ranges::transform(high, low, widths.begin(), std::minus());
  const size_t dimension = std::ranges::max_element(widths) - widths.begin();

  size_t node_size = kBlockRowCount;
  while (node_size * kBlockRowCount < points.size()) node_size *= kBlockRowCount;
  const size_t first_count = (points.size() / node_size + 1) / 2 * node_size;
  std::ranges::nth_element(
      points, points.begin() + first_count, {},
      [dimension](const Point& point) { return point.coordinates[dimension]; });
  sort_points(points.first(first_count));
  sort_points(points.subspan(first_count));
}

void ProbeTable::rebuild_tree() {
  const auto count_blocks = [](size_t row_count) {
    return (row_count + kBlockRowCount - 1) / kBlockRowCount;
  };
  std::vector<Point> points;
  points.reserve(get_probe_count());
  for (const uint32_t id : ids_) {
    if (id != kNoId) points.push_back({coordinates_[id], id});
  }
  sort_points(points);

  sorted_block_count_ = count_blocks(points.size());
  std::vector<BoundsBlock> blocks;
  // The rows until the next rebuild then cause no reallocation.
  blocks.reserve(sorted_block_count_ +
                 count_blocks(kMinChangeCount + points.size() / (kRowsPerChange - 1) + 1));
  blocks.resize(sorted_block_count_);
  ids_.assign(get_sorted_row_count(), kNoId);
  for (uint32_t row = 0; row < points.size(); ++row) {
    const uint32_t old_row = std::exchange(rows_[points[row].id], row);
    ids_[row] = points[row].id;
    blocks[row / kBlockRowCount].copy_row(
        row % kBlockRowCount, levels_[0][old_row / kBlockRowCount], old_row % kBlockRowCount);
  }
  levels_.clear();
  levels_.push_back(std::move(blocks));
  do {
    const std::vector<BoundsBlock>& children = levels_.back();
    std::vector<BoundsBlock> parents(count_blocks(children.size()));
    for (size_t row = 0; row < children.size(); ++row)
      parents[row / kBlockRowCount].set_row(row % kBlockRowCount, children[row].enclose_rows());
    levels_.push_back(std::move(parents));
  } while (levels_.back().size() > 1);
  free_rows_.clear();
  change_count_ = 0;
}

void ProbeTable::find_scenes(const BoundsQuery& query, SceneCandidates& candidates) const {
  std::array<RowIndexes, 2> buffers;
  RowIndexes* input = &buffers[0];
  RowIndexes* output = &buffers[1];
  if (levels_.size() > 1) input->push_back(0);
  for (size_t level = levels_.size() - 1; level > 0; --level) {
    filter_bounds(query, levels_[level], *input, *output);
    std::swap(input, output);
  }
  for (size_t block = sorted_block_count_; block < levels_[0].size(); ++block)
    input->push_back(block);
  filter_bounds(query, levels_[0], *input, *output);
  for (uint32_t& index : *output) index = ids_[index];
  if (!query.is_landed) filter_phases(query.key, phases_, *output);
  for (const uint32_t id : *output) __builtin_prefetch(candidates.emplace_back(&scenes_[id]));
}

}  // namespace subspace
