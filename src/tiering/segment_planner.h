#pragma once

#include <optional>

#include "tiering/cold_source.h"
#include "tiering/segment_catalog.h"

namespace subspace {

// A segment that is worth rewriting.
struct SegmentRewrite {
  ColdSegment segment;
  std::vector<bool> is_block_live;
  uint64_t live_bytes = 0;
  // As in SegmentChange.
  ClusterTime purge_time;
};

// Decides the contents of the change with `revision`, from a snapshot that holds all earlier ones.
// Calls block.
struct SegmentPlanner {
  struct Audit {
    std::optional<SegmentRewrite> rewrite;
    // Where the next audit starts.
    uint64_t next_segment_id = 0;
  };

  // Nothing if no data of `kind` can move.
  StatusOr<std::optional<SegmentUpload>> build_new_segment(ColdKind kind) const;
  // A change that only advances the revision.
  SegmentUpload build_empty_change() const;

  // The first segment from `first_id` on that has a purge request. `store` is no older than
  // `checkpoint_time`.
  StatusOr<std::optional<SegmentRewrite>> find_purge(uint64_t first_id,
                                                     ClusterTime checkpoint_time) const;
  // Checks a bounded number of segments from `first_id` on for one that is at most half live.
  StatusOr<Audit> audit_segments(uint64_t first_id) const;
  // `content` is the segment's object, unless nothing of it is live.
  StatusOr<SegmentUpload> build_rewrite(const SegmentRewrite& rewrite,
                                        std::string_view content) const;

  ShardId shard;
  const KeyValueReader& store;
  const ColdSources& sources;
  uint64_t revision = 0;
  size_t segment_bytes = 0;
};

}  // namespace subspace
