#include "index/segment.h"

#include <algorithm>

#include "index/filter.h"

namespace subspace {
namespace {

// A file is this header and then the nodes, blocks and entries as they are in memory. Only the
// process that wrote a file maps it.
constexpr char kFileHeader[64] = "subspace orbit index, format 1\n";

template <typename Element>
std::string_view as_string(std::span<const Element> array) {
  return {reinterpret_cast<const char*>(array.data()), array.size_bytes()};
}

// Points `array` at its copy at the front of `bytes`, and consumes that copy.
template <typename Element>
void rebind_array(std::span<const Element>& array, std::string_view& bytes) {
  SUBSPACE_CHECK(bytes.size() >= array.size_bytes());
  array = {reinterpret_cast<const Element*>(bytes.data()), array.size()};
  bytes.remove_prefix(array.size_bytes());
}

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

  // Breadth-first, so that a node is prefetched long before it is tested.
  std::vector<const KdNode*> find_leaves(uint32_t root) const {
    std::vector<const KdNode*> leaves;
    if (!may_meet(nodes_[root])) return leaves;
    std::vector<const KdNode*> queue{&nodes_[root]};
    for (size_t index = 0; index < queue.size(); ++index) {
      const KdNode* node = queue[index];
      if (!may_meet(*node)) continue;
      if (node->entry_count > 0) {
        leaves.push_back(node);
        continue;
      }
      for (const KdNode* child : {node + 1, &nodes_[node->link]}) {
        __builtin_prefetch(child);
        queue.push_back(child);
      }
    }
    return leaves;
  }

 private:
  static Vector3 get_absolute(const Vector3& vector) {
    return {std::abs(vector.x), std::abs(vector.y), std::abs(vector.z)};
  }

  bool may_meet(const KdNode& node) const {
    if (!distance_.overlaps({node.min_distance, node.max_distance}) ||
        !interval_.overlaps(node.interval))
      return false;
    const Vector3 low{node.min_axis[0], node.min_axis[1], node.min_axis[2]};
    const Vector3 high{node.max_axis[0], node.max_axis[1], node.max_axis[2]};
    const Vector3 centre = (low + high) * 0.5;
    const Vector3 extent = high - centre;
    if (is_landed_) {
      const Vector3 gap = get_absolute(probe_.get_vector(ProbeColumn::kSurfaceX) - centre) - extent;
      return std::max({gap.x, gap.y, gap.z}) <=
             probe_[ProbeColumn::kSurfaceRadius] + node.max_tube_radius;
    }
    // Both ends of the chord may not be clear of all the node's planes on the same side.
    const double margin = probe_[ProbeColumn::kChordMargin] + node.max_tube_radius;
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

}  // namespace

Segment::Segment(const SolarSystem& system, const EntryPointers& entries)
    : arrays_(build_segment_arrays(system, entries)),
      nodes_(arrays_.nodes),
      blocks_(arrays_.blocks),
      entries_(arrays_.entries) {
  if (entries_.empty()) return;
  std::vector<UniverseTime> ends;
  ends.reserve(entries_.size());
  for (const IndexEntry& entry : entries_) {
    slots_.set(get_slot(entry.vessel).value);
    ends.push_back(entry.tube.interval.end);
  }
  std::ranges::nth_element(ends, ends.begin() + std::ssize(ends) / 2);
  median_end_ = ends[ends.size() / 2];
}

Status Segment::move_to_file(FileSystem& files, std::string_view file_name) {
  SUBSPACE_ASSIGN_OR_RETURN(const std::unique_ptr<File> file, files.open_file(file_name));
  uint64_t offset = 0;
  for (const std::string_view bytes :
       {std::string_view(kFileHeader, sizeof(kFileHeader)), as_string(nodes_), as_string(blocks_),
        as_string(entries_)}) {
    SUBSPACE_RETURN_IF_ERROR(file->write(offset, bytes));
    offset += bytes.size();
  }
  // Not for durability: a write error must surface now, while the heap copy still exists.
  SUBSPACE_RETURN_IF_ERROR(file->sync());
  SUBSPACE_ASSIGN_OR_RETURN(mapping_, file->map());

  std::string_view bytes = mapping_->get_bytes().substr(sizeof(kFileHeader));
  rebind_array(nodes_, bytes);
  rebind_array(blocks_, bytes);
  rebind_array(entries_, bytes);
  arrays_ = {.trees = std::move(arrays_.trees)};
  return absl::OkStatus();
}

void Segment::append_all_entries(EntryPointers& output) const {
  for (const IndexEntry& entry : entries_) output.push_back(&entry);
}

void Segment::append_candidates(const Tube& query, const Probe& probe,
                                EntryPointers& output) const {
  for (const KdTree& tree : arrays_.trees) {
    if (tree.body != query.reference.body) continue;
    const auto leaves =
        LeafSearch(nodes_, tree.is_landed, query.interval, probe).find_leaves(tree.root);
    for (size_t leaf_index = 0; leaf_index < leaves.size(); ++leaf_index) {
      const KdNode& leaf = *leaves[leaf_index];
      const KdNode& upcoming = *leaves[std::min(leaf_index + 2, leaves.size() - 1)];
      visit_selected_rows(
          leaf.entry_count,
          [&](size_t index) {
            prefetch_keys(blocks_[std::min(upcoming.link + index, blocks_.size() - 1)], probe);
            return filter_keys(blocks_[leaf.link + index], tree.is_landed, probe);
          },
          [&](size_t index) { output.push_back(&entries_[leaf.first_entry + index]); });
    }
  }
}

bool Segment::may_contain(VesselRange range) const {
  for (size_t slot = get_slot(range.first).value; slot <= get_slot(range.last).value; ++slot) {
    if (slots_[slot]) return true;
  }
  return false;
}

}  // namespace subspace
