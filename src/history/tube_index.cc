#include "history/tube_index.h"

#include <algorithm>

#include "common/log.h"
#include "common/path_counter.h"
#include "common/slot.h"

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
constexpr size_t kMaxWaitingQueryCount = 65536;
constexpr Duration kMergePollInterval = 5ms;
constexpr Duration kLoadRetryDelay = 1s;

VesselRange get_vessel_range(ShardId shard, uint32_t shard_count) {
  const auto get_first_id = [&](uint64_t shard_index) {
    return ((shard_index << kSlotBits) + shard_count - 1) / shard_count << kVesselSerialBits;
  };
  // For the last shard, the end wraps around to the highest id.
  return {VesselId(get_first_id(shard.value)), VesselId(get_first_id(shard.value + 1) - 1)};
}

std::vector<VesselContact> merge_matches(const std::vector<IndexMatch>& matches,
                                         const std::vector<ShardId>& shards, uint32_t shard_count) {
  std::vector<bool> is_selected(shard_count);
  for (const ShardId shard : shards) is_selected[shard.value] = true;
  std::vector<VesselContact> contacts;
  for (const IndexMatch& match : matches) {
    if (is_selected[get_shard(get_slot(match.vessel), shard_count).value]) {
      contacts.push_back({match.vessel, match.first_contact});
    }
  }
  std::ranges::sort(contacts, {}, [](const VesselContact& contact) {
    return std::pair(contact.vessel, contact.first_contact);
  });
  contacts.erase(std::ranges::unique(contacts, {}, &VesselContact::vessel).begin(), contacts.end());
  return contacts;
}

}  // namespace

TubeIndex::TubeIndex(EventLoop& loop, const KeyValueReader& store, FileSystem& files,
                     const SolarSystem& system, const HistoryOptions& options,
                     TubeSource get_current_tubes)
    : store_(store),
      system_(system),
      options_(options),
      get_current_tubes_(std::move(get_current_tubes)),
      heads_(loop, system),
      past_(loop, system, files),
      refresh_timer_(
          loop, [this] { refresh_slice(); }, SchedulingClass::kLanding),
      resume_timer_(
          loop, [this] { resume_queries(); }, SchedulingClass::kLanding),
      load_timer_(loop, [this] { load_next_page(); }),
      past_query_timer_(loop, [this] { start_past_queries(); }),
      scope_(loop) {}

void TubeIndex::attach_shard(ShardId shard, LoadedTubes tubes) {
  heads_.replace_range(get_vessel_range(shard, options_.shard_count), std::move(tubes.current));
  add_page(shard, std::move(tubes.first_closed_page));
  load_next_page();
}

void TubeIndex::detach_shard(ShardId shard) {
  const VesselRange range = get_vessel_range(shard, options_.shard_count);
  heads_.erase_range(range);
  past_.erase_range(range);
  ++detach_count_;
  if (loading_shards_.erase(shard) != 0) resume_queries();
}

void TubeIndex::erase_before(UniverseTime floor) {
  if (floor <= floor_) return;
  floor_ = floor;
  past_.erase_before(floor);
}

void TubeIndex::mark_stale(const Version& head) {
  const bool is_new = head.sequence == 1;
  if (is_new) add_refresh_debt(1);
  // Any other event may end the vessel's tubes, which queries should not go on finding.
  const bool has_band = is_new || !head.is_event();
  OrbitBand& band = stale_vessels_.find_or_insert(head.vessel).band;
  if (has_band) {
    band.extend(make_orbit_band(system_, head.motion, head.stamp));
  } else {
    band.extend(make_unbounded_band(head.stamp));
  }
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
  for (; count > 0 && stale_vessels_.get_size() > 0; --count) {
    if (++refresh_index_ >= stale_vessels_.get_size()) refresh_index_ = 0;
    refresh_vessel(stale_vessels_.get_vessel(refresh_index_));
  }
  if (!has_backlog()) refresh_debt_ = 0;
  if (stale_vessels_.get_size() > 0)
    refresh_timer_.start(refresh_debt_ > 0 ? 0ms : kRefreshInterval);
}

void TubeIndex::add_page(ShardId shard, ClosedTubePage page) {
  if (!page.entries.empty()) past_.append_entries(std::move(page.entries));
  if (!page.next_key.empty()) {
    loading_shards_[shard] = std::move(page.next_key);
  } else if (loading_shards_.erase(shard) != 0) {
    resume_queries();
  }
}

// A tube closed since the shard was attached may be read again here, which is harmless.
void TubeIndex::load_next_page() {
  if (is_reading_page_ || loading_shards_.empty()) return;
  if (past_.is_merging()) return load_timer_.start(kMergePollInterval);
  is_reading_page_ = true;
  const ShardId shard = loading_shards_.begin()->first;
  scope_.run_in_background(
      BackgroundQueue::kMaintenance,
      [&store = store_, shard, key = loading_shards_[shard], limit = options_.tube_page_size] {
        return read_closed_tubes(store, shard, key, limit);
      },
      [this, shard, detach_count = detach_count_](StatusOr<ClosedTubePage> page) {
        is_reading_page_ = false;
        if (page.ok()) {
          if (detach_count == detach_count_) add_page(shard, *std::move(page));
          return load_next_page();
        }
        SUBSPACE_COUNT_PATH("history_tube_load_failed");
        log_error("cannot read the tubes of shard {}: {}", shard, page.status().ToString());
        for (WaitingQuery& query : std::exchange(waiting_queries_, {})) {
          fail_query(std::move(query.on_done), page.status());
        }
        load_timer_.start(kLoadRetryDelay);
      });
}

void TubeIndex::resume_queries() {
  for (WaitingQuery& query : std::exchange(waiting_queries_, {})) {
    find_vessels(query.scene, std::move(query.shards), std::move(query.on_done));
  }
}

void TubeIndex::fail_query(ContactCallback on_done, Status status) {
  scope_.post(
      [on_done = std::move(on_done), status = std::move(status)]() mutable { on_done(status); });
}

void TubeIndex::find_vessels(const Tube& scene, std::vector<ShardId> shards,
                             ContactCallback on_done) {
  // Tubes cover the exact history, and a reader may be given keyframes instead.
  Tube query = scene;
  query.radius_m += options_.position_tolerance_m;
  if (std::ranges::any_of(shards, [&](ShardId shard) { return loading_shards_.contains(shard); }) ||
      !refresh_for_query(query)) {
    if (waiting_queries_.size() == kMaxWaitingQueryCount) {
      return fail_query(std::move(on_done), absl::UnavailableError("the orbit index is loading"));
    }
    waiting_queries_.push_back({scene, std::move(shards), std::move(on_done)});
    return;
  }

  past_queries_.push_back({query, std::move(shards), heads_.find_matches(query)});
  past_callbacks_.push_back(std::move(on_done));
  if (past_queries_.size() == kMaxPastQueryCount) return start_past_queries();
  if (!past_query_timer_.is_running()) past_query_timer_.start(kPastQueryDelay);
}

// The limit grows with each yield, so writes cannot starve a query.
bool TubeIndex::refresh_for_query(const Tube& query) {
  std::vector<VesselId> vessels = stale_vessels_.find_vessels(system_, query);
  add_refresh_debt(stale_vessels_.get_size() / kBandScansPerRefresh);
  const size_t limit = kDrainingRefreshSliceSize + kRefreshSliceSize * yield_count_;
  yield_count_ = vessels.size() > limit ? yield_count_ + 1 : 0;
  if (yield_count_ > 0) {
    vessels.resize(limit);
    resume_timer_.start(0ms);
  }
  for (const VesselId vessel : vessels) refresh_vessel(vessel);
  return yield_count_ == 0;
}

// The past only grows, so a later snapshot misses nothing.
void TubeIndex::start_past_queries() {
  past_query_timer_.stop();
  scope_.run_in_background(
      BackgroundQueue::kRead,
      [queries = std::exchange(past_queries_, {}), past = past_.get_snapshot(),
       shard_count = options_.shard_count]() mutable {
        std::vector<std::vector<VesselContact>> results;
        for (PastQuery& query : queries) {
          std::ranges::copy(past.find_matches(query.tube), std::back_inserter(query.matches));
          results.push_back(merge_matches(query.matches, query.shards, shard_count));
        }
        return results;
      },
      [callbacks = std::exchange(past_callbacks_, {})](
          std::vector<std::vector<VesselContact>> results) mutable {
        for (size_t index = 0; index < results.size(); ++index)
          callbacks[index](std::move(results[index]));
      });
}

}  // namespace subspace
