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
  LeafSearch(std::span<const KdNode> nodes, bool is_landed, TimeInterval interval,
             const Probe& probe)
      : nodes_(nodes),
        is_landed_(is_landed),
        interval_(interval),
        probe_(probe),
        distance_(get_radial_range(probe)),
        chord_start_(probe.get_vector(ProbeColumn::kCentreX) -
                     probe.get_vector(ProbeColumn::kHalfChordX)),
        chord_end_(probe.get_vector(ProbeColumn::kCentreX) +
                   probe.get_vector(ProbeColumn::kHalfChordX)) {}

  // Calls visit(span of leaves) for batches of them, between which the probe may shrink.
  void visit_leaves(uint32_t root, const auto& visit) const {
    std::vector<const KdNode*> leaves = find_leaves(root);
    if (!is_landed_) {
      for (std::span rest(leaves); !rest.empty();) {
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
      return may_meet_axes(low, high, leaf.max_tube_radius);
    };
    PackedLeaf(leaf, bytes).append_candidates(interval_, distance_, may_meet_box, output, storage);
  }

 private:
  static constexpr size_t kTypicalLevelSize = 256;
  static constexpr size_t kFlyingBatchSize = 64;

  // Breadth-first and with no branch on a node, so that the cache misses of a level overlap.
  std::vector<const KdNode*> find_leaves(uint32_t root) const {
    std::vector<const KdNode*> leaves;
    if (!may_meet(nodes_[root])) return leaves;
    leaves.reserve(kTypicalLevelSize);
    boost::container::small_vector<uint32_t, 4 * kTypicalLevelSize> queue{root};
    for (size_t index = 0; index < queue.size();) {
      const size_t level_end = queue.size();
      size_t queue_size = level_end;
      size_t leaf_count = leaves.size();
      queue.resize(level_end + 2 * (level_end - index), boost::container::default_init);
      leaves.resize(leaf_count + level_end - index);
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
            int{may_meet_axes(node.get_low_corner(), node.get_high_corner(),
                              node.max_tube_radius)}) != 0;
  }

  [[gnu::always_inline]] bool may_meet_axes(const Vector3& low, const Vector3& high,
                                            double tube_radius) const {
    if (is_landed_)
      return measure_surface_gap(low, high) <= probe_[ProbeColumn::kSurfaceRadius] + tube_radius;
    const Vector3 centre = (low + high) * 0.5;
    const Vector3 extent = high - centre;
    // Both ends of the chord may not be clear of all the node's planes on the same side.
    const double margin = probe_[ProbeColumn::kChordMargin] + tube_radius;
    const auto get_side = [&](const Vector3& point) {
      const double height = dot(centre, point);
      const double limit = dot(extent, get_absolute(point)) + margin;
      return (height > limit) - (height < -limit);
    };
    return get_side(chord_start_) * get_side(chord_end_) <= 0;
  }

  std::span<const KdNode> nodes_;
  bool is_landed_;
  TimeInterval interval_;
  const Probe& probe_;
  RadialRange distance_;
  Vector3 chord_start_;
  Vector3 chord_end_;
};

}  // namespace subspace
