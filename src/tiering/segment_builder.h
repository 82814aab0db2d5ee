#pragma once

#include <string>
#include <string_view>

#include "object_store/object_store.h"
#include "tiering/cold_segment.h"

namespace subspace {

struct SegmentUpload {
  SegmentChange change;
  SharedBytes content;
  // Whether the step that built it should run again at once.
  bool has_more = false;
};

class ColdSegmentBuilder {
 public:
  // `segment` has its id, revision and kind.
  ColdSegmentBuilder(ShardId shard, ColdSegment segment, size_t target_bytes)
      : shard_(shard), target_bytes_(target_bytes), change_{.segment = std::move(segment)} {}

  bool is_empty() const { return content_.empty(); }
  bool is_full() const;

  // For a new segment.
  void add_block(std::string_view payload, uint64_t tag, std::string manifest);
  // Tells that the source has skipped data, although the segment may not be full.
  void request_next_segment() { has_more_ = true; }
  // For a rewritten segment, once for each of its blocks. An empty payload deletes the block.
  void copy_block(std::string_view payload, uint64_t tag);

  SegmentUpload finish() &&;

 private:
  ShardId shard_;
  size_t target_bytes_;
  SegmentChange change_;
  std::string content_;
  size_t manifest_bytes_ = 0;
  bool has_more_ = false;
};

}  // namespace subspace
