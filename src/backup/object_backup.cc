#include "backup/object_backup.h"

#include "cluster/cluster_clock.h"
#include "common/path_counter.h"
#include "replication/snapshot_format.h"
#include "tiering/object_names.h"
#include "tiering/segment_planner.h"

namespace subspace {
namespace {

constexpr int kRenewalsPerLease = 4;

using ObjectBlocks = std::vector<std::string>;

std::string encode_records_block(const WriteBatch& records) {
  std::string payload;
  for (const WriteBatch::Operation& record : records.operations) {
    append_snapshot_record(payload, record.table, record.key, record.value);
  }
  return encode_checked_block(payload);
}

std::string encode_object_block(ShardId shard, const ColdSegment& segment, std::string content) {
  WriteBatch records;
  records.put(kTieringTable,
              make_tiering_prefix(shard, TieringRecordKind::kBackupObject) +
                  make_segment_name(shard, segment),
              std::move(content));
  return encode_records_block(records);
}

// A segment that awaits a purge is purged here, so that the backup lacks redacted text.
StatusOr<ObjectBlocks> encode_segment(const KeyValueReader& view, ShardId shard,
                                      const ColdSources& sources, const ColdSegment& segment,
                                      std::string content) {
  if (compute_object_checksum(content) != segment.checksum) {
    return absl::UnavailableError(fmt::format("object {} of the object store fails its checksum",
                                              make_segment_name(shard, segment)));
  }
  const SegmentPlanner planner{shard, view, sources, segment.revision};
  SUBSPACE_ASSIGN_OR_RETURN(const auto request,
                            SegmentCatalog(shard, view).find_purge_request(segment.id));
  if (!request || request->segment_id != segment.id) {
    return ObjectBlocks{encode_object_block(shard, segment, std::move(content))};
  }
  SUBSPACE_ASSIGN_OR_RETURN(const auto rewrite, planner.find_purge(segment.id, ClusterTime()));
  SUBSPACE_ASSIGN_OR_RETURN(const SegmentUpload purged, planner.build_rewrite(*rewrite, content));
  WriteBatch records;
  SegmentCatalog(shard, view).put_segment(purged.change.segment, records);
  const std::string catalog_block = encode_records_block(records);
  if (purged.content->empty()) return ObjectBlocks{catalog_block};
  return ObjectBlocks{encode_object_block(shard, purged.change.segment, *purged.content),
                      catalog_block};
}

}  // namespace

BackupLease::BackupLease(EventLoop& loop, const ClusterClock& clock, ColdTier& tier,
                         ClusterTime backup_time)
    : timer_(loop, [this, &clock, &tier, backup_time] {
        const Duration interval = tier.get_options().get_deletion_delay() / 2;
        const ClusterTime expiry_time =
            clock.get_time() + std::chrono::ceil<Milliseconds>(interval * kRenewalsPerLease);
        // Without a lease, the backup may fail for a missing object, but is never incomplete.
        tier.get_bucket().put_object(make_lease_name({backup_time, expiry_time}),
                                     std::make_shared<const std::string>(),
                                     [](const Status& /*status*/) {});
        timer_.start(interval);
      }) {
  if (tier.has_object_store()) timer_.start(0ms);
}

void ObjectBackupReader::read_block(BlockCallback on_done) {
  if (!pending_blocks_.empty()) {
    std::string block = std::move(pending_blocks_.back());
    pending_blocks_.pop_back();
    return on_done(std::move(block));
  }
  scope_.run_in_background(
      BackgroundQueue::kMaintenance,
      [shard = shard_, view = view_, first_id = next_segment_id_] {
        return SegmentCatalog(shard, *view).list_segments(first_id, 1);
      },
      [this, on_done = std::move(on_done)](const auto& segments) mutable {
        if (!segments.ok()) return on_done(segments.status());
        is_finished_ = segments->empty();
        if (is_finished_) return on_done(encode_checked_block(""));
        download_segment(segments->front(), std::move(on_done));
      });
}

void ObjectBackupReader::download_segment(const ColdSegment& segment, BlockCallback on_done) {
  // A backup's purge can empty a segment, which a restored catalog then lists without an object.
  if (segment.get_size() == 0) {
    next_segment_id_ = segment.id + 1;
    return read_block(std::move(on_done));
  }
  auto on_encoded = [this, id = segment.id,
                     on_done = std::move(on_done)](StatusOr<ObjectBlocks> blocks) mutable {
    if (!blocks.ok()) return on_done(blocks.status());
    SUBSPACE_COUNT_PATH("object_copied_to_backup");
    next_segment_id_ = id + 1;
    pending_blocks_ = *std::move(blocks);
    read_block(std::move(on_done));
  };
  auto on_downloaded = [this, segment,
                        on_encoded = std::move(on_encoded)](StatusOr<std::string> content) mutable {
    if (!content.ok()) return on_encoded(content.status());
    scope_.run_in_background(
        BackgroundQueue::kMaintenance,
        [view = view_, shard = shard_, sources = purged_sources_, segment,
         bytes = *std::move(content)]() mutable {
          return encode_segment(*view, shard, sources, segment, std::move(bytes));
        },
        std::move(on_encoded));
  };
  tier_.get_bucket().read_range({make_segment_name(shard_, segment), 0, segment.get_size()},
                                scope_.guard(std::move(on_downloaded)));
}

std::optional<BackupObject> find_backup_object(ShardId shard, const WriteBatch& records) {
  const std::string prefix = make_tiering_prefix(shard, TieringRecordKind::kBackupObject);
  if (records.operations.size() != 1) return std::nullopt;
  const WriteBatch::Operation& record = records.operations.front();
  if (record.table != kTieringTable || !record.key.starts_with(prefix)) return std::nullopt;
  // A name from a backup file reaches a URL only in its canonical form.
  const auto segment =
      parse_segment_name(shard, std::string_view(record.key).substr(prefix.size()));
  if (!segment) return std::nullopt;
  return BackupObject{make_segment_name(shard, *segment),
                      std::make_shared<const std::string>(record.value)};
}

}  // namespace subspace
