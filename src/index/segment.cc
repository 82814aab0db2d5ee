#include "index/segment.h"

#include <algorithm>

#include "index/filter.h"
#include "index/packed_leaf.h"

namespace subspace {
namespace {

// A file is this header, the nodes as they are in memory, and the packed leaves. Only the process
// that wrote a file maps it.
constexpr char kFileHeader[64] = "subspace orbit index, format 2\n";

constexpr size_t kTypicalLevelSize = 256;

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

  void append_packed_candidates(const KdNode& leaf, std::string_view bytes, EntryPointers& output,
                                DecodedEntries& storage) const {
    const auto may_meet_box = [&](const Vector3& low, const Vector3& high) {
      return may_meet_axes(low, high, leaf.max_tube_radius);
    };
    PackedLeaf(leaf, bytes).append_candidates(interval_, distance_, may_meet_box, output, storage);
  }

 private:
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
    const Vector3 centre = (low + high) * 0.5;
    const Vector3 extent = high - centre;
    if (is_landed_) {
      const Vector3 gap = get_absolute(probe_.get_vector(ProbeColumn::kSurfaceX) - centre) - extent;
      return std::max({gap.x, gap.y, gap.z}) <= probe_[ProbeColumn::kSurfaceRadius] + tube_radius;
    }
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

KeySelection select_leaf_rows(const SegmentArrays& arrays, std::span<const KdNode* const> leaves) {
  KeySelection selection;
  for (const KdNode* leaf : leaves) {
    for (size_t row = 0; row < leaf->entry_count; row += kBlockRowCount) {
      const size_t lane_count = std::min(leaf->entry_count - row, kBlockRowCount);
      selection.push_back({&arrays.blocks[leaf->link + row / kBlockRowCount],
                           &arrays.entries[leaf->first_entry + row], (1U << lane_count) - 1});
    }
  }
  return selection;
}

}  // namespace

Segment::Segment(const SolarSystem& system, const EntryPointers& entries)
    : arrays_(build_segment_arrays(system, entries)),
      nodes_(arrays_.nodes),
      entry_count_(entries.size()) {
  if (entries.empty()) return;
  std::vector<UniverseTime> ends;
  ends.reserve(entries.size());
  for (const IndexEntry& entry : arrays_.entries) {
    slots_.set(get_slot(entry.vessel).value);
    ends.push_back(entry.tube.interval.end);
  }
  std::ranges::nth_element(ends, ends.begin() + std::ssize(ends) / 2);
  median_end_ = ends[ends.size() / 2];
}

Status Segment::move_to_file(FileSystem& files, std::string_view file_name) {
  std::string content(kFileHeader, sizeof(kFileHeader));
  std::string leaves;
  for (KdNode node : nodes_) {
    if (node.entry_count > 0) {
      const auto offset = static_cast<uint32_t>(leaves.size());
      append_packed_leaf(leaves, node, arrays_);
      node.link = offset;
    }
    content.append(reinterpret_cast<const char*>(&node), sizeof(node));
  }
  SUBSPACE_ASSIGN_OR_RETURN(const std::unique_ptr<File> file, files.open_file(file_name));
  SUBSPACE_RETURN_IF_ERROR(file->write(0, content));
  SUBSPACE_RETURN_IF_ERROR(file->write(content.size(), leaves));
  // Not for durability: a write error must surface now, while the heap copy still exists.
  SUBSPACE_RETURN_IF_ERROR(file->sync());
  SUBSPACE_ASSIGN_OR_RETURN(mapping_, file->map());

  const std::string_view bytes = mapping_->get_bytes();
  nodes_ = {reinterpret_cast<const KdNode*>(&bytes[sizeof(kFileHeader)]), nodes_.size()};
  packed_leaves_ = bytes.substr(content.size());
  arrays_ = {.trees = std::move(arrays_.trees)};
  return absl::OkStatus();
}

void Segment::append_all_entries(EntryPointers& output, DecodedEntries& storage) const {
  for (const IndexEntry& entry : arrays_.entries) output.push_back(&entry);
  if (!mapping_) return;
  for (const KdNode& node : nodes_) {
    if (node.entry_count == 0) continue;
    PackedLeaf(node, packed_leaves_.substr(node.link)).append_all_entries(output, storage);
  }
}

void Segment::append_candidates(const Tube& query, const Probe& probe, EntryPointers& output,
                                DecodedEntries& storage) const {
  for (const KdTree& tree : arrays_.trees) {
    if (tree.body != query.reference.body) continue;
    const LeafSearch search(nodes_, tree.is_landed, query.interval, probe);
    const auto leaves = search.find_leaves(tree.root);
    if (mapping_) {
      for (size_t index = 0; index < leaves.size(); ++index) {
        const KdNode& leaf = *leaves[index];
        const KdNode& upcoming = *leaves[std::min(index + 2, leaves.size() - 1)];
        PackedLeaf(upcoming, packed_leaves_.substr(upcoming.link)).prefetch_bounds();
        search.append_packed_candidates(leaf, packed_leaves_.substr(leaf.link), output, storage);
      }
      continue;
    }
    KeySelection selection = select_leaf_rows(arrays_, leaves);
    filter_keys(selection, tree.is_landed, probe);
    append_selected_values(selection, output);
  }
}

bool Segment::may_contain(VesselRange range) const {
  for (size_t slot = get_slot(range.first).value; slot <= get_slot(range.last).value; ++slot) {
    if (slots_[slot]) return true;
  }
  return false;
}

}  // namespace subspace
