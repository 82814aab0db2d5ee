#include "tiering/segment_builder.h"

namespace subspace {
namespace {

// Each cold read decodes the segment's catalog record.
constexpr size_t kMaxSegmentBlockCount = 1024;
// Manifests travel through the log.
constexpr size_t kMaxManifestBytes = size_t{128} << 10;

}  // namespace

bool ColdSegmentBuilder::is_full() const {
  return content_.size() >= target_bytes_ || manifest_bytes_ >= kMaxManifestBytes ||
         change_.segment.blocks.size() >= kMaxSegmentBlockCount;
}

void ColdSegmentBuilder::add_block(std::string_view payload, uint64_t tag, std::string manifest) {
  copy_block(payload, tag);
  manifest_bytes_ += manifest.size();
  change_.manifests.push_back(std::move(manifest));
}

void ColdSegmentBuilder::copy_block(std::string_view payload, uint64_t tag) {
  ColdSegment& segment = change_.segment;
  const size_t offset = content_.size();
  if (!payload.empty())
    append_block(content_, shard_, {segment.id, segment.blocks.size()}, payload);
  segment.blocks.push_back({content_.size() - offset, tag});
}

SegmentUpload ColdSegmentBuilder::finish() && {
  const bool has_more = has_more_ || is_full();
  change_.segment.checksum = compute_object_checksum(content_);
  return {std::move(change_), std::make_shared<const std::string>(std::move(content_)), has_more};
}

}  // namespace subspace
