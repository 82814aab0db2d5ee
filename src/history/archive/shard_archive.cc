#include "history/archive/shard_archive.h"

#include <array>
#include <set>

#include "common/prefetch.h"
#include "history/archive/vessel_archiver.h"
#include "history/cold/definition_source.h"
#include "history/cold/keyframe_source.h"
#include "history/cold/tiering_migration.h"
#include "history/reads/chunk_scanner.h"
#include "history/records/memberships.h"
#include "history/records/record_format.h"
#include "index/head_index.h"
#include "tiering/segment_catalog.h"

namespace subspace {
namespace {

// Version 0.1.0 kept all tombstones in kHeads. Each load of a shard moves up to this many.
constexpr size_t kMaxMigratedTombstoneCount = 65536;
constexpr size_t kMaxFirstTubePageSize = 64;
// Their updates take about 400 KiB of the cache in the reference workload.
constexpr size_t kPrefetchedVesselCount = 48;
// Of each vessel. Earlier updates are prefetched through skip pointers while they are unpacked.
constexpr size_t kPrefetchedUpdateCount = 128;

std::string encode_summary(const ShardSummary& summary) {
  std::string bytes = begin_record();
  append_time(bytes, summary.cleanup_floor);
  append_varint(bytes, summary.uncompacted_bytes);
  append_signed_varint(bytes, summary.log_time.value);
  append_varint(bytes, summary.max_removed_serial);
  append_varint(bytes, summary.tube_position.sequence);
  append_varint(bytes, summary.tube_position.writer_id);
  append_signed_varint(bytes, summary.detail_cutoff.value);
  return bytes;
}

StatusOr<ShardSummary> decode_summary(std::string_view bytes, ShardId shard,
                                      const HistoryOptions& options) {
  SUBSPACE_ASSIGN_OR_RETURN(ByteReader reader, open_record(bytes, "summary"));
  ShardSummary summary{read_time(reader), reader.read_varint(),
                       ClusterTime(reader.read_signed_varint())};
  // A summary of version 0.1.0 ends here.
  if (!reader.is_empty()) {
    summary.max_removed_serial = reader.read_varint();
    summary.tube_position = {reader.read_varint(), reader.read_varint()};
  }
  // A summary of shard format 2 ends here.
  summary.detail_cutoff = reader.is_empty() ? options.get_detail_cutoff(summary.log_time)
                                            : ClusterTime(reader.read_signed_varint());
  if (!reader.has_failed()) return summary;
  return absl::DataLossError(fmt::format("history summary of shard {} is malformed", shard));
}

// Once the budget has ended, a vessel's cleanup erases only its first chunk. A definition must stay
// until the versions that name it are gone.
StatusOr<bool> may_keep_versions_before(const ArchiveContext& context, const CleanupTask& task) {
  SUBSPACE_ASSIGN_OR_RETURN(VesselRecord record,
                            read_vessel_record(context.store, context.shard, task.vessel));
  ChunkScanner chunks(context.store, context.shard, task.vessel, std::move(record.open_chunk),
                      /*start=*/std::nullopt);
  if (chunks.find_next_position()) SUBSPACE_RETURN_IF_ERROR(chunks.read_next_chunk().status());
  const std::optional<VersionPosition> second = chunks.find_next_position();
  SUBSPACE_RETURN_IF_ERROR(chunks.get_status());
  return second && second->stamp <= task.time;
}

// Takes the due tasks off the cleanup queue and runs those for memberships. Returns the vessels of
// the others.
StatusOr<std::set<VesselId>> run_cleanup_queue(ArchiveContext& context) {
  std::set<VesselId> due_vessels;
  std::vector<CleanupTask> membership_tasks;
  const std::string end_key = make_cleanup_key(context.shard, {context.cleanup_floor});
  const std::unique_ptr<Cursor> cursor = context.store.create_cursor(Table::kTubes);
  cursor->seek_at_or_after(make_index_prefix(context.shard, IndexKind::kCleanupQueue));
  for (; context.has_cleanup_budget() && cursor->is_valid() && cursor->get_key() < end_key;
       cursor->move_next()) {
    CleanupTask task = parse_cleanup_key(cursor->get_key());
    if (!cursor->get_value().empty()) task.duration_class = cursor->get_value().front();
    if (task.membership && task.membership->kind == Membership::Kind::kDefinition &&
        due_vessels.contains(task.vessel)) {
      SUBSPACE_ASSIGN_OR_RETURN(const bool must_wait, may_keep_versions_before(context, task));
      context.has_deferred_cleanup |= must_wait;
      if (must_wait) continue;
    }
    if (task.membership) {
      membership_tasks.push_back(task);
    } else {
      due_vessels.insert(task.vessel);
    }
    context.erase_record(Table::kTubes, cursor->get_key(), 0);
  }
  SUBSPACE_RETURN_IF_ERROR(cursor->get_status());
  SUBSPACE_RETURN_IF_ERROR(erase_memberships(context, membership_tasks));
  return due_vessels;
}

// What a checkpoint does to the versions that a vessel has stored already.
struct VesselRewrite {
  bool is_cleanup_due = false;
  std::vector<ColdRun> cold_runs;
  FormerVisitors former_visitors;
};

StatusOr<std::map<VesselId, VesselRewrite>> plan_rewrites(ArchiveContext& context,
                                                          bool runs_cleanup) {
  std::map<VesselId, VesselRewrite> rewrites;
  if (runs_cleanup) {
    SUBSPACE_ASSIGN_OR_RETURN(const std::set<VesselId> due_vessels, run_cleanup_queue(context));
    for (const VesselId vessel : due_vessels) rewrites[vessel].is_cleanup_due = true;
  }
  SUBSPACE_ASSIGN_OR_RETURN(auto cold_runs, decode_cold_runs(context.tiering));
  for (auto& [vessel, runs] : cold_runs) rewrites[vessel].cold_runs = std::move(runs);
  // Writing these records again moves them out of kHeads.
  for (const VesselId vessel :
       context.cache.list_expired_removals(context.log_time, context.detail_cutoff)) {
    rewrites.try_emplace(vessel);
  }
  return rewrites;
}

// Covers the first kPrefetchedVesselCount of `vessels`.
void prefetch_versions(std::span<const VesselChanges> vessels) {
  std::array<const PackedUpdate*, kPrefetchedVesselCount> updates{};
  for (size_t index = 0; index < std::min(updates.size(), vessels.size()); ++index) {
    prefetch_object(vessels[index].versions.get_last().get());
    updates[index] = vessels[index].versions.get_last_packed_update();
  }
  prefetch_update_lists(updates, kPrefetchedUpdateCount);
}

// Covers what a checkpoint reads once for each vessel. Its head is in the cache already.
void prefetch_record(const RecordCache& cache, const VesselChanges& changes, PrefetchStage stage) {
  const Version& head = *changes.versions.get_last();
  const std::string* record = cache.find_record(changes.vessel);
  if (stage == 0) {
    prefetch_object(record);
    prefetch_object(head.attributes.get());
    return prefetch_bytes(head.payload.data(), head.payload.size());
  }
  for (const std::string* bytes : {record, &head.attributes->get_encoded()}) {
    if (bytes != nullptr) prefetch_bytes(bytes->data(), bytes->size());
  }
}

// Those of `pointers` whose updates belong to `changes` and precede what prefetch_versions()
// covers.
std::span<const SkipPointer> select_skip_pointers(std::span<const SkipPointer> pointers,
                                                  const VesselChanges& changes) {
  const uint64_t last_sequence = changes.versions.get_last()->sequence;
  if (last_sequence - changes.versions.get_first_sequence() <= kPrefetchedUpdateCount) return {};
  pointers = std::ranges::equal_range(pointers, changes.vessel, {}, &SkipPointer::vessel);
  return {pointers.begin(),
          std::ranges::lower_bound(pointers, last_sequence - kPrefetchedUpdateCount, {},
                                   &SkipPointer::sequence)};
}

// `changes` is null for a vessel that only has a rewrite.
Status archive_vessel(ArchiveContext& context, VesselId vessel, const VesselRewrite& rewrite,
                      const VesselChanges* changes,
                      std::span<const SkipPointer> skip_pointers = {}) {
  VesselArchiver archiver(context, vessel);
  const bool is_new = changes != nullptr && changes->is_new;
  std::span<const Version> versions;
  if (changes) versions = changes->versions.unpack_versions(context.version_buffer, skip_pointers);
  if (!is_new) SUBSPACE_RETURN_IF_ERROR(archiver.read_record(versions.data()));
  SUBSPACE_RETURN_IF_ERROR(archiver.add_former_visitors(rewrite.former_visitors));
  if (rewrite.is_cleanup_due) SUBSPACE_RETURN_IF_ERROR(archiver.erase_superseded());
  if (!rewrite.cold_runs.empty()) {
    SUBSPACE_RETURN_IF_ERROR(archiver.drop_cold_runs(rewrite.cold_runs));
  }
  if (changes) SUBSPACE_RETURN_IF_ERROR(archiver.append_versions(versions, changes->tubes));
  archiver.write_record();
  return absl::OkStatus();
}

}  // namespace

StatusOr<ArchiveResult> archive_changes(const SolarSystem& system, const HistoryOptions& options,
                                        const ShardChanges& changes, const KeyValueReader& store,
                                        WriteBatch& batch) {
  ShardSummary summary = changes.summary;
  ArchiveContext context{system,
                         options,
                         changes.shard,
                         summary.log_time,
                         summary.detail_cutoff,
                         summary.cleanup_floor,
                         *changes.cache,
                         store,
                         batch,
                         changes.tiering};
  context.requires_detail = changes.requires_detail;
  ArchiveResult result;

  SUBSPACE_RETURN_IF_ERROR(continue_tiering_migration(context));
  SUBSPACE_RETURN_IF_ERROR(
      SegmentCatalog(changes.shard, store).write_changes(changes.tiering, batch));
  SUBSPACE_RETURN_IF_ERROR(backfill_keyframe_queue(context));
  SUBSPACE_RETURN_IF_ERROR(backfill_definition_queue(context));
  SUBSPACE_ASSIGN_OR_RETURN(auto rewrites, plan_rewrites(context, changes.runs_cleanup));
  for (const auto& [host, visitors] : changes.former_visitors_by_host)
    rewrites[host].former_visitors = visitors;
  if (changes.runs_cleanup) SUBSPACE_RETURN_IF_ERROR(erase_closed_tubes(context));
  const std::span<const VesselChanges> vessels = changes.vessels->vessels;
  const std::vector<SkipPointer> skip_pointers = changes.vessels->log->list_skip_pointers();
  for (size_t index = 0; index < vessels.size(); ++index) {
    if (index % kPrefetchedVesselCount == 0) prefetch_versions(vessels.subspan(index));
    for (const PrefetchStage stage : {0, 1}) {
      if (index + 2 - stage < vessels.size())
        prefetch_record(context.cache, vessels[index + 2 - stage], stage);
    }
    const VesselChanges& vessel_changes = vessels[index];
    const VesselId vessel = vessel_changes.vessel;
    const auto entry = rewrites.extract(vessel);
    const VesselRewrite rewrite = entry ? std::move(entry.mapped()) : VesselRewrite();
    SUBSPACE_RETURN_IF_ERROR(archive_vessel(context, vessel, rewrite, &vessel_changes,
                                            select_skip_pointers(skip_pointers, vessel_changes)));
  }
  for (const auto& [vessel, rewrite] : rewrites) {
    SUBSPACE_RETURN_IF_ERROR(archive_vessel(context, vessel, rewrite, nullptr));
  }
  for (const IndexEntry& entry : changes.closed_tubes) write_closed_tube(context, entry);
  write_tube_journal(context, changes.tube_journal, changes.closed_tubes);
  summary.tube_position = changes.tube_journal.new_position;
  SUBSPACE_RETURN_IF_ERROR(write_definitions(context, changes.definitions));
  SUBSPACE_RETURN_IF_ERROR(write_dictionary(context, changes.dictionary));
  summary.uncompacted_bytes += context.erased_bytes;
  batch.put(Table::kHeads, make_shard_prefix(changes.shard), encode_summary(summary));

  result.cache = changes.cache->merge_changes(std::move(context.cache_changes), summary.log_time,
                                              summary.detail_cutoff);
  result.counters = context.counters;
  result.erased_bytes = context.erased_bytes;
  result.has_cleanup_backlog = !context.has_cleanup_budget() || context.has_deferred_cleanup;
  return result;
}

StatusOr<LoadedShard> load_archive(const SolarSystem& system, const HistoryOptions& options,
                                   ShardId shard, const KeyValueReader& store, HeadTable& heads) {
  LoadedShard loaded;
  const ShardSummary& summary = loaded.summary;
  std::vector<IndexEntry> entries;
  std::vector<RecordCache::Entry> cache_entries;
  size_t migrated_count = 0;
  const std::string prefix = make_shard_prefix(shard);
  const std::unique_ptr<Cursor> cursor = store.create_cursor(Table::kHeads);
  for (cursor->seek_at_or_after(prefix); is_at_prefix(*cursor, prefix); cursor->move_next()) {
    if (cursor->get_key() == prefix) {
      SUBSPACE_ASSIGN_OR_RETURN(loaded.summary,
                                decode_summary(cursor->get_value(), shard, options));
      heads.restore_max_removed_serial(loaded.summary.max_removed_serial);
      continue;
    }
    const VesselId vessel = parse_vessel_key(cursor->get_key());
    SUBSPACE_ASSIGN_OR_RETURN(const auto record, decode_vessel_record(cursor->get_value(), vessel));
    heads.insert_record(vessel, record);
    RecordCache::Entry entry{.vessel = vessel,
                             .detail_time = record.get_last_detail_time(),
                             .is_removed = record.is_removed()};
    if (record.is_removed() && entry.detail_time <= summary.detail_cutoff &&
        ++migrated_count <= kMaxMigratedTombstoneCount) {
      entry.min_expiry_time = summary.log_time + 1ms;
    }
    if (entry.is_needed(summary.log_time, summary.detail_cutoff)) {
      entry.record = std::make_shared<const std::string>(cursor->get_value());
      cache_entries.push_back(std::move(entry));
    }
    if (record.is_removed()) continue;
    SUBSPACE_ASSIGN_OR_RETURN(const Head head, unpack_head(record.packed_head, vessel));
    heads.get_dockings().record_head(*head.version);
    const auto [tubes, kind_mask] = make_current_tubes(system, *head.version, head.tubes);
    for (const Tube& tube : tubes) entries.push_back({vessel, tube, kind_mask});
  }
  SUBSPACE_RETURN_IF_ERROR(cursor->get_status());
  loaded.cache = RecordCache().merge_changes(std::move(cache_entries), summary.log_time,
                                             summary.detail_cutoff);
  loaded.tubes.current = HeadIndex::build_segment(system, entries);
  LoadedClosedTubes& closed = loaded.tubes.closed;
  closed.position = loaded.summary.tube_position;
  SUBSPACE_ASSIGN_OR_RETURN(closed.journal, read_tube_journal(store, shard));
  const size_t page_size = std::min(options.tube_page_size, kMaxFirstTubePageSize);
  SUBSPACE_ASSIGN_OR_RETURN(closed.first_page, read_closed_tubes(store, shard, {}, page_size));
  return loaded;
}

}  // namespace subspace
