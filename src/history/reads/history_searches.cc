// The reads of HistoryReader that search in-memory indexes.

#include <algorithm>

#include "history/reads/approach_scan.h"
#include "history/reads/filter_scan.h"
#include "history/reads/history_reader.h"
#include "history/reads/readable_shard.h"
#include "history/tubes/closed_tube_index.h"
#include "history/tubes/tube_index.h"
#include "orbit/trajectory.h"

namespace subspace {
namespace {

constexpr size_t kMinApproachBatchSize = 32;
constexpr size_t kMaxApproachBatchSize = 1024;
// They are read in one task.
constexpr size_t kMaxExaminedHostCount = 4096;

void add_approaches(const ApproachScan& scan, const std::vector<VersionRange>& ranges,
                    ApproachPage& page) {
  for (const VersionRange& range : ranges) {
    if (range.versions.empty()) continue;
    const ClosestApproach approach = scan.find_approach(*range.versions.front());
    if (std::isfinite(approach.distance_m))
      page.entries.push_back({range.versions.front(), approach});
  }
  std::ranges::sort(page.entries, {}, [](const ApproachPage::Entry& entry) {
    return std::pair(entry.approach.distance_m, entry.version->vessel);
  });
  page.entries.resize(std::min(page.entries.size(), scan.get_query().limit));
}

}  // namespace

// Candidates are verified in the order of their lower bounds, until none can enter the page.
struct HistoryReader::ApproachSearch {
  bool is_complete() const {
    return verified_count == candidates.size() ||
           (page.entries.size() == scan->get_query().limit &&
            page.entries.back().approach.distance_m < candidates[verified_count].min_distance_m);
  }

  std::shared_ptr<ApproachScan> scan;
  std::vector<ShardId> shards;
  ResultCallback<ApproachPage> on_done;
  std::vector<ApproachScan::Candidate> candidates;
  size_t verified_count = 0;
  ApproachPage page;
};

void HistoryReader::run_scan(std::shared_ptr<IndexScan> scan, std::vector<ShardId> shards,
                             Callback<void(Status)> on_done) {
  auto on_scanned = [this, shards, attach_count = attach_count_,
                     on_done = std::move(on_done)](const Status& status) mutable {
    on_done(status.ok() ? check_attached(shards, attach_count) : status);
  };
  tube_index_->run_scan(std::move(scan), std::move(shards), std::move(on_scanned));
}

void HistoryReader::list_filtered_vessels(const ListingQuery& query, std::vector<ShardId> shards,
                                          ResultCallback<ListingPage> on_done) {
  std::vector<VesselRange> ranges;
  ranges.reserve(shards.size());
  for (const ShardId shard : shards) ranges.push_back(get_vessel_range(shard, attachments_.size()));
  const auto scan = std::make_shared<FilterScan>(system_, query, std::move(ranges));
  run_scan(scan, std::move(shards),
           [this, query, scan, on_done = std::move(on_done)](const Status& status) mutable {
             if (!status.ok()) return on_done(status);
             ListingCandidates candidates = scan->get_candidates();
             // A closed tube has no kind. That never changes, so the head tells it without the
             // store.
             if (const uint8_t mask = query.conditions.get_kind_mask();
                 mask != kAllKindsMask && candidates.vessels.size() > query.limit) {
               scan->cost += kOrbitTestCost * std::ssize(candidates.vessels);
               std::erase_if(candidates.vessels, [&](VesselId vessel) {
                 const VersionPtr head = find_head(vessel);
                 return head != nullptr &&
                        (make_kind_mask(head->attributes->get_kind()) & mask) == 0;
               });
             }
             verify_listing(query, candidates, scan->cost, std::move(on_done));
           });
}

void HistoryReader::find_approaches(ApproachQuery query, std::vector<ShardId> shards,
                                    ResultCallback<ApproachPage> on_done) {
  scan_approaches(std::make_shared<ApproachSearch>(
      std::make_shared<ApproachScan>(system_, std::move(query), ApproachScan::Radius::kShrinking),
      std::move(shards), std::move(on_done)));
}

void HistoryReader::scan_approaches(std::shared_ptr<ApproachSearch> search) {
  run_scan(search->scan, search->shards, [this, search](const Status& status) {
    if (!status.ok()) return search->on_done(status);
    search->page.search_cost += search->scan->cost;
    scope_.run_in_background(
        BackgroundQueue::kBulkRead, [scan = search->scan] { return scan->list_candidates(); },
        [this, search](std::vector<ApproachScan::Candidate> candidates) {
          search->candidates = std::move(candidates);
          verify_approaches(search);
        });
  });
}

void HistoryReader::verify_approaches(std::shared_ptr<ApproachSearch> search) {
  const ApproachQuery& query = search->scan->get_query();
  if (search->is_complete()) {
    if (search->scan->covers_page(search->page)) return search->on_done(std::move(search->page));
    search->scan = std::make_shared<ApproachScan>(system_, query, ApproachScan::Radius::kFixed);
    search->verified_count = 0;
    search->page.entries.clear();
    return scan_approaches(std::move(search));
  }
  const size_t batch_size = std::clamp(search->verified_count + query.limit, kMinApproachBatchSize,
                                       kMaxApproachBatchSize);
  std::vector<VersionQuery> queries;
  while (queries.size() < batch_size && !search->is_complete()) {
    queries.push_back({search->candidates[search->verified_count++].vessel,
                       {query.interval.start, query.interval.start}});
  }
  const int64_t hour_count = (query.interval.end - query.interval.start) / 1h + 1;
  search->page.search_cost +=
      (kVersionReadCost + 4 * kOrbitTestCost * hour_count) * std::ssize(queries);
  auto on_read = [this, search](StatusOr<std::vector<VersionRange>> ranges) {
    if (!ranges.ok()) return search->on_done(ranges.status());
    scope_.run_in_background(
        BackgroundQueue::kBulkRead,
        [scan = search->scan, page = std::move(search->page),
         ranges = *std::move(ranges)]() mutable {
          add_approaches(*scan, ranges, page);
          return std::move(page);
        },
        [this, search](ApproachPage page) {
          search->page = std::move(page);
          verify_approaches(search);
        });
  };
  read_batch(BackgroundQueue::kBulkRead, queries, /*awaits_object_store=*/true, std::move(on_read));
}

std::vector<VesselId> HistoryReader::find_hosts_elsewhere(
    BodyId body, UniverseTime time, const std::vector<ShardId>& shards) const {
  std::vector<VesselId> hosts;
  size_t examined_count = 0;
  for (const ShardId shard : shards) {
    const HeadTable& heads = find_shard(shard)->recent_.heads;
    for (const VesselId host : heads.get_dockings().get_hosts()) {
      if (++examined_count > kMaxExaminedHostCount) return hosts;
      const VersionPtr head = heads.borrow_head(host);
      if (head->stamp <= time &&
          locate(system_, head->get_path().get_motion(time), time).body != body)
        hosts.push_back(host);
    }
  }
  return hosts;
}

std::vector<VesselId> HistoryReader::find_visitors(std::vector<VesselId> hosts, UniverseTime time,
                                                   ClusterTime decision_time,
                                                   const std::vector<ShardId>& shards) const {
  std::vector<VesselId> visitors;
  if (hosts.empty()) return visitors;
  std::ranges::sort(hosts);
  for (const ShardId shard : shards)
    find_shard(shard)->recent_.heads.get_dockings().append_visitors(hosts, time, decision_time,
                                                                    visitors);
  std::ranges::sort(visitors);
  return visitors;
}

}  // namespace subspace
