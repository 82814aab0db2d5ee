#include "tiering/segment_planner.h"

namespace subspace {
namespace {

// About ten times what a pass creates, so a round of audits takes a tenth of the universe's age.
constexpr size_t kAuditedSegmentCount = 32;

StatusOr<SegmentRewrite> find_live_blocks(const SegmentPlanner& planner, ColdSegment segment) {
  SegmentRewrite rewrite{.is_block_live = std::vector<bool>(segment.blocks.size())};
  for (size_t index = 0; index < segment.blocks.size(); ++index) {
    const BlockEntry& block = segment.blocks[index];
    if (block.size == 0) continue;
    const ColdSource& source = *planner.sources.at(segment.kind);
    SUBSPACE_ASSIGN_OR_RETURN(rewrite.is_block_live[index],
                              source.is_block_live(planner.store, {segment.id, index}, block.tag));
    if (rewrite.is_block_live[index]) rewrite.live_bytes += block.size;
  }
  rewrite.segment = std::move(segment);
  return rewrite;
}

}  // namespace

StatusOr<std::optional<SegmentUpload>> SegmentPlanner::build_new_segment(ColdKind kind) const {
  ColdSegmentBuilder builder(shard, {.id = revision, .revision = revision, .kind = kind},
                             segment_bytes);
  SUBSPACE_RETURN_IF_ERROR(sources.at(kind)->collect_blocks(store, builder));
  if (builder.is_empty()) return std::nullopt;
  return std::move(builder).finish();
}

SegmentUpload SegmentPlanner::build_empty_change() const {
  return ColdSegmentBuilder(shard, {.id = revision, .revision = revision}, segment_bytes).finish();
}

StatusOr<std::optional<SegmentRewrite>> SegmentPlanner::find_purge(
    uint64_t first_id, ClusterTime checkpoint_time) const {
  const SegmentCatalog catalog(shard, store);
  SUBSPACE_ASSIGN_OR_RETURN(const auto request, catalog.find_purge_request(first_id));
  if (!request) return std::nullopt;
  SUBSPACE_ASSIGN_OR_RETURN(ColdSegment segment, catalog.read_segment(request->segment_id));
  SUBSPACE_ASSIGN_OR_RETURN(SegmentRewrite rewrite, find_live_blocks(*this, std::move(segment)));
  rewrite.purge_time = checkpoint_time;
  return rewrite;
}

StatusOr<SegmentPlanner::Audit> SegmentPlanner::audit_segments(uint64_t first_id) const {
  SUBSPACE_ASSIGN_OR_RETURN(
      const std::vector<ColdSegment> segments,
      SegmentCatalog(shard, store).list_segments(first_id, kAuditedSegmentCount));
  for (const ColdSegment& segment : segments) {
    SUBSPACE_ASSIGN_OR_RETURN(SegmentRewrite rewrite, find_live_blocks(*this, segment));
    if (rewrite.live_bytes * 2 <= segment.get_size()) {
      return Audit{std::move(rewrite), segment.id + 1};
    }
  }
  const bool is_at_end = segments.size() < kAuditedSegmentCount;
  return Audit{.next_segment_id = is_at_end ? 0 : segments.back().id + 1};
}

StatusOr<SegmentUpload> SegmentPlanner::build_rewrite(const SegmentRewrite& rewrite,
                                                      std::string_view content) const {
  const ColdSegment& segment = rewrite.segment;
  ColdSegmentBuilder builder(shard, {.id = segment.id, .revision = revision, .kind = segment.kind},
                             segment_bytes);
  ByteReader reader(content);
  for (size_t index = 0; index < segment.blocks.size(); ++index) {
    const std::string_view block = reader.read_bytes(segment.blocks[index].size);
    std::string kept_payload;
    if (rewrite.is_block_live[index]) {
      SUBSPACE_ASSIGN_OR_RETURN(const std::string_view payload,
                                verify_block(block, shard, {segment.id, index}));
      SUBSPACE_ASSIGN_OR_RETURN(kept_payload,
                                sources.at(segment.kind)->filter_block(store, payload));
    }
    builder.copy_block(kept_payload, segment.blocks[index].tag);
  }
  SegmentUpload upload = std::move(builder).finish();
  upload.change.purge_time = rewrite.purge_time;
  upload.has_more = true;
  return upload;
}

}  // namespace subspace
