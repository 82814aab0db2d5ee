#include "history/history.h"

#include <algorithm>

#include "common/slot.h"

#include "history/definitions.h"
#include "history/memberships.h"
#include "history/shard_history.h"
#include "history/store_maintenance.h"
#include "history/tube_index.h"
#include "history/version_reader.h"

namespace subspace {

History::History(EventLoop& loop, KeyValueStore& store, FileSystem& index_files,
                 const SolarSystem& system, const HistoryOptions& options)
    : loop_(loop),
      store_(store),
      system_(system),
      options_(options),
      attachments_(options.shard_count),
      maintenance_(std::make_unique<StoreMaintenance>(loop, store, options_)),
      scope_(loop) {
  tube_index_ = std::make_unique<TubeIndex>(
      loop, store, index_files, system, options_, [this](VesselId vessel) {
        const ShardHistory* shard = find_shard(get_shard_id(vessel));
        return shard ? shard->heads_.get_current_tubes(vessel) : std::vector<Tube>();
      });
}

History::~History() {
  for (const Attachment& attachment : attachments_) SUBSPACE_CHECK(attachment.shard == nullptr);
}

ShardId History::get_shard_id(VesselId vessel) const {
  return get_shard(get_slot(vessel), options_.shard_count);
}

const ShardHistory* History::find_shard(ShardId shard) const {
  return shard.value < attachments_.size() ? attachments_[shard.value].shard : nullptr;
}

// Fails unless every shard has been attached ever since attach_count_ was `attach_count`.
Status History::check_attached(const std::vector<ShardId>& shards, uint64_t attach_count) const {
  for (const ShardId shard : shards) {
    if (find_shard(shard) == nullptr || attachments_[shard.value].number > attach_count) {
      return absl::UnavailableError(fmt::format("shard {} is not attached to this node", shard));
    }
  }
  return absl::OkStatus();
}

// The keys of a detached shard may have been erased before a background read reached them.
template <typename Result>
History::ResultCallback<Result> History::require_attached(std::vector<ShardId> shards,
                                                          ResultCallback<Result> on_done) const {
  return [this, shards = std::move(shards), attach_count = attach_count_,
          on_done = std::move(on_done)](StatusOr<Result> result) mutable {
    if (Status status = check_attached(shards, attach_count); !status.ok()) result = status;
    on_done(std::move(result));
  };
}

template <typename Result>
void History::post_result(ResultCallback<Result> on_done,
                          std::type_identity_t<StatusOr<Result>> result) {
  scope_.post([on_done = std::move(on_done), result = std::move(result)]() mutable {
    on_done(std::move(result));
  });
}

void History::find_vessels(const Tube& scene, std::vector<ShardId> shards,
                           ResultCallback<std::vector<VesselContact>> on_done) {
  if (const Status status = check_attached(shards, attach_count_); !status.ok()) {
    return post_result(std::move(on_done), status);
  }
  on_done = require_attached(shards, std::move(on_done));
  tube_index_->find_vessels(scene, std::move(shards), std::move(on_done));
}

VersionPtr History::find_head(VesselId vessel) const {
  const ShardHistory* shard = find_shard(get_shard_id(vessel));
  return shard ? shard->find_head(vessel) : nullptr;
}

std::optional<VersionRange> History::find_versions_in_memory(const VersionQuery& query) const {
  const ShardHistory* shard = find_shard(get_shard_id(query.vessel));
  if (shard == nullptr) return std::nullopt;
  RecentVersions recent = shard->heads_.find_versions(query);
  return recent.is_complete() ? std::optional(std::move(recent.range)) : std::nullopt;
}

void History::read_versions(std::vector<VersionQuery> queries,
                            ResultCallback<std::vector<VersionRange>> on_done) {
  std::vector<ShardId> shards;
  for (const VersionQuery& query : queries) shards.push_back(get_shard_id(query.vessel));
  if (const Status status = check_attached(shards, attach_count_); !status.ok()) {
    return post_result(std::move(on_done), status);
  }
  // Memory starts at each vessel's stored head, so the store holds everything before it, whether
  // the job runs before or after the checkpoint in flight. So do the chunks that the cache lists.
  std::vector<StoredRead> reads;
  reads.reserve(queries.size());
  bool needs_store = false;
  for (size_t index = 0; index < queries.size(); ++index) {
    const ShardHistory& shard = *find_shard(shards[index]);
    reads.push_back({queries[index], shards[index], shard.heads_.find_versions(queries[index]),
                     shard.record_cache_});
    needs_store |= !reads.back().recent.is_complete();
  }

  auto complete_ranges = [&store = store_, reads = std::move(reads),
                          cutoff = maintenance_->get_detail_cutoff()]() mutable {
    VersionReader reader(store, cutoff);
    StatusOr<std::vector<VersionRange>> ranges = reader.read_ranges(std::move(reads));
    return std::pair(std::move(ranges), reader.get_counters());
  };
  if (!needs_store) return post_result(std::move(on_done), complete_ranges().first);
  scope_.run_in_background(BackgroundQueue::kRead, std::move(complete_ranges),
                           [this, on_done = require_attached(
                                      std::move(shards), std::move(on_done))](auto result) mutable {
                             reads_ += result.second;
                             on_done(std::move(result.first));
                           });
}

void History::list_vessels(const ListingQuery& query, std::vector<ShardId> shards,
                           ResultCallback<ListingPage> on_done) {
  if (query.limit == 0) {
    return post_result(std::move(on_done), absl::InvalidArgumentError("limit 0 is below 1"));
  }
  if (const Status status = check_attached(shards, attach_count_); !status.ok()) {
    return post_result(std::move(on_done), status);
  }
  std::ranges::sort(shards);
  std::erase_if(shards, [&](ShardId shard) { return shard < get_shard_id(query.after_vessel); });
  std::vector<VesselId> recent;
  for (const Membership membership : get_memberships(query)) {
    std::vector<VesselId> members;
    for (const ShardId shard : shards)
      find_shard(shard)->heads_.find_recently_listed(query, membership, members);
    std::ranges::copy(members, std::back_inserter(recent));
  }

  scope_.run_in_background(
      BackgroundQueue::kRead,
      [&store = store_, query, shards] { return find_listing_candidates(store, query, shards); },
      [this, query, recent = std::move(recent),
       on_done = require_attached(shards, std::move(on_done))](
          StatusOr<ListingCandidates> candidates) mutable {
        if (!candidates.ok()) return on_done(candidates.status());
        const VesselId last = candidates->next_after_vessel;
        std::ranges::copy_if(recent, std::back_inserter(candidates->vessels),
                             [&](VesselId vessel) { return last == VesselId() || vessel <= last; });
        verify_listing(query, *std::move(candidates), std::move(on_done));
      });
}

void History::verify_listing(const ListingQuery& query, ListingCandidates candidates,
                             ResultCallback<ListingPage> on_done) {
  std::vector<VesselId>& vessels = candidates.vessels;
  std::ranges::sort(vessels);
  vessels.erase(std::ranges::unique(vessels).begin(), vessels.end());
  if (vessels.size() > query.limit) {
    vessels.resize(query.limit);
    candidates.next_after_vessel = vessels.back();
  }
  std::vector<VersionQuery> queries;
  for (const VesselId vessel : vessels) queries.push_back({vessel, {query.time, query.time}});

  auto on_read = [this, query, next_after_vessel = candidates.next_after_vessel,
                  on_done =
                      std::move(on_done)](StatusOr<std::vector<VersionRange>> ranges) mutable {
    if (!ranges.ok()) return on_done(ranges.status());
    ListingPage page{.next_after_vessel = next_after_vessel};
    for (VersionRange& range : *ranges) {
      if (!range.versions.empty() && is_listed(system_, query, *range.versions.front())) {
        page.versions.push_back(std::move(range.versions.front()));
      }
    }
    on_done(std::move(page));
  };
  read_versions(std::move(queries), std::move(on_read));
}

void History::read_definition(VesselId vessel, std::string hash,
                              ResultCallback<std::string> on_done) {
  const ShardId shard = get_shard_id(vessel);
  if (const Status status = check_attached({shard}, attach_count_); !status.ok()) {
    return post_result(std::move(on_done), status);
  }
  if (const std::string* content = find_shard(shard)->find_recent_definition(hash)) {
    return post_result(std::move(on_done), *content);
  }
  scope_.run_in_background(
      BackgroundQueue::kRead,
      [&store = store_, shard, vessel, hash = std::move(hash)] {
        return read_stored_definition(store, shard, vessel, hash);
      },
      require_attached({shard}, std::move(on_done)));
}

HistoryStatistics History::get_statistics() const {
  HistoryStatistics statistics{
      .archived = archived_, .reads = reads_, .disk_bytes = maintenance_->get_disk_bytes()};
  for (const Attachment& attachment : attachments_) {
    if (attachment.shard == nullptr) continue;
    statistics.live_vessel_count += attachment.shard->get_live_vessel_count();
  }
  return statistics;
}

}  // namespace subspace
