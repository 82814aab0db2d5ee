#include "history/tubes/tube_index.h"

#include <algorithm>

#include "common/slot.h"
#include "history/tubes/closed_tube_index.h"
#include "index/query.h"

namespace subspace {
namespace {

// A query scans the bands of all stale vessels, and refreshes those that it may meet. The others
// are refreshed in slices: slowly, or without delay while there is both a backlog and a refresh
// debt.
constexpr size_t kRefreshSliceSize = 64;
constexpr size_t kDrainingRefreshSliceSize = 256;
constexpr size_t kMaxIdleStaleCount = 16384;
// A refresh, with its share of later merges, costs about as much as scanning this many bands.
constexpr size_t kBandScansPerRefresh = 2048;
constexpr Duration kRefreshInterval = 100ms;

constexpr Duration kPastQueryDelay = 500us;
constexpr size_t kMaxPastQueryCount = 6;
constexpr size_t kMaxSmallQueryCandidateCount = 1024;
constexpr size_t kContactTestsPerSlice = 128;
constexpr size_t kMaxWaitingQueryCount = 65536;

// A predicate for the vessels of `shards`.
auto make_shard_filter(const std::vector<ShardId>& shards, uint32_t shard_count) {
  std::vector<bool> is_selected(shard_count);
  for (const ShardId shard : shards) is_selected[shard.value] = true;
  return [is_selected = std::move(is_selected), shard_count](VesselId vessel) {
    return is_selected[get_shard(get_slot(vessel), shard_count).value];
  };
}

std::vector<VesselContact> merge_matches(const std::vector<IndexMatch>& matches,
                                         const std::vector<ShardId>& shards, uint32_t shard_count) {
  const auto is_selected = make_shard_filter(shards, shard_count);
  std::vector<VesselContact> contacts;
  for (const IndexMatch& match : matches) {
    if (is_selected(match.vessel)) contacts.push_back({match.vessel, match.first_contact});
  }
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
      large_query_timer_(
          loop, [this] { test_entry_slice(); }, SchedulingClass::kFarUpdate),
      past_query_timer_(loop, [this] { start_past_queries(); }),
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
  extend_stale_band(head.vessel, has_band ? make_orbit_band(system_, head.motion, head.stamp)
                                          : make_unbounded_band(head.stamp));
}

void TubeIndex::mark_stale(VesselId vessel) {
  extend_stale_band(vessel, make_unbounded_band(kStartOfTime));
}

void TubeIndex::extend_stale_band(VesselId vessel, const OrbitBand& band) {
  stale_vessels_.extend_band(vessel, band);
  if (!refresh_timer_.is_running()) refresh_timer_.start(kRefreshInterval);
}

void TubeIndex::refresh_vessel(VesselId vessel) {
  heads_.replace_vessel(vessel, get_current_tubes_(vessel));
  stale_vessels_.erase_vessel(vessel);
}

bool TubeIndex::has_backlog() const { return stale_vessels_.get_size() > kMaxIdleStaleCount; }

void TubeIndex::add_refresh_debt(size_t vessel_count) {
  if (!has_backlog()) return;
  if (refresh_debt_ == 0) refresh_timer_.start(0ms);
  refresh_debt_ = std::min(refresh_debt_ + vessel_count, stale_vessels_.get_size());
}

void TubeIndex::refresh_slice() {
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
                             ContactCallback on_done, QuerySize size) {
  start_query({scene, std::move(shards), std::move(on_done), size});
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
  const auto refuse = [&] {
    fail_query(std::move(request.on_done),
               absl::OutOfRangeError("the query exceeds QuerySize::kSmall"));
  };
  if (damaged_rebuild_count_ == past_.rebuild_count ||
      std::ranges::find_first_of(request.shards, past_.loading_shards) != request.shards.end())
    return postpone();

  const Tube tube = make_query_tube(request.scene);
  const bool must_be_small = request.size == QuerySize::kSmall;
  std::vector<VesselId> stale_vessels = stale_vessels_.find_vessels(tube);
  const auto is_selected = make_shard_filter(request.shards, shard_count_);
  std::erase_if(stale_vessels, [&](VesselId vessel) { return !is_selected(vessel); });
  if (must_be_small && stale_vessels.size() > kMaxSmallQueryCandidateCount) return refuse();
  if (!refresh_for_query(std::move(stale_vessels))) return postpone();

  IndexQuery query(system_, tube, kMaxSmallQueryCandidateCount);
  heads_.run_query(query, is_selected);
  std::vector<IndexEntry> untested_entries = query.take_untested_entries();
  // Replaced entries count as candidates too, so few may be left.
  if (untested_entries.size() <= kMaxSmallQueryCandidateCount / 2) {
    for (const IndexEntry& entry : std::exchange(untested_entries, {})) query.test_entry(entry);
  } else if (must_be_small) {
    return refuse();
  }
  HeadResult heads{std::move(request), past_.rebuild_count, query.take_matches(),
                   std::move(untested_entries)};
  if (heads.untested_entries.empty()) return add_past_query(std::move(heads));
  large_queries_.push_back(std::move(heads));
  if (!large_query_timer_.is_running()) large_query_timer_.start(0ms);
}

void TubeIndex::test_entry_slice() {
  HeadResult& heads = large_queries_.front();
  const Tube tube = make_query_tube(heads.request.scene);
  IndexQuery query(system_, tube);
  for (size_t count = 0; count < kContactTestsPerSlice && !heads.untested_entries.empty();
       ++count) {
    query.test_entry(heads.untested_entries.back());
    heads.untested_entries.pop_back();
  }
  std::ranges::copy(query.take_matches(), std::back_inserter(heads.matches));
  if (heads.untested_entries.empty()) {
    add_past_query(std::move(heads));
    large_queries_.pop_front();
  }
  if (!large_queries_.empty()) large_query_timer_.start(0ms);
}

void TubeIndex::add_past_query(HeadResult heads) {
  if (past_queries_.empty() || heads.rebuild_count < past_query_rebuild_count_)
    past_query_rebuild_count_ = heads.rebuild_count;
  past_queries_.push_back(
      {make_query_tube(heads.request.scene), heads.request.shards, std::move(heads.matches)});
  past_requests_.push_back(std::move(heads.request));
  if (past_queries_.size() == kMaxPastQueryCount) return start_past_queries();
  if (!past_query_timer_.is_running()) past_query_timer_.start(kPastQueryDelay);
}

// The limit grows with each yield, so writes cannot starve a query.
bool TubeIndex::refresh_for_query(std::vector<VesselId> vessels) {
  add_refresh_debt(stale_vessels_.get_size() / kBandScansPerRefresh);
  const size_t limit = kDrainingRefreshSliceSize + kRefreshSliceSize * yield_count_;
  yield_count_ = vessels.size() > limit ? yield_count_ + 1 : 0;
  if (yield_count_ > 0) {
    vessels.resize(limit);
    resume_timer_.start(0ms);
  }
  stale_vessels_.prefetch_addresses(vessels);
  prefetch_tubes_(vessels);
  heads_.prefetch_vessels(vessels);
  for (const VesselId vessel : vessels) refresh_vessel(vessel);
  return yield_count_ == 0;
}

// Between rebuilds the past only grows, so a later snapshot misses nothing.
void TubeIndex::start_past_queries() {
  using Results = StatusOr<std::vector<std::vector<VesselContact>>>;
  past_query_timer_.stop();
  scope_.run_in_background(
      BackgroundQueue::kRead,
      [queries = std::exchange(past_queries_, {}), past = past_.snapshot,
       shard_count = shard_count_]() mutable -> Results {
        std::vector<std::vector<VesselContact>> results;
        for (PastQuery& query : queries) {
          SUBSPACE_ASSIGN_OR_RETURN(const auto matches, past.find_matches(query.tube));
          std::ranges::copy(matches, std::back_inserter(query.matches));
          results.push_back(merge_matches(query.matches, query.shards, shard_count));
        }
        return results;
      },
      [this, requests = std::exchange(past_requests_, {}),
       rebuild_count = past_query_rebuild_count_](Results results) mutable {
        const bool is_current = rebuild_count == past_.rebuild_count;
        if (!results.ok() && is_current) {
          damaged_rebuild_count_ = rebuild_count;
          on_damage_(rebuild_count, results.status());
        }
        const bool is_valid = is_current && results.ok();
        for (size_t index = 0; index < requests.size(); ++index) {
          if (is_valid) {
            requests[index].on_done(std::move((*results)[index]));
          } else {
            start_query(std::move(requests[index]));
          }
        }
      });
}

}  // namespace subspace
