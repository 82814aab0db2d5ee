#include "index/segment_file.h"

#include <bit>

#include <fmt/core.h>
#include <xxhash.h>

#include "common/bytes.h"
#include "index/leaf_search.h"
#include "storage/checked_block.h"

// docs/history.md has the format.

namespace subspace {
namespace {

static_assert(sizeof(KdNode) == 64 && std::endian::native == std::endian::little,
              "a file holds its nodes as they are in memory");

constexpr size_t kSampleCount = 64;

std::string encode_summary(const SegmentArrays& arrays, std::string_view nodes,
                           std::span<const IndexEntry> entries) {
  std::string summary;
  append_varint(summary, nodes.size());
  append_big_endian<uint64_t>(summary, XXH3_64bits(nodes.data(), nodes.size()));
  append_varint(summary, entries.size());
  for (size_t index = 0; index < kSampleCount; ++index) {
    const IndexEntry& entry = entries[index * (entries.size() - 1) / (kSampleCount - 1)];
    append_big_endian(summary, entry.vessel.value);
    append_signed_varint(summary, entry.tube.interval.end.value);
  }
  for (const KdTree& tree : arrays.trees) {
    append_varint(summary, tree.body.value);
    append_varint(summary, tree.is_landed ? 1 : 0);
    append_varint(summary, tree.root);
    append_signed_varint(summary, tree.interval.start.value);
    append_signed_varint(summary, tree.interval.end.value);
  }
  return summary;
}

std::string encode_segment_file(const SolarSystem& system, std::span<const IndexEntry> entries) {
  const SegmentArrays arrays = build_segment_arrays(system, make_entry_pointers(entries));
  std::string content;
  std::string leaves;
  std::string leaf;
  for (KdNode node : arrays.nodes) {
    if (node.entry_count > 0) {
      leaf.clear();
      append_packed_leaf(leaf, system, node, arrays);
      node.link = static_cast<uint32_t>(leaves.size());
      leaves += encode_checked_block(leaf);
    }
    content.append(reinterpret_cast<const char*>(&node), sizeof(node));
  }
  const std::string summary = encode_summary(arrays, content, entries);
  const uint64_t summary_offset = content.append(leaves).size();
  append_big_endian(content.append(encode_checked_block(summary)), summary_offset);
  return content;
}

}  // namespace

StatusOr<std::shared_ptr<const SegmentFile>> SegmentFile::create(
    FileSystem& files, std::string name, const SolarSystem& system,
    std::span<const IndexEntry> entries) {
  SUBSPACE_ASSIGN_OR_RETURN(const auto file, files.open_file(name));
  SUBSPACE_RETURN_IF_ERROR(file->write(0, encode_segment_file(system, entries)));
  SUBSPACE_RETURN_IF_ERROR(file->sync());
  return open(files, std::move(name));
}

StatusOr<std::shared_ptr<const SegmentFile>> SegmentFile::open(FileSystem& files,
                                                               std::string name) {
  SUBSPACE_ASSIGN_OR_RETURN(const auto file, files.open_file(name));
  SUBSPACE_ASSIGN_OR_RETURN(auto mapping, file->map());
  const std::shared_ptr<SegmentFile> segment(new SegmentFile(std::move(name), std::move(mapping)));
  segment->is_damaged_ = !segment->read_summary();
  SUBSPACE_RETURN_IF_ERROR(segment->get_status());
  return segment;
}

bool SegmentFile::read_summary() {
  const std::string_view bytes = mapping_->get_bytes();
  if (bytes.size() < sizeof(uint64_t)) return false;
  ByteReader file(bytes);
  ByteReader body(file.read_bytes(
      ByteReader(bytes.substr(bytes.size() - sizeof(uint64_t))).read_big_endian<uint64_t>()));
  const std::optional<std::string_view> summary = decode_checked_block(file);
  if (!summary) return false;

  ByteReader reader(*summary);
  const std::string_view nodes = body.read_bytes(reader.read_varint());
  nodes_ = {reinterpret_cast<const KdNode*>(nodes.data()), nodes.size() / sizeof(KdNode)};
  leaves_ = body.get_remainder();
  nodes_checksum_ = reader.read_big_endian<uint64_t>();
  entry_count_ = reader.read_varint();
  const auto read_time = [&] { return UniverseTime(reader.read_signed_varint()); };
  samples_.resize(kSampleCount);
  for (Sample& sample : samples_)
    sample = {VesselId(reader.read_big_endian<uint64_t>()), read_time()};
  while (!reader.is_empty()) {
    const KdTree tree{BodyId(reader.read_varint()),
                      reader.read_varint() != 0,
                      static_cast<uint32_t>(reader.read_varint()),
                      {read_time(), read_time()}};
    interval_ = {std::min(interval_.start, tree.interval.start),
                 std::max(interval_.end, tree.interval.end)};
    trees_.push_back(tree);
  }
  return !reader.has_failed() && !body.has_failed() &&
         file.get_remainder().size() == sizeof(uint64_t);
}

bool SegmentFile::verify_nodes() const {
  std::call_once(nodes_verification_, [this] {
    if (XXH3_64bits(nodes_.data(), nodes_.size_bytes()) != nodes_checksum_) is_damaged_ = true;
    is_leaf_verified_ = std::vector<std::atomic<bool>>(nodes_.size());
  });
  return !is_damaged_;
}

std::string_view SegmentFile::get_verified_leaf(const KdNode& leaf) const {
  std::atomic<bool>& is_verified = is_leaf_verified_[&leaf - nodes_.data()];
  if (!is_verified) {
    if (ByteReader reader(leaves_.substr(leaf.link)); !decode_checked_block(reader)) {
      is_damaged_ = true;
      return {};
    }
    is_verified = true;
  }
  return leaves_.substr(leaf.link + kCheckedBlockHeaderBytes);
}

void SegmentFile::visit_candidates(const Tube& query, const Probe& probe, DecodedEntries& storage,
                                   CandidateVisitor visit) const {
  if (!interval_.overlaps(query.interval)) return;
  EntryPointers candidates;
  for (const KdTree& tree : trees_) {
    if (!tree.may_meet(query) || !verify_nodes()) continue;
    const LeafSearch search(nodes_, tree.is_landed, query.interval, probe);
    search.visit_leaves(tree.root, [&](std::span<const KdNode* const> leaves) {
      candidates.clear();
      for (size_t index = 0; index < leaves.size(); ++index) {
        const KdNode& upcoming = *leaves[std::min(index + 2, leaves.size() - 1)];
        PackedLeaf(upcoming, leaves_.substr(upcoming.link)).prefetch_bounds();
        const std::string_view bytes = get_verified_leaf(*leaves[index]);
        if (!bytes.empty())
          search.append_packed_candidates(*leaves[index], bytes, candidates, storage);
      }
      visit(candidates);
    });
  }
}

void SegmentFile::append_all_entries(std::vector<IndexEntry>& output) const {
  if (!verify_nodes()) return;
  for (const KdNode& node : nodes_) {
    if (node.entry_count == 0) continue;
    const std::string_view bytes = get_verified_leaf(node);
    if (!bytes.empty()) PackedLeaf(node, bytes).append_all_entries(output);
  }
}

Status SegmentFile::get_status() const {
  if (mapping_->has_read_error()) {
    return absl::DataLossError(fmt::format("the disk cannot read a part of {}", name_));
  }
  if (!is_damaged_) return absl::OkStatus();
  return absl::DataLossError(fmt::format("{} is missing or fails its checksum", name_));
}

}  // namespace subspace
