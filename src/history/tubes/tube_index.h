#pragma once

#include <deque>
#include <vector>

#include "common/hash_map.h"
#include "common/task_scope.h"
#include "common/timer.h"
#include "history/reads/queries.h"
#include "history/reads/store_state.h"
#include "history/tubes/index_scan.h"
#include "history/tubes/tube_fitting.h"
#include "index/band_table.h"
#include "index/head_index.h"
#include "index/query.h"

namespace subspace {

// Keeps the current tubes of one reader's shards indexed, and queries them together with the node's
// closed tubes.
class TubeIndex {
 public:
  using TubeSource = Callback<CurrentTubes(VesselId)>;
  // A hint that the TubeSource is about to be called for a vessel.
  using TubePrefetcher = Callback<void(VesselId, PrefetchStage)>;
  using ContactCallback = Callback<void(StatusOr<SceneContacts>)>;

  // Asks for a rebuild of the closed tubes, unless PastState::rebuild_count has changed.
  using DamageCallback = Callback<void(uint64_t rebuild_count, const Status& cause)>;

  TubeIndex(EventLoop& loop, const SolarSystem& system, uint32_t shard_count,
            TubeSource get_current_tubes, TubePrefetcher prefetch_tubes, DamageCallback on_damage);

  void attach_shard(ShardId shard, std::shared_ptr<const Segment> tubes);
  void detach_shard(ShardId shard);
  // `state` has every tube that has been closed so far. Queries of its loading shards wait.
  void set_store_state(const StoreState& state);
  void fail_waiting_queries(const Status& status);

  // The vessel's current tubes are fetched before the next query that `head` may meet. Until then
  // the tubes in the index cover the versions up to the previous refresh.
  void mark_stale(const Version& head);
  // The same for an update. `band` is the result of make_orbit_band() for `motion`.
  void mark_stale(VesselId vessel, const Motion& motion, const OrbitBand& band) {
    if (!stale_vessels_.covers_band(vessel, band)) mark_stale(vessel, pad_orbit_band(band, motion));
  }
  // The same after unknown writes.
  void mark_stale(VesselId vessel);
  const BandTable& get_stale_vessels() const { return stale_vessels_; }

  void find_vessels(const Tube& scene, std::vector<ShardId> shards, ContactCallback on_done,
                    SceneLimits limits = {});
  // Passes the tubes of `shards` to `scan`, mostly on BackgroundQueue::kBulkRead. Unlike a query,
  // it fails with kUnavailable while the closed tubes are loading.
  void run_scan(std::shared_ptr<IndexScan> scan, std::vector<ShardId> shards,
                Callback<void(Status)> on_done);

 private:
  struct WaitingQuery {
    Tube scene;
    std::vector<ShardId> shards;
    ContactCallback on_done;
    SceneLimits limits;
    // By which the IndexQuery is wider than `scene`.
    double position_tolerance_m = 0;
  };

  // The loop has searched the flat table of the heads. A worker does the rest.
  struct StartedQuery {
    IndexQuery query;
    std::vector<ShardId> shards;
    // Empty once they have been searched.
    std::optional<HeadSegments> segments;
    bool has_searched_past = false;
  };

  struct QueryBatch {
    // Parallel.
    std::vector<WaitingQuery> requests;
    std::vector<StartedQuery> queries;
    // The lowest at which the heads were searched.
    uint64_t rebuild_count = 0;
  };

  struct PendingScan {
    std::shared_ptr<IndexScan> scan;
    std::vector<ShardId> shards;
    Callback<void(Status)> on_done;
    // Those that were stale at its start. Later writes are concurrent with the scan.
    std::vector<VesselId> stale_vessels;
  };

  void mark_stale(VesselId vessel, const OrbitBand& band);
  bool is_loading(const std::vector<ShardId>& shards) const;
  void refresh_for_scan(PendingScan pending);
  void finish_scan(PendingScan pending);
  void refresh_vessel(VesselId vessel);
  // Returns false if it stopped early, so that other tasks can run.
  bool refresh_for_query(std::vector<VesselId> vessels);
  Tube make_query_tube(const Tube& scene) const;
  void start_query(WaitingQuery request);
  void start_large_query(WaitingQuery request, StartedQuery query, uint64_t rebuild_count);
  void finish_queries(BackgroundQueue queue, QueryBatch batch);
  void finish_small_queries();
  bool has_backlog() const;
  void add_refresh_debt(size_t vessel_count);
  void refresh_slice();
  void resume_queries();
  void fail_query(ContactCallback on_done, Status status);

  EventLoop& loop_;
  const SolarSystem& system_;
  const uint32_t shard_count_;
  TubeSource get_current_tubes_;
  TubePrefetcher prefetch_tubes_;
  DamageCallback on_damage_;
  HeadIndex heads_;
  PastState past_;
  // Queries wait while `past_` has this rebuild_count.
  std::optional<uint64_t> damaged_rebuild_count_;
  double position_tolerance_m_ = 0;

  // Each band covers the versions since the vessel was last refreshed.
  BandTable stale_vessels_;
  // Stale since an event. Every query scans their unbounded bands, so they are refreshed first.
  std::deque<VesselId> unbounded_vessels_;
  // How many vessels of a backlog to refresh without delay. Queries and new vessels add to it, and
  // updates do not: their vessels would be stale again before anything reads them.
  size_t refresh_debt_ = 0;
  Timer refresh_timer_;
  // How many queries in a row have had to yield before their vessels were refreshed.
  size_t yield_count_ = 0;
  Timer resume_timer_;

  std::vector<WaitingQuery> waiting_queries_;
  // Small queries that arrive together share one wake-up of a worker.
  QueryBatch small_queries_;
  Timer small_query_timer_;
  TaskScope scope_;
};

}  // namespace subspace
