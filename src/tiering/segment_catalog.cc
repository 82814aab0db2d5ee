#include "tiering/segment_catalog.h"

#include <utility>

#include <fmt/format.h>

#include "storage/key_prefix.h"
#include "tiering/local_blocks.h"

namespace subspace {
namespace {

constexpr char kCatalogFormatVersion = 1;
// A revision record with a lower one, or with none, starts continue_tiering_migration().
constexpr char kMigrationVersion = 1;

StatusOr<ByteReader> open_catalog_record(std::string_view value) {
  ByteReader reader(value);
  const auto version = reader.read_big_endian<uint8_t>();
  if (version == kCatalogFormatVersion) return reader;
  return absl::DataLossError(
      fmt::format("a segment catalog record has format version {}, but this program reads only {}",
                  version, int{kCatalogFormatVersion}));
}

std::string encode_number_record(uint64_t number) {
  std::string value(1, kCatalogFormatVersion);
  append_varint(value, number);
  return value;
}

// In shard format 2, the record ends after the revision.
std::string encode_revision_record(uint64_t revision) {
  return encode_number_record(revision) + kMigrationVersion;
}

std::string encode_segment_record(const ColdSegment& segment) {
  std::string value = encode_number_record(segment.id);
  append_varint(value, segment.revision);
  append_big_endian(value, segment.checksum);
  append_big_endian(value, static_cast<uint8_t>(segment.kind));
  for (const BlockEntry& block : segment.blocks) {
    append_varint(value, block.size);
    if (block.size != 0) append_varint(value, block.tag);
  }
  return value;
}

}  // namespace

std::string make_tiering_prefix(ShardId shard, TieringRecordKind kind) {
  return make_shard_prefix(shard) + static_cast<char>(kind);
}

StatusOr<ColdSegment> decode_segment_record(std::string_view value) {
  SUBSPACE_ASSIGN_OR_RETURN(ByteReader reader, open_catalog_record(value));
  ColdSegment segment{.id = reader.read_varint(),
                      .revision = reader.read_varint(),
                      .checksum = reader.read_big_endian<uint64_t>(),
                      .kind = ColdKind{reader.read_big_endian<uint8_t>()}};
  while (!reader.is_empty()) {
    const uint64_t size = reader.read_varint();
    segment.blocks.push_back({size, size != 0 ? reader.read_varint() : 0});
  }
  if (!reader.has_failed() && static_cast<size_t>(segment.kind) < kColdKindCount) return segment;
  return absl::DataLossError(fmt::format("the record of segment {} is malformed", segment.id));
}

StatusOr<uint64_t> SegmentCatalog::read_revision() const {
  return read_number(make_tiering_prefix(shard_, TieringRecordKind::kRevision));
}

StatusOr<uint64_t> SegmentCatalog::read_revision_tag(uint64_t revision) const {
  return read_number(make_key(TieringRecordKind::kRevisionTag, revision));
}

StatusOr<bool> SegmentCatalog::upgrade_revision_record(WriteBatch& batch) const {
  const std::string key = make_tiering_prefix(shard_, TieringRecordKind::kRevision);
  SUBSPACE_ASSIGN_OR_RETURN(const auto value, store_.get(kTieringTable, key));
  if (!value) return false;
  SUBSPACE_ASSIGN_OR_RETURN(ByteReader reader, open_catalog_record(*value));
  const uint64_t revision = reader.read_varint();
  if (!reader.is_empty() && reader.read_big_endian<uint8_t>() >= kMigrationVersion) return false;
  batch.put(kTieringTable, key, encode_revision_record(revision));
  return true;
}

StatusOr<ColdSegment> SegmentCatalog::read_segment(uint64_t segment_id) const {
  SUBSPACE_ASSIGN_OR_RETURN(
      const auto value,
      store_.get(kTieringTable, make_key(TieringRecordKind::kSegment, segment_id)));
  if (!value) return ColdSegment{.id = segment_id};
  return decode_segment_record(*value);
}

StatusOr<std::vector<ColdSegment>> SegmentCatalog::list_segments(uint64_t first_id,
                                                                 size_t limit) const {
  std::vector<ColdSegment> segments;
  const std::string prefix = make_tiering_prefix(shard_, TieringRecordKind::kSegment);
  const std::unique_ptr<Cursor> cursor = store_.create_cursor(kTieringTable);
  for (cursor->seek_at_or_after(make_key(TieringRecordKind::kSegment, first_id));
       segments.size() < limit && is_at_prefix(*cursor, prefix); cursor->move_next()) {
    SUBSPACE_ASSIGN_OR_RETURN(segments.emplace_back(), decode_segment_record(cursor->get_value()));
  }
  SUBSPACE_RETURN_IF_ERROR(cursor->get_status());
  return segments;
}

void SegmentCatalog::put_segment(const ColdSegment& segment, WriteBatch& batch) const {
  batch.put(kTieringTable, make_key(TieringRecordKind::kSegment, segment.id),
            encode_segment_record(segment));
}

Status SegmentCatalog::write_changes(const TieringChanges& changes, WriteBatch& batch) const {
  for (const auto& change : changes.segments) {
    const ColdSegment& segment = change->segment;
    const bool is_deleted = segment.get_size() == 0;
    if (is_deleted) {
      batch.erase(kTieringTable, make_key(TieringRecordKind::kSegment, segment.id));
    } else {
      put_segment(segment, batch);
    }
    batch.put(kTieringTable, make_tiering_prefix(shard_, TieringRecordKind::kRevision),
              encode_revision_record(segment.revision));
    batch.put(kTieringTable, make_key(TieringRecordKind::kRevisionTag, segment.revision),
              encode_number_record(change->get_revision_tag()));
    SUBSPACE_RETURN_IF_ERROR(LocalBlocks(shard_, store_).erase_deleted_blocks(segment, batch));

    const std::string request_key = make_key(TieringRecordKind::kPurgeRequest, segment.id);
    SUBSPACE_ASSIGN_OR_RETURN(const uint64_t request_time, read_number(request_key));
    if (is_deleted || std::cmp_less(request_time, change->purge_time.value)) {
      batch.erase(kTieringTable, request_key);
    }
  }
  return absl::OkStatus();
}

StatusOr<std::optional<PurgeRequest>> SegmentCatalog::find_purge_request(uint64_t first_id) const {
  const std::string prefix = make_tiering_prefix(shard_, TieringRecordKind::kPurgeRequest);
  const std::unique_ptr<Cursor> cursor = store_.create_cursor(kTieringTable);
  cursor->seek_at_or_after(make_key(TieringRecordKind::kPurgeRequest, first_id));
  SUBSPACE_RETURN_IF_ERROR(cursor->get_status());
  if (!is_at_prefix(*cursor, prefix)) return std::nullopt;
  SUBSPACE_ASSIGN_OR_RETURN(ByteReader value, open_catalog_record(cursor->get_value()));
  return PurgeRequest{
      ByteReader(cursor->get_key().substr(prefix.size())).read_big_endian<uint64_t>(),
      ClusterTime(static_cast<int64_t>(value.read_varint()))};
}

Status SegmentCatalog::write_purge_request(PurgeRequest request, WriteBatch& batch) const {
  SUBSPACE_ASSIGN_OR_RETURN(const uint64_t revision, read_revision());
  SUBSPACE_ASSIGN_OR_RETURN(const ColdSegment segment, read_segment(request.segment_id));
  const bool is_deleted = segment.blocks.empty() && segment.id <= revision;
  if (is_deleted) return absl::OkStatus();
  batch.put(kTieringTable, make_key(TieringRecordKind::kPurgeRequest, request.segment_id),
            encode_number_record(request.time.value));
  return absl::OkStatus();
}

std::string SegmentCatalog::make_key(TieringRecordKind kind, uint64_t segment_id) const {
  std::string key = make_tiering_prefix(shard_, kind);
  append_big_endian(key, segment_id);
  return key;
}

StatusOr<uint64_t> SegmentCatalog::read_number(const std::string& key) const {
  SUBSPACE_ASSIGN_OR_RETURN(const auto value, store_.get(kTieringTable, key));
  if (!value) return 0;
  SUBSPACE_ASSIGN_OR_RETURN(ByteReader reader, open_catalog_record(*value));
  return reader.read_varint();
}

}  // namespace subspace
