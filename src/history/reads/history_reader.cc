#include "history/reads/history_reader.h"

#include <algorithm>
#include <array>
#include <bit>

#include "common/slot.h"

#include "history/definitions/definitions.h"
#include "history/reads/listing_scan.h"
#include "history/reads/readable_shard.h"
#include "history/reads/version_reader.h"
#include "history/records/memberships.h"
#include "history/tubes/tube_index.h"
#include "model/definition_frame.h"

namespace subspace {
namespace {

// Covers the heads, and an observer's list of five feeds.
constexpr PrefetchStage kUpdateStageCount = 6;

// It misses some pairs, which only costs time.
void mark_overwritten_updates(std::span<QueuedUpdate> updates) {
  constexpr int kIndexBits = 7;
  std::array<QueuedUpdate*, 1 << kIndexBits> last_updates{};
  for (QueuedUpdate& queued : updates) {
    const HeadUpdate& update = queued.update;
    const size_t index = update.vessel.value * 0x9e3779b97f4a7c15 >> (64 - kIndexBits);
    QueuedUpdate* last = std::exchange(last_updates[index], &queued);
    if (last != nullptr && last->update.vessel == update.vessel &&
        last->update.step.motion.epoch == update.step.motion.epoch) {
      last->is_overwritten = queued.overwrites = true;
    }
  }
}

}  // namespace

// A batch of queries on its way between the loop and the read queue.
struct HistoryReader::VersionBatch {
  Status complete_reads(BlockSet& blocks) {
    VersionReader reader(store, blocks, detail_cutoff);
    Status status = reader.complete_reads(reads);
    counters += reader.get_counters();
    return status;
  }

  StatusOr<std::vector<VersionRange>> take_ranges(const Status& status) {
    SUBSPACE_RETURN_IF_ERROR(status);
    std::vector<VersionRange> ranges;
    ranges.reserve(reads.size());
    for (StoredRead& read : reads) {
      ranges.push_back(std::move(read.recent.range));
      ranges.back().needs_object_store = !read.recent.is_complete();
    }
    return ranges;
  }

  KeyValueStore& store;
  ClusterTime detail_cutoff;
  std::vector<StoredRead> reads;
  ReadCounters counters;
};

HistoryReader::HistoryReader(EventLoop& loop, KeyValueStore& store, const SolarSystem& system,
                             uint32_t shard_count, ColdTier& cold_tier, WriterRequests writer)
    : loop_(loop),
      store_(store),
      system_(system),
      writer_(std::move(writer)),
      attachments_(shard_count),
      cold_reader_(loop, cold_tier),
      scope_(loop) {
  const auto find_heads = [this](VesselId vessel) {
    // A suspended copy still has the tubes against which its successor is compared.
    const ReadableShard* shard = attachments_[get_shard_id(vessel).value].shard.get();
    return shard ? &shard->recent_.heads : nullptr;
  };
  const auto get_current_tubes = [find_heads](VesselId vessel) {
    const HeadTable* heads = find_heads(vessel);
    return heads ? heads->get_current_tubes(vessel) : CurrentTubes();
  };
  const auto prefetch_tubes = [find_heads](VesselId vessel, PrefetchStage stage) {
    if (const HeadTable* heads = find_heads(vessel))
      heads->prefetch_head(vessel, stage, HeadTable::User::kReader);
  };
  tube_index_ = std::make_unique<TubeIndex>(loop, system, shard_count, get_current_tubes,
                                            prefetch_tubes, std::move(writer_.rebuild_index));
}

HistoryReader::~HistoryReader() = default;

void HistoryReader::apply_batch(ChangeBatch& batch) {
  detail_cutoff_ = batch.store_state.detail_cutoff;
  tube_index_->set_store_state(batch.store_state);
  mark_overwritten_updates(batch.updates);
  std::string_view patches = batch.patches;
  auto change = batch.changes.begin();
  const auto apply_changes = [&](size_t update_count) {
    for (; change != batch.changes.end() && change->update_count == update_count; ++change)
      change->apply();
  };
  // A copy is valid from before the change that attaches it until after its last update.
  std::array<bool, std::bit_ceil(kUpdateStageCount)> are_streamed{};
  const auto prefetch = [&](size_t index, PrefetchStage stage) {
    const QueuedUpdate& queued = batch.updates[index];
    if (queued.overwrites) return;
    queued.shard->prefetch_update(queued.update, stage, are_streamed[index % are_streamed.size()]);
  };
  run_prefetch_pipeline<kUpdateStageCount>(batch.updates.size(), prefetch, [&](size_t index) {
    apply_changes(index);
    HeadUpdate& update = batch.updates[index].update;
    update.step.patch = patches.substr(0, update.step.patch.size());
    patches.remove_prefix(update.step.patch.size());
    batch.updates[index].shard->append_update(batch.updates[index]);
  });
  apply_changes(batch.updates.size());
}

void HistoryReader::attach_shard(std::unique_ptr<ReadableShard> shard,
                                 std::shared_ptr<const Segment> tubes) {
  Attachment& attachment = attachments_[shard->id_.value];
  SUBSPACE_CHECK(attachment.shard ? attachment.shard->is_suspended_ && !tubes : tubes != nullptr);
  if (tubes) {
    tube_index_->attach_shard(shard->id_, std::move(tubes));
  } else {
    for (const VesselId vessel :
         shard->recent_.heads.list_changed_vessels(attachment.shard->recent_.heads))
      tube_index_->mark_stale(vessel);
    release_shard(std::move(attachment.shard));
  }
  attachment = {std::move(shard), ++attach_count_};
}

void HistoryReader::detach_shard(ShardId shard) {
  release_shard(std::move(attachments_[shard.value].shard));
  tube_index_->detach_shard(shard);
}

void HistoryReader::release_shard(std::unique_ptr<ReadableShard> shard) {
  loop_.run_in_background(
      BackgroundQueue::kMaintenance, [garbage = std::move(shard)]() mutable { garbage.reset(); },
      nullptr);
}

void HistoryReader::fail_queries(const Status& status) {
  tube_index_->fail_waiting_queries(status);
}

void HistoryReader::request_barrier(ShardId shard, Callback<void(bool)> on_done) {
  if (barrier_requests_.empty())
    scope_.post([this] { writer_.pass_read_barriers(std::exchange(barrier_requests_, {})); });
  auto request = std::ranges::find(barrier_requests_, shard, &BarrierRequest::shard);
  if (request == barrier_requests_.end()) request = barrier_requests_.insert(request, {shard});
  request->callbacks.push_back(std::move(on_done));
}

ShardId HistoryReader::get_shard_id(VesselId vessel) const {
  return get_shard(get_slot(vessel), attachments_.size());
}

const ReadableShard* HistoryReader::find_shard(ShardId shard) const {
  const ReadableShard* found =
      shard.value < attachments_.size() ? attachments_[shard.value].shard.get() : nullptr;
  return found != nullptr && !found->is_suspended_ ? found : nullptr;
}

// Fails unless every shard has been attached ever since attach_count_ was `attach_count`.
Status HistoryReader::check_attached(const std::vector<ShardId>& shards,
                                     uint64_t attach_count) const {
  for (const ShardId shard : shards) {
    const ReadableShard* found = find_shard(shard);
    if (found == nullptr || !found->retention_->is_attached ||
        attachments_[shard.value].number > attach_count) {
      return absl::UnavailableError(fmt::format("shard {} is not attached to this node", shard));
    }
  }
  return absl::OkStatus();
}

// The keys of a detached shard may have been erased before a background read reached them.
template <typename Result>
HistoryReader::ResultCallback<Result> HistoryReader::require_attached(
    std::vector<ShardId> shards, ResultCallback<Result> on_done) const {
  return [this, shards = std::move(shards), attach_count = attach_count_,
          on_done = std::move(on_done)](StatusOr<Result> result) mutable {
    if (Status status = check_attached(shards, attach_count); !status.ok()) result = status;
    on_done(std::move(result));
  };
}

template <typename Result>
void HistoryReader::post_result(ResultCallback<Result> on_done,
                                std::type_identity_t<StatusOr<Result>> result) {
  scope_.post([on_done = std::move(on_done), result = std::move(result)]() mutable {
    on_done(std::move(result));
  });
}

void HistoryReader::find_vessels(const Tube& scene, std::vector<ShardId> shards,
                                 ResultCallback<SceneContacts> on_done, SceneLimits limits) {
  if (const Status status = check_attached(shards, attach_count_); !status.ok()) {
    return post_result(std::move(on_done), status);
  }
  on_done = require_attached(shards, std::move(on_done));
  tube_index_->find_vessels(scene, std::move(shards), std::move(on_done), limits);
}

VersionPtr HistoryReader::find_head(VesselId vessel) const {
  const ReadableShard* shard = find_shard(get_shard_id(vessel));
  return shard ? shard->recent_.heads.find_head(vessel) : nullptr;
}

UniverseTime HistoryReader::get_cleanup_floor(ShardId shard) const {
  const ReadableShard* history = find_shard(shard);
  return history ? history->retention_->cleanup_floor.load() : UniverseTime();
}

std::optional<VersionRange> HistoryReader::find_versions_in_memory(
    const VersionQuery& query) const {
  const ReadableShard* shard = find_shard(get_shard_id(query.vessel));
  if (shard == nullptr) return std::nullopt;
  RecentVersions recent = shard->recent_.heads.find_versions(query);
  return recent.is_complete() ? std::optional(std::move(recent.range)) : std::nullopt;
}

std::optional<VersionRange> HistoryReader::find_cached_versions(const VersionQuery& query) const {
  if (find_shard(get_shard_id(query.vessel)) == nullptr) return std::nullopt;
  std::optional<VersionRange> range = past_versions_.find_range(query);
  return range ? std::move(range) : find_versions_in_memory(query);
}

void HistoryReader::read_versions(const std::vector<VersionQuery>& queries,
                                  ResultCallback<std::vector<VersionRange>> on_done) {
  read_batch(BackgroundQueue::kRead, queries, /*awaits_object_store=*/true, std::move(on_done));
}

void HistoryReader::read_local_versions(const std::vector<VersionQuery>& queries,
                                        ResultCallback<std::vector<VersionRange>> on_done) {
  auto on_read = [this, queries, on_done = std::move(on_done)](
                     StatusOr<std::vector<VersionRange>> ranges) mutable {
    for (size_t index = 0; ranges.ok() && index < queries.size(); ++index)
      past_versions_.insert_range(queries[index], (*ranges)[index]);
    on_done(std::move(ranges));
  };
  read_batch(BackgroundQueue::kRead, queries, /*awaits_object_store=*/false, std::move(on_read));
}

void HistoryReader::read_batch(BackgroundQueue queue, const std::vector<VersionQuery>& queries,
                               bool awaits_object_store,
                               ResultCallback<std::vector<VersionRange>> on_done) {
  std::vector<ShardId> shards;
  for (const VersionQuery& query : queries) shards.push_back(get_shard_id(query.vessel));
  if (const Status status = check_attached(shards, attach_count_); !status.ok()) {
    return post_result(std::move(on_done), status);
  }
  // Memory starts at each vessel's stored head, so the store holds everything before it, whether
  // the job runs before or after the checkpoint in flight. So do the chunks that the cache lists.
  const auto batch = std::make_shared<VersionBatch>(VersionBatch{store_, detail_cutoff_});
  std::vector<StoredRead>& reads = batch->reads;
  reads.reserve(queries.size());
  bool needs_store = false;
  for (size_t index = 0; index < queries.size(); ++index) {
    const ReadableShard& shard = *find_shard(shards[index]);
    reads.push_back({queries[index], shards[index],
                     shard.recent_.heads.find_versions(queries[index]), shard.recent_.record_cache,
                     !awaits_object_store});
    needs_store |= !reads.back().recent.is_complete();
  }

  if (!needs_store) return post_result(std::move(on_done), batch->take_ranges(absl::OkStatus()));

  auto finish = [this, batch, on_done = require_attached(std::move(shards), std::move(on_done))](
                    const Status& status) mutable {
    reads_ += batch->counters;
    on_done(batch->take_ranges(status));
  };
  if (awaits_object_store) {
    return cold_reader_.run_read(
        queue, [batch](BlockSet& blocks) { return batch->complete_reads(blocks); },
        std::move(finish));
  }
  const std::shared_ptr<BlockSet> blocks = cold_reader_.create_block_set();
  scope_.run_in_background(
      queue, [batch, blocks] { return batch->complete_reads(*blocks); },
      [this, blocks, finish = std::move(finish),
       start_time = loop_.get_time()](const Status& status) mutable {
        ++reads_.local_job_count;
        reads_.local_job_time += loop_.get_time() - start_time;
        if (blocks->has_missing_blocks())
          cold_reader_.fetch_missing_blocks(blocks, [](const Status& /*status*/) {});
        finish(status);
      });
}

void HistoryReader::list_vessels(const ListingQuery& query, std::vector<ShardId> shards,
                                 ResultCallback<ListingPage> on_done) {
  if (query.limit == 0) {
    return post_result(std::move(on_done), absl::InvalidArgumentError("limit 0 is below 1"));
  }
  if (const Status status = check_attached(shards, attach_count_); !status.ok()) {
    return post_result(std::move(on_done), status);
  }
  std::ranges::sort(shards);
  std::erase_if(shards, [&](ShardId shard) { return shard < get_shard_id(query.after_vessel); });
  if (std::holds_alternative<BodyId>(query.filter) && !query.conditions.is_empty())
    return list_filtered_vessels(query, std::move(shards), std::move(on_done));
  std::vector<VesselId> recent;
  for (const Membership membership : get_memberships(query)) {
    std::vector<VesselId> members;
    for (const ShardId shard : shards)
      find_shard(shard)->recent_.heads.find_recently_listed(query, membership, members);
    std::ranges::copy(members, std::back_inserter(recent));
  }

  ScannedRuns runs;
  std::vector<uint64_t> checkpoint_counts(attachments_.size());
  for (const ShardId shard : shards) {
    const RecentHistory& history = find_shard(shard)->recent_;
    std::ranges::copy(history.scanned_runs, std::back_inserter(runs));
    checkpoint_counts[shard.value] = history.finished_checkpoint_count;
  }

  scope_.run_in_background(
      BackgroundQueue::kBulkRead,
      [&store = store_, query, shards, runs = std::move(runs)] {
        return find_listing_candidates(store, query, shards, runs);
      },
      [this, query, recent = std::move(recent), checkpoint_counts = std::move(checkpoint_counts),
       attach_count = attach_count_, on_done = require_attached(shards, std::move(on_done))](
          StatusOr<ListingCandidates> candidates) mutable {
        if (!candidates.ok()) return on_done(candidates.status());
        for (auto& run : candidates->new_runs) {
          if (check_attached({run->shard}, attach_count).ok())
            keep_scanned_run(checkpoint_counts[run->shard.value], run);
        }
        const VesselId last = candidates->next_after_vessel;
        std::ranges::copy_if(recent, std::back_inserter(candidates->vessels),
                             [&](VesselId vessel) { return last == VesselId() || vessel <= last; });
        std::vector<VesselId>& vessels = candidates->vessels;
        std::ranges::sort(vessels);
        vessels.erase(std::ranges::unique(vessels).begin(), vessels.end());
        if (vessels.size() > query.limit) {
          vessels.resize(query.limit);
          candidates->next_after_vessel = vessels.back();
        }
        verify_listing(query, *candidates, {}, std::move(on_done));
      });
}

void HistoryReader::keep_scanned_run(uint64_t checkpoint_count,
                                     const std::shared_ptr<const ScannedMemberships>& run) {
  // Of all shards, 32 MiB.
  constexpr size_t kMaxEntryCount = size_t{2} << 20;
  constexpr size_t kMaxRunCountPerShard = 256;
  RecentHistory& history = attachments_[run->shard.value].shard->recent_;
  size_t entry_count = 0;
  for (const auto& kept : history.scanned_runs) {
    if (kept->membership == run->membership && kept->after_vessel <= run->after_vessel &&
        kept->last_vessel >= run->last_vessel) {
      return;
    }
    entry_count += kept->entries.size();
  }
  if (history.finished_checkpoint_count == checkpoint_count &&
      history.scanned_runs.size() < kMaxRunCountPerShard &&
      entry_count < kMaxEntryCount / attachments_.size()) {
    history.scanned_runs.push_back(run);
  }
}

void HistoryReader::verify_listing(const ListingQuery& query, const ListingCandidates& candidates,
                                   Duration search_cost, ResultCallback<ListingPage> on_done) {
  std::vector<VersionQuery> queries;
  for (const VesselId vessel : candidates.vessels)
    queries.push_back({vessel, {query.time, query.time}});

  auto on_read = [this, query, search_cost, next_after_vessel = candidates.next_after_vessel,
                  on_done =
                      std::move(on_done)](StatusOr<std::vector<VersionRange>> ranges) mutable {
    if (!ranges.ok()) return on_done(ranges.status());
    ListingPage page{.next_after_vessel = next_after_vessel};
    for (VersionRange& range : *ranges) {
      if (!range.versions.empty() && is_listed(system_, query, *range.versions.front())) {
        page.versions.push_back(std::move(range.versions.front()));
      }
    }
    const size_t omitted_count = ranges->size() - std::min(page.versions.size(), query.limit);
    page.search_cost = search_cost + kVersionReadCost * omitted_count;
    if (page.versions.size() > query.limit) {
      page.versions.resize(query.limit);
      page.next_after_vessel = page.versions.back()->vessel;
    }
    on_done(std::move(page));
  };
  read_batch(BackgroundQueue::kBulkRead, queries, /*awaits_object_store=*/true, std::move(on_read));
}

void HistoryReader::read_definitions(std::vector<DefinitionQuery> queries, bool awaits_object_store,
                                     ResultCallback<std::vector<std::string>> on_done,
                                     Task on_local_read) {
  std::vector<ShardId> shards;
  for (const DefinitionQuery& query : queries) shards.push_back(query.shard);
  if (const Status status = check_attached(shards, attach_count_); !status.ok()) {
    scope_.post(std::move(on_local_read));
    return post_result(std::move(on_done), status);
  }
  struct Source {
    DefinitionQuery query;
    std::shared_ptr<const std::string> recent_content;
    std::shared_ptr<DefinitionDecompressor> decompressor;
  };
  std::vector<Source> sources;
  for (DefinitionQuery& query : queries) {
    const ReadableShard& shard = *find_shard(query.shard);
    auto content = shard.recent_.find_definition(query.hash);
    sources.push_back({std::move(query), std::move(content), shard.definition_decompressor_});
  }
  auto read_frames = [&store = store_, sources = std::move(sources),
                      awaits_object_store](BlockSet& blocks) -> StatusOr<std::vector<std::string>> {
    const std::unique_ptr<KeyValueReader> snapshot = store.create_snapshot();
    std::vector<std::string> frames;
    for (const auto& [query, content, decompressor] : sources) {
      SUBSPACE_ASSIGN_OR_RETURN(frames.emplace_back(),
                                content ? compress_definition_frame(*content)
                                        : read_definition_frame(*snapshot, blocks, *decompressor,
                                                                query.shard, query.hash));
    }
    if (!awaits_object_store) blocks.take_missing_blocks();
    return frames;
  };
  cold_reader_.run_read(BackgroundQueue::kBulkRead, std::move(read_frames),
                        require_attached(std::move(shards), std::move(on_done)),
                        std::move(on_local_read));
}

}  // namespace subspace
