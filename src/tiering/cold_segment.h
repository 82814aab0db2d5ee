#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"
#include "common/status.h"
#include "common/time.h"

// A cold segment is one immutable object: a series of blocks, each a payload and its checksum.
// docs/object-store.md describes how segments are created and deleted.

namespace subspace {

enum class ColdKind : uint8_t { kKeyframes, kDefinitions, kChat };
inline constexpr size_t kColdKindCount = 3;

// What a local record holds instead of its data. It stays valid when the segment is rewritten.
struct BlockReference {
  friend auto operator<=>(const BlockReference&, const BlockReference&) = default;

  uint64_t segment_id = 0;
  uint64_t block_index = 0;
};

struct BlockEntry {
  // Zero once the block has been deleted.
  uint64_t size = 0;
  // Lets the block's ColdSource decide whether it is live, without reading it.
  uint64_t tag = 0;
};

// A segment's record in the catalog.
struct ColdSegment {
  // `block_index` may be the number of blocks.
  uint64_t get_block_offset(size_t block_index) const;
  bool has_block(size_t index) const { return index < blocks.size() && blocks[index].size != 0; }
  uint64_t get_size() const { return get_block_offset(blocks.size()); }

  // The catalog revisions that created the segment, and that last rewrote it.
  uint64_t id = 0;
  uint64_t revision = 0;
  // Of the whole object.
  uint64_t checksum = 0;
  ColdKind kind = ColdKind::kKeyframes;
  std::vector<BlockEntry> blocks;
};

// The log command that commits an upload. It takes effect only if segment.revision directly follows
// the catalog's revision, so one that is repeated or was built from an older catalog does nothing.
// A segment of size zero has no object, and leaves the catalog.
struct SegmentChange {
  ColdSegment segment;
  // For each block of a new segment, the local records that it replaces.
  std::vector<std::string> manifests;
  // A rewrite reflects every entry before this log time, so it satisfies an earlier purge request.
  ClusterTime purge_time;
};

struct AppliedSegmentChange : SegmentChange {
  // Differs between two copies of a universe that each commit this revision, unless they commit the
  // same object in the same millisecond.
  uint64_t get_revision_tag() const {
    return segment.checksum ^ static_cast<uint64_t>(log_time.value);
  }

  ClusterTime log_time;
};

// What one checkpoint of a replica must know about the object store.
struct TieringChanges {
  // Calls `visit(reference, manifest)` for each new block of `kind`, in log order, until it fails.
  Status visit_new_blocks(ColdKind kind, const auto& visit) const {
    for (const auto& change : segments) {
      if (change->segment.kind != kind) continue;
      for (size_t index = 0; index < change->manifests.size(); ++index) {
        SUBSPACE_RETURN_IF_ERROR(
            visit(BlockReference{change->segment.id, index}, change->manifests[index]));
      }
    }
    return absl::OkStatus();
  }

  bool has_object_store = false;
  // Those that took effect since the previous checkpoint.
  std::vector<std::shared_ptr<const AppliedSegmentChange>> segments;
};

// The checksum covers `reference` too, so a block from another position fails it.
void append_block(std::string& object, ShardId shard, BlockReference reference,
                  std::string_view payload);
// Returns the payload, or kUnavailable.
StatusOr<std::string_view> verify_block(std::string_view block, ShardId shard,
                                        BlockReference reference);

uint64_t compute_object_checksum(std::string_view content);

}  // namespace subspace
