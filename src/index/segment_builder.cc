#include "index/segment_builder.h"

#include <algorithm>
#include <map>
#include <span>

namespace subspace {
namespace {

// The extent of a typical query in each dimension.
constexpr float kQueryNormalExtent = 0.08F;
constexpr float kQueryDiameterM = 60e3F;
constexpr float kQueryDurationMs = 60e3F;
// A split of one apsis narrows the radial range of only one child.
constexpr float kApsisWeight = 0.45F;

enum Dimension { kX, kY, kZ, kInversePeriapsis, kInverseApoapsis, kStart, kDimensionCount };
using Coordinates = std::array<float, kDimensionCount>;

struct Point {
  Coordinates coordinates;
  uint32_t input_index;
};

enum class OrbitClass { kLanded, kEquatorial, kInclined, kEccentric };

// Entries of very different durations get separate trees: one long interval would otherwise make
// the time bounds of its leaf useless. So would an eccentric orbit its radial bounds.
struct TreeClass {
  friend auto operator<=>(const TreeClass&, const TreeClass&) = default;
  bool is_landed() const { return orbit_class == OrbitClass::kLanded; }

  BodyId body;
  OrbitClass orbit_class;
  float max_duration_ms;
};

OrbitClass classify_orbit(const Tube& tube, const OrbitKey& key) {
  constexpr float kMaxCircularEccentricity = 0.04F;
  // 2.6 degrees. Beyond that, the plane filter leaves few rows.
  constexpr float kMinEquatorialNormalZ = 0.999F;
  if (tube.reference.is_landed) return OrbitClass::kLanded;
  if (key[KeyColumn::kEccentricity] > kMaxCircularEccentricity) return OrbitClass::kEccentric;
  return key[KeyColumn::kAxisZ] > kMinEquatorialNormalZ ? OrbitClass::kEquatorial
                                                        : OrbitClass::kInclined;
}

TreeClass classify_tube(const Tube& tube, const OrbitKey& key) {
  const double duration_ms =
      static_cast<double>(tube.interval.end.value) - static_cast<double>(tube.interval.start.value);
  float limit_ms = 4 * kQueryDurationMs;
  while (limit_ms < duration_ms) limit_ms *= 64;
  return {tube.reference.body, classify_orbit(tube, key), limit_ms};
}

// The chance that a query meets a node is a product of one factor each for the axis, the distance
// and the time. This returns the dimension that has the largest share in its factor.
size_t choose_split_dimension(std::span<const Point> points, const TreeClass& tree_class) {
  Coordinates low = points.front().coordinates;
  Coordinates high = low;
  // A sample is faster, and ignores outliers.
  for (size_t index = 0; index < points.size(); index += points.size() / 32 + 1) {
    for (size_t dimension = 0; dimension < kDimensionCount; ++dimension) {
      low[dimension] = std::min(low[dimension], points[index].coordinates[dimension]);
      high[dimension] = std::max(high[dimension], points[index].coordinates[dimension]);
    }
  }
  Coordinates widths;
  std::ranges::transform(high, low, widths.begin(), std::minus());
  const float inverse_distance = high[kInversePeriapsis];
  const float radial_factor = inverse_distance - low[kInverseApoapsis] +
                              kQueryDiameterM * inverse_distance * inverse_distance;
  Coordinates shares;
  for (const Dimension axis : {kX, kY, kZ}) {
    // The planes through a point form a curve, which crosses a box in proportion to its perimeter.
    shares[axis] = widths[axis] / (tree_class.is_landed()
                                       ? widths[axis] + kQueryDiameterM
                                       : widths[kX] + widths[kY] + widths[kZ] + kQueryNormalExtent);
  }
  for (const Dimension apsis : {kInversePeriapsis, kInverseApoapsis})
    shares[apsis] = kApsisWeight * widths[apsis] / radial_factor;
  shares[kStart] =
      widths[kStart] / (widths[kStart] + kQueryDurationMs + tree_class.max_duration_ms / 8);
  return std::ranges::max_element(shares) - shares.begin();
}

void extend_bounds(KdNode& node, const KdNode& other) {
  for (size_t axis = 0; axis < 3; ++axis) {
    node.min_axis[axis] = std::min(node.min_axis[axis], other.min_axis[axis]);
    node.max_axis[axis] = std::max(node.max_axis[axis], other.max_axis[axis]);
  }
  node.min_distance = std::min(node.min_distance, other.min_distance);
  node.max_distance = std::max(node.max_distance, other.max_distance);
  node.interval.start = std::min(node.interval.start, other.interval.start);
  node.interval.end = std::max(node.interval.end, other.interval.end);
  node.max_tube_radius = std::max(node.max_tube_radius, other.max_tube_radius);
}

class SegmentBuilder {
 public:
  SegmentBuilder(const SolarSystem& system, const EntryPointers& input)
      : system_(system), input_(input) {}

  SegmentArrays build_arrays() && {
    std::map<TreeClass, std::vector<Point>> points_by_class;
    for (size_t index = 0; index < input_.size(); ++index) {
      const OrbitKey key = make_orbit_key(system_, input_[index]->tube);
      points_by_class[classify_tube(input_[index]->tube, key)].push_back(make_point(index, key));
    }
    output_.entries.reserve(input_.size());
    output_.phase_keys.reserve(input_.size());
    output_.leaves.reserve(input_.size() / kLeafRowCount + points_by_class.size());
    for (auto& [tree_class, points] : points_by_class) {
      const uint32_t root = build_subtree(points, tree_class);
      output_.trees.push_back(
          {tree_class.body, tree_class.is_landed(), root, output_.nodes[root].interval});
      if (tree_class.orbit_class == OrbitClass::kEquatorial)
        output_.trees.back().azimuth_offset = output_.leaves.size() - output_.azimuth_leaves.size();
    }
    output_.azimuth_leaves.shrink_to_fit();
    return std::move(output_);
  }

 private:
  Point make_point(uint32_t input_index, const OrbitKey& key) const {
    const Tube& tube = input_[input_index]->tube;
    const RadialRange range = get_radial_range(key, tube.reference.is_landed);
    const auto [x, y, z] = get_tree_axis(key, tube.reference.is_landed);
    // Differences below the surface separate no queries.
    const double surface = system_.get_body(tube.reference.body).radius_m;
    return {
        {x, y, z, static_cast<float>(1 / std::max(range.low, surface)),
         static_cast<float>(1 / std::max(range.high, surface)),
         static_cast<float>((tube.interval.start - input_.front()->tube.interval.start).count())},
        input_index};
  }

  // Keys are computed a second time here, which saves 56 bytes per entry during the build.
  KdNode build_leaf(std::span<const Point> points, const TreeClass& tree_class) {
    KdNode leaf{.entry_count = static_cast<uint32_t>(points.size()),
                .first_entry = static_cast<uint32_t>(output_.entries.size()),
                .link = static_cast<uint32_t>(output_.leaves.size())};
    std::array<OrbitKey, kLeafRowCount> keys;
    for (const Point& point : points) output_.entries.push_back(*input_[point.input_index]);
    for (size_t index = 0; index < points.size(); ++index) {
      const Tube& tube = output_.entries[leaf.first_entry + index].tube;
      const OrbitKey& key = keys[index] = make_orbit_key(system_, tube);
      output_.phase_keys.emplace_back(key);

      const Coordinates& coordinates = points[index].coordinates;
      const std::array axis{coordinates[kX], coordinates[kY], coordinates[kZ]};
      const RadialRange range = get_radial_range(key, tube.reference.is_landed);
      extend_bounds(leaf,
                    {axis, axis, static_cast<float>(range.low), static_cast<float>(range.high),
                     tube.interval, key[KeyColumn::kTubeRadius]});
    }
    const auto leaf_keys = std::span(keys).first(points.size());
    output_.leaves.emplace_back(leaf_keys, tree_class.is_landed());
    if (tree_class.orbit_class == OrbitClass::kEquatorial)
      output_.azimuth_leaves.emplace_back(leaf_keys);
    return leaf;
  }

  uint32_t build_subtree(std::span<Point> points, const TreeClass& tree_class) {
    const auto node_index = static_cast<uint32_t>(output_.nodes.size());
    if (points.size() <= kLeafRowCount) {
      output_.nodes.push_back(build_leaf(points, tree_class));
      return node_index;
    }
    // Splitting at a multiple of the leaf size fills all leaves but the last.
    const size_t first_count = (points.size() / kLeafRowCount + 1) / 2 * kLeafRowCount;
    const size_t dimension = choose_split_dimension(points, tree_class);
    std::ranges::nth_element(
        points, points.begin() + first_count, {},
        [dimension](const Point& point) { return point.coordinates[dimension]; });
    output_.nodes.emplace_back();
    const uint32_t first_child = build_subtree(points.first(first_count), tree_class);
    const uint32_t second_child = build_subtree(points.subspan(first_count), tree_class);
    KdNode& node = output_.nodes[node_index];
    node.link = second_child;
    extend_bounds(node, output_.nodes[first_child]);
    extend_bounds(node, output_.nodes[second_child]);
    return node_index;
  }

  const SolarSystem& system_;
  const EntryPointers& input_;
  SegmentArrays output_;
};

}  // namespace

SegmentArrays build_segment_arrays(const SolarSystem& system, const EntryPointers& entries) {
  return SegmentBuilder(system, entries).build_arrays();
}

}  // namespace subspace
