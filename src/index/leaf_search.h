#pragma once

#include <algorithm>
#include <functional>
#include <span>
#include <utility>
#include <vector>

#include <boost/container/small_vector.hpp>

#include "index/packed_leaf.h"

namespace subspace {

// Finds the leaves whose bounds a probe may meet.
class LeafSearch {
 public:
  static constexpr size_t kFlyingBatchSize = 64;

  LeafSearch(std::span<const KdNode> nodes, bool is_landed, TimeInterval interval,
             const Probe& probe)
      : nodes_(nodes),
        is_landed_(is_landed),
        interval_(interval),
        probe_(probe),
        distance_(get_radial_range(probe)) {
    const Vector3 centre = probe.get_vector(ProbeColumn::kCentreX);
    const Vector3 half_chord = probe.get_vector(ProbeColumn::kHalfChordX);
    const std::array points = {centre - half_chord, centre + half_chord, half_chord - centre,
                               (centre + half_chord) * -1};
    for (size_t lane = 0; lane < points.size(); ++lane) {
      const std::array components = {points[lane].x, points[lane].y, points[lane].z};
      for (size_t axis = 0; axis < components.size(); ++axis) {
        low_weights_[axis][lane] = static_cast<float>(std::min(components[axis], 0.));
        high_weights_[axis][lane] = static_cast<float>(std::max(components[axis], 0.));
      }
    }
  }

  // Calls visit(span of leaves) for batches of them, between which the probe may shrink.
  void visit_leaves(uint32_t root, const auto& visit) const {
    const Leaves leaves = find_leaves(root);
    if (!is_landed_) {
      for (std::span rest(leaves.data(), leaves.size()); !rest.empty();) {
        const size_t count = std::min(rest.size(), kFlyingBatchSize);
        visit(std::exchange(rest, rest.subspan(count)).first(count));
      }
      return;
    }
    // A heap, because the search of a crowded site ends after a few of its leaves.
    std::vector<std::pair<double, const KdNode*>> heap;
    heap.reserve(leaves.size());
    for (const KdNode* leaf : leaves) {
      heap.emplace_back(measure_surface_gap(leaf->get_low_corner(), leaf->get_high_corner()) -
                            leaf->max_tube_radius,
                        leaf);
    }
    std::ranges::make_heap(heap, std::greater());
    for (; !heap.empty() && heap.front().first <= probe_[ProbeColumn::kSurfaceRadius];
         heap.pop_back()) {
      std::ranges::pop_heap(heap, std::greater());
      visit(std::span(&heap.back().second, 1));
    }
  }

  void append_packed_candidates(const KdNode& leaf, std::string_view bytes, EntryPointers& output,
                                DecodedEntries& storage) const {
    const auto may_meet_box = [&](const Vector3& low, const Vector3& high) {
      if (is_landed_) return may_meet_surface(low, high, leaf.max_tube_radius);
      const auto to_floats = [](const Vector3& vector) {
        return std::array{static_cast<float>(vector.x), static_cast<float>(vector.y),
                          static_cast<float>(vector.z)};
      };
      return may_meet_planes(to_floats(low), to_floats(high), leaf.max_tube_radius);
    };
    PackedLeaf(leaf, bytes).append_candidates(interval_, distance_, may_meet_box, output, storage);
  }

 private:
  static constexpr size_t kTypicalLevelSize = 256;

  using FloatVector [[gnu::vector_size(4 * sizeof(float))]] = float;
  using Leaves = boost::container::small_vector<const KdNode*, 2 * kTypicalLevelSize>;

  // Breadth-first and with no branch on a node, so that the cache misses of a level overlap.
  Leaves find_leaves(uint32_t root) const {
    Leaves leaves;
    if (!may_meet(nodes_[root])) return leaves;
    boost::container::small_vector<uint32_t, 4 * kTypicalLevelSize> queue{root};
    for (size_t index = 0; index < queue.size();) {
      const size_t level_end = queue.size();
      size_t queue_size = level_end;
      size_t leaf_count = leaves.size();
      queue.resize(level_end + 2 * (level_end - index), boost::container::default_init);
      leaves.resize(leaf_count + level_end - index, boost::container::default_init);
      for (; index < level_end; ++index) {
        const KdNode& node = nodes_[queue[index]];
        const size_t is_met = may_meet(node) ? 1 : 0;
        const size_t is_descended = is_met & (node.entry_count == 0 ? 1 : 0);
        leaves[leaf_count] = &node;
        leaf_count += is_met - is_descended;
        for (const uint32_t child : {queue[index] + 1, node.link}) {
          __builtin_prefetch(&nodes_[child * is_descended]);
          queue[queue_size] = child;
          queue_size += is_descended;
        }
      }
      queue.resize(queue_size);
      leaves.resize(leaf_count);
    }
    return leaves;
  }

  // The distance from the centre of the probe's body-fixed sphere to a box.
  [[gnu::always_inline]] double measure_surface_gap(const Vector3& low, const Vector3& high) const {
    const Vector3 centre = (low + high) * 0.5;
    const Vector3 gap =
        get_absolute(probe_.get_vector(ProbeColumn::kSurfaceX) - centre) - (high - centre);
    return norm(Vector3{std::max(gap.x, 0.), std::max(gap.y, 0.), std::max(gap.z, 0.)});
  }

  static Vector3 get_absolute(const Vector3& vector) {
    return {std::abs(vector.x), std::abs(vector.y), std::abs(vector.z)};
  }

  [[gnu::always_inline]] bool may_meet(const KdNode& node) const {
    return (int{distance_.low <= node.max_distance} & int{node.min_distance <= distance_.high} &
            int{interval_.start < node.interval.end} & int{node.interval.start < interval_.end} &
            int{is_landed_
                    ? may_meet_surface(node.get_low_corner(), node.get_high_corner(),
                                       node.max_tube_radius)
                    : may_meet_planes(node.min_axis, node.max_axis, node.max_tube_radius)}) != 0;
  }

  [[gnu::always_inline]] bool may_meet_surface(const Vector3& low, const Vector3& high,
                                               double tube_radius) const {
    return measure_surface_gap(low, high) <= probe_[ProbeColumn::kSurfaceRadius] + tube_radius;
  }

  // Both ends of the chord may not be clear of all planes on the same side. The arguments bound the
  // normals.
  [[gnu::always_inline]] bool may_meet_planes(const std::array<float, 3>& low,
                                              const std::array<float, 3>& high,
                                              float tube_radius) const {
    const auto get_term = [&](size_t axis) {
      return low_weights_[axis] * low[axis] + high_weights_[axis] * high[axis];
    };
    const FloatVector max_heights = get_term(0) + get_term(1) + get_term(2);
    return std::min(std::max(max_heights[0], max_heights[1]),
                    std::max(max_heights[2], max_heights[3])) >=
           -(probe_[ProbeColumn::kChordMargin] + tube_radius);
  }

  std::span<const KdNode> nodes_;
  bool is_landed_;
  TimeInterval interval_;
  const Probe& probe_;
  RadialRange distance_;
  // The negative and positive parts of each component of four points: the ends of the chord, and
  // their opposites.
  std::array<FloatVector, 3> low_weights_{};
  std::array<FloatVector, 3> high_weights_{};
};

}  // namespace subspace
