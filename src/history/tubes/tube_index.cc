#include "history/tubes/tube_index.h"

#include <algorithm>
#include <variant>

#include "common/slot.h"
#include "history/tubes/closed_tube_index.h"

namespace subspace {
namespace {

// A query scans the bands of all stale vessels, and refreshes those that it may meet. The others
// are refreshed in slices: slowly, or without delay while there is both a backlog and a refresh
// debt.
constexpr size_t kRefreshSliceSize = 64;
constexpr size_t kDrainingRefreshSliceSize = 256;
constexpr size_t kMaxIdleStaleCount = 16384;
// A query owes one refresh for this many stale vessels. It scans only a few of their shells, and
// most of them would be stale again within a second.
constexpr size_t kStaleVesselsPerRefresh = 16384;
constexpr Duration kRefreshInterval = 100ms;
constexpr PrefetchStage kRefreshStageCount = 4;

constexpr Duration kBatchDelay = 500us;
constexpr size_t kMaxBatchSize = 6;
constexpr size_t kMaxSmallQueryCandidateCount = 1024;
// Where more vessels than the limit share one position.
constexpr double kMinSceneRadiusM = 1;
constexpr size_t kMaxWaitingQueryCount = 65536;

bool is_large(const IndexQuery& query) {
  return query.get_candidate_count() > kMaxSmallQueryCandidateCount;
}

Status make_size_error() { return absl::OutOfRangeError("the query exceeds QuerySize::kSmall"); }

// A predicate for the vessels of `shards`.
auto make_shard_filter(const std::vector<ShardId>& shards, uint32_t shard_count) {
  std::vector<bool> is_selected(shard_count);
  for (const ShardId shard : shards) is_selected[shard.value] = true;
  return [is_selected = std::move(is_selected), shard_count](VesselId vessel) {
    return is_selected[get_shard(get_slot(vessel), shard_count).value];
  };
}

std::vector<VesselContact> merge_matches(const std::vector<IndexMatch>& matches) {
  std::vector<VesselContact> contacts;
  contacts.reserve(matches.size());
  for (const IndexMatch& match : matches) contacts.push_back({match.vessel, match.first_contact});
  std::ranges::sort(contacts, {}, [](const VesselContact& contact) {
    return std::pair(contact.vessel, contact.first_contact);
  });
  contacts.erase(std::ranges::unique(contacts, {}, &VesselContact::vessel).begin(), contacts.end());
  return contacts;
}

}  // namespace

TubeIndex::TubeIndex(EventLoop& loop, const SolarSystem& system, uint32_t shard_count,
                     TubeSource get_current_tubes, TubePrefetcher prefetch_tubes,
                     DamageCallback on_damage)
    : loop_(loop),
      system_(system),
      shard_count_(shard_count),
      get_current_tubes_(std::move(get_current_tubes)),
      prefetch_tubes_(std::move(prefetch_tubes)),
      on_damage_(std::move(on_damage)),
      heads_(loop, system),
      stale_vessels_(system),
      refresh_timer_(
          loop, [this] { refresh_slice(); }, SchedulingClass::kLanding),
      resume_timer_(
          loop, [this] { resume_queries(); }, SchedulingClass::kLanding),
      small_query_timer_(loop, [this] { finish_small_queries(); }),
      scope_(loop) {}

void TubeIndex::attach_shard(ShardId shard, std::shared_ptr<const Segment> tubes) {
  heads_.replace_range(get_vessel_range(shard, shard_count_), std::move(tubes));
}

void TubeIndex::detach_shard(ShardId shard) {
  heads_.erase_range(get_vessel_range(shard, shard_count_));
  if (!waiting_queries_.empty()) resume_timer_.start(0ms);
}

void TubeIndex::set_store_state(const StoreState& state) {
  position_tolerance_m_ = state.position_tolerance_m;
  PastState old_past = std::exchange(past_, state.past);
  if (old_past.loading_shards != past_.loading_shards ||
      old_past.rebuild_count != past_.rebuild_count)
    resume_timer_.start(0ms);
  if (old_past.snapshot.shares_segments_with(past_.snapshot)) return;
  loop_.run_in_background(
      BackgroundQueue::kMaintenance, [garbage = std::move(old_past)]() mutable { garbage = {}; },
      nullptr);
}

void TubeIndex::mark_stale(const Version& head) {
  const bool is_new = head.sequence == 1;
  if (is_new) add_refresh_debt(1);
  // Any other event may end the vessel's tubes, which queries should not go on finding.
  const bool has_band = (is_new && !head.has_legs()) || !head.is_event();
  // The limit bounds repeated entries. A vessel that is left out is refreshed in its turn.
  if (!has_band && unbounded_vessels_.size() <= stale_vessels_.get_size())
    unbounded_vessels_.push_back(head.vessel);
  mark_stale(head.vessel, has_band ? make_orbit_band(system_, head.motion, head.stamp)
                                   : make_unbounded_band(head.stamp));
}

void TubeIndex::mark_stale(VesselId vessel) {
  mark_stale(vessel, make_unbounded_band(kStartOfTime));
}

void TubeIndex::mark_stale(VesselId vessel, const OrbitBand& band) {
  stale_vessels_.extend_band(vessel, band);
  if (!refresh_timer_.is_running()) refresh_timer_.start(kRefreshInterval);
}

void TubeIndex::refresh_vessel(VesselId vessel) {
  const auto [tubes, kind_mask] = get_current_tubes_(vessel);
  heads_.replace_vessel(vessel, tubes, kind_mask);
  stale_vessels_.erase_vessel(vessel);
}

bool TubeIndex::has_backlog() const { return stale_vessels_.get_size() > kMaxIdleStaleCount; }

void TubeIndex::add_refresh_debt(size_t vessel_count) {
  if (!has_backlog()) return;
  if (refresh_debt_ == 0) refresh_timer_.start(0ms);
  refresh_debt_ = std::min(refresh_debt_ + vessel_count, stale_vessels_.get_size());
}

void TubeIndex::refresh_slice() {
  for (size_t count = 0; count < kDrainingRefreshSliceSize && !unbounded_vessels_.empty();
       unbounded_vessels_.pop_front(), ++count) {
    if (stale_vessels_.contains(unbounded_vessels_.front()))
      refresh_vessel(unbounded_vessels_.front());
  }
  if (!unbounded_vessels_.empty()) return refresh_timer_.start(0ms);
  size_t count = std::min(refresh_debt_, kDrainingRefreshSliceSize);
  refresh_debt_ -= count;
  if (count == 0) count = kRefreshSliceSize;
  for (; count > 0 && stale_vessels_.get_size() > 0; --count)
    refresh_vessel(stale_vessels_.choose_next_vessel());
  if (!has_backlog()) refresh_debt_ = 0;
  if (stale_vessels_.get_size() > 0)
    refresh_timer_.start(refresh_debt_ > 0 ? 0ms : kRefreshInterval);
}

void TubeIndex::fail_waiting_queries(const Status& status) {
  for (WaitingQuery& query : std::exchange(waiting_queries_, {})) {
    fail_query(std::move(query.on_done), status);
  }
}

void TubeIndex::resume_queries() {
  for (WaitingQuery& query : std::exchange(waiting_queries_, {})) {
    start_query(std::move(query));
  }
}

void TubeIndex::fail_query(ContactCallback on_done, Status status) {
  scope_.post(
      [on_done = std::move(on_done), status = std::move(status)]() mutable { on_done(status); });
}

void TubeIndex::find_vessels(const Tube& scene, std::vector<ShardId> shards,
                             ContactCallback on_done, SceneLimits limits) {
  start_query({scene, std::move(shards), std::move(on_done), limits});
}

bool TubeIndex::is_loading(const std::vector<ShardId>& shards) const {
  return damaged_rebuild_count_ == past_.rebuild_count ||
         std::ranges::find_first_of(shards, past_.loading_shards) != shards.end();
}

void TubeIndex::run_scan(std::shared_ptr<IndexScan> scan, std::vector<ShardId> shards,
                         Callback<void(Status)> on_done) {
  std::vector<VesselId> vessels;
  const auto is_selected = make_shard_filter(shards, shard_count_);
  for (const Tube& tube : scan->body_tubes)
    std::ranges::copy_if(stale_vessels_.find_vessels(tube), std::back_inserter(vessels),
                         is_selected);
  scan->cost += kOrbitTestCost * std::ssize(vessels);
  refresh_for_scan({std::move(scan), std::move(shards), std::move(on_done), std::move(vessels)});
}

void TubeIndex::refresh_for_scan(PendingScan pending) {
  auto run_slice = [this, pending = std::move(pending)]() mutable {
    std::vector<VesselId>& vessels = pending.stale_vessels;
    if (vessels.empty()) return finish_scan(std::move(pending));
    for (size_t count = 0; count < kDrainingRefreshSliceSize && !vessels.empty(); ++count) {
      if (stale_vessels_.contains(vessels.back())) refresh_vessel(vessels.back());
      vessels.pop_back();
    }
    refresh_for_scan(std::move(pending));
  };
  loop_.start_class_timer(SchedulingClass::kRead, 0ms, scope_.guard(std::move(run_slice)));
}

void TubeIndex::finish_scan(PendingScan pending) {
  if (is_loading(pending.shards))
    return pending.on_done(absl::UnavailableError("the orbit index is loading"));
  auto is_selected = make_shard_filter(pending.shards, shard_count_);
  HeadSegments segments = heads_.start_search(*pending.scan, is_selected);
  scope_.run_in_background(
      BackgroundQueue::kBulkRead,
      [scan = std::move(pending.scan), segments = std::move(segments), past = past_.snapshot,
       is_selected = std::move(is_selected)] {
        segments.finish_search(*scan, is_selected);
        return past.run_query(*scan, is_selected);
      },
      [this, rebuild_count = past_.rebuild_count,
       on_done = std::move(pending.on_done)](const Status& status) mutable {
        if (status.ok()) return on_done(status);
        if (rebuild_count == past_.rebuild_count) {
          damaged_rebuild_count_ = rebuild_count;
          on_damage_(rebuild_count, status);
        }
        on_done(absl::UnavailableError("the orbit index is being rebuilt"));
      });
}

// Tubes cover the exact history, and a reader may be given keyframes instead.
Tube TubeIndex::make_query_tube(const Tube& scene) const {
  return {scene.reference, scene.radius_m + position_tolerance_m_, scene.interval};
}

void TubeIndex::start_query(WaitingQuery request) {
  const auto postpone = [&] {
    if (waiting_queries_.size() == kMaxWaitingQueryCount)
      return fail_query(std::move(request.on_done),
                        absl::UnavailableError("the orbit index is loading"));
    waiting_queries_.push_back(std::move(request));
  };
  if (is_loading(request.shards)) return postpone();

  const Tube tube = make_query_tube(request.scene);
  const bool must_be_small = request.limits.size == QuerySize::kSmall;
  IndexQuery query(system_, tube,
                   {request.limits.vessel_count, position_tolerance_m_ + kMinSceneRadiusM});
  std::vector<VesselId> stale_vessels =
      stale_vessels_.find_vessels(tube.reference.body, query.get_probes());
  const auto is_selected = make_shard_filter(request.shards, shard_count_);
  std::erase_if(stale_vessels, [&](VesselId vessel) { return !is_selected(vessel); });
  if (must_be_small && stale_vessels.size() > kMaxSmallQueryCandidateCount)
    return fail_query(std::move(request.on_done), make_size_error());
  if (!refresh_for_query(std::move(stale_vessels))) return postpone();

  HeadSegments segments = heads_.start_search(query, is_selected);
  request.position_tolerance_m = position_tolerance_m_;
  StartedQuery started{std::move(query), request.shards, std::move(segments)};
  if (is_large(started.query))
    return start_large_query(std::move(request), std::move(started), past_.rebuild_count);

  if (small_queries_.queries.empty()) small_queries_.rebuild_count = past_.rebuild_count;
  small_queries_.requests.push_back(std::move(request));
  small_queries_.queries.push_back(std::move(started));
  if (small_queries_.queries.size() == kMaxBatchSize) return finish_small_queries();
  if (!small_query_timer_.is_running()) small_query_timer_.start(kBatchDelay);
}

void TubeIndex::start_large_query(WaitingQuery request, StartedQuery query,
                                  uint64_t rebuild_count) {
  if (request.limits.size == QuerySize::kSmall)
    return fail_query(std::move(request.on_done), make_size_error());
  QueryBatch batch{.rebuild_count = rebuild_count};
  batch.requests.push_back(std::move(request));
  batch.queries.push_back(std::move(query));
  finish_queries(BackgroundQueue::kBulkRead, std::move(batch));
}

// The limit grows with each yield, so writes cannot starve a query.
bool TubeIndex::refresh_for_query(std::vector<VesselId> vessels) {
  add_refresh_debt(stale_vessels_.get_size() / kStaleVesselsPerRefresh);
  const size_t limit = kDrainingRefreshSliceSize + kRefreshSliceSize * yield_count_;
  yield_count_ = vessels.size() > limit ? yield_count_ + 1 : 0;
  if (yield_count_ > 0) {
    vessels.resize(limit);
    resume_timer_.start(0ms);
  }
  const auto prefetch = [&](size_t index, PrefetchStage stage) {
    stale_vessels_.prefetch_band(vessels[index], stage);
    prefetch_tubes_(vessels[index], stage);
    if (stage == 0) heads_.prefetch_vessel(vessels[index]);
  };
  run_prefetch_pipeline<kRefreshStageCount>(vessels.size(), prefetch,
                                            [&](size_t index) { refresh_vessel(vessels[index]); });
  return yield_count_ == 0;
}

void TubeIndex::finish_small_queries() {
  small_query_timer_.stop();
  finish_queries(BackgroundQueue::kRead, std::exchange(small_queries_, {}));
}

// Between rebuilds the past only grows, so a later snapshot misses nothing.
void TubeIndex::finish_queries(BackgroundQueue queue, QueryBatch batch) {
  // A query that proves large returns from the queue of the small ones.
  using Result = std::variant<SceneContacts, StartedQuery>;
  using Results = StatusOr<std::vector<Result>>;
  scope_.run_in_background(
      queue,
      [queue, queries = std::move(batch.queries), past = past_.snapshot,
       shard_count = shard_count_]() mutable -> Results {
        std::vector<Result> results;
        for (StartedQuery& started : queries) {
          IndexQuery& query = started.query;
          const auto is_selected = make_shard_filter(started.shards, shard_count);
          const auto search_past = [&] {
            return std::exchange(started.has_searched_past, true)
                       ? absl::OkStatus()
                       : past.run_query(query, is_selected);
          };
          // A landed search ends at the nearest vessels. If those have later writes, only the past
          // can end it before it has visited all their replaced heads.
          if (query.is_landed()) SUBSPACE_RETURN_IF_ERROR(search_past());
          if (const auto segments = std::exchange(started.segments, std::nullopt))
            segments->finish_search(query, is_selected);
          if (queue == BackgroundQueue::kRead && is_large(query)) {
            results.emplace_back(std::move(started));
            continue;
          }
          SUBSPACE_RETURN_IF_ERROR(search_past());
          results.emplace_back(
              SceneContacts{query.get_radius(), merge_matches(query.find_matches())});
        }
        return results;
      },
      [this, requests = std::move(batch.requests),
       rebuild_count = batch.rebuild_count](Results results) mutable {
        const bool is_current = rebuild_count == past_.rebuild_count;
        if (!results.ok() && is_current) {
          damaged_rebuild_count_ = rebuild_count;
          on_damage_(rebuild_count, results.status());
        }
        const bool is_valid = is_current && results.ok();
        for (size_t index = 0; index < requests.size(); ++index) {
          if (!is_valid) {
            start_query(std::move(requests[index]));
          } else if (auto* query = std::get_if<StartedQuery>(&(*results)[index])) {
            start_large_query(std::move(requests[index]), std::move(*query), rebuild_count);
          } else {
            auto& result = std::get<SceneContacts>((*results)[index]);
            const WaitingQuery& request = requests[index];
            // Without rounding, since a lower radius marks the scene as crowded.
            const bool has_shrunk =
                result.radius_m < request.scene.radius_m + request.position_tolerance_m;
            result.radius_m = has_shrunk ? result.radius_m - request.position_tolerance_m
                                         : request.scene.radius_m;
            requests[index].on_done(std::move(result));
          }
        }
      });
}

}  // namespace subspace
