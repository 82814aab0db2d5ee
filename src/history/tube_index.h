#pragma once

#include <map>
#include <string>
#include <variant>
#include <vector>

#include "common/hash_map.h"
#include "common/task_scope.h"
#include "common/timer.h"
#include "history/queries.h"
#include "history/shard_archive.h"
#include "index/head_index.h"
#include "index/orbit_band.h"
#include "index/past_index.h"

namespace subspace {

// Keeps the node's orbit index in step with the attached shards, and queries it.
class TubeIndex {
 public:
  using TubeSource = Callback<std::vector<Tube>(VesselId)>;
  using ContactCallback = Callback<void(StatusOr<std::vector<VesselContact>>)>;

  TubeIndex(EventLoop& loop, const KeyValueReader& store, FileSystem& files,
            const SolarSystem& system, const HistoryOptions& options, TubeSource get_current_tubes);

  // Further pages of closed tubes are read in the background, and queries of the shard wait.
  void attach_shard(ShardId shard, LoadedTubes tubes);
  void detach_shard(ShardId shard);

  // The vessel's current tubes are fetched before the next query that `head` may meet. Until then
  // the tubes in the index cover the versions up to the previous refresh.
  void mark_stale(const Version& head);
  void prefetch_vessels(std::span<const VesselId> vessels) const {
    stale_vessels_.prefetch_vessels(vessels);
  }
  void add_closed_tube(const IndexEntry& entry) { past_.append_entry(entry); }
  void erase_before(UniverseTime floor);

  void find_vessels(const Tube& scene, std::vector<ShardId> shards, ContactCallback on_done);
  bool is_loading(ShardId shard) const { return loading_shards_.contains(shard); }

 private:
  struct WaitingQuery {
    Tube scene;
    std::vector<ShardId> shards;
    ContactCallback on_done;
  };

  // A query of the past, with the result for the heads.
  struct PastQuery {
    Tube tube;
    std::vector<ShardId> shards;
    std::vector<IndexMatch> matches;
  };

  void refresh_vessel(VesselId vessel);
  // Returns false if it stopped early, so that other tasks can run.
  bool refresh_for_query(const Tube& query);
  void start_past_queries();
  bool has_backlog() const;
  void add_refresh_debt(size_t vessel_count);
  void refresh_slice();
  void load_next_page();
  void add_page(ShardId shard, ClosedTubePage page);
  void resume_queries();
  void fail_query(ContactCallback on_done, Status status);

  const KeyValueReader& store_;
  const SolarSystem& system_;
  const HistoryOptions& options_;
  TubeSource get_current_tubes_;
  HeadIndex heads_;
  PastIndex past_;
  UniverseTime floor_;

  // Each band covers the versions since the vessel was last refreshed.
  BandTable<std::monostate> stale_vessels_;
  size_t refresh_index_ = 0;
  // How many vessels of a backlog to refresh without delay. Queries and new vessels add to it, and
  // updates do not: their vessels would be stale again before anything reads them.
  size_t refresh_debt_ = 0;
  Timer refresh_timer_;
  // How many queries in a row have had to yield before their vessels were refreshed.
  size_t yield_count_ = 0;
  Timer resume_timer_;

  // The key of each loading shard's next page.
  std::map<ShardId, std::string> loading_shards_;
  bool is_reading_page_ = false;
  // Tells whether the page being read may belong to an earlier replica.
  uint64_t detach_count_ = 0;
  std::vector<WaitingQuery> waiting_queries_;
  Timer load_timer_;

  // Parallel. Queries that arrive together share one wake-up of the read thread.
  std::vector<PastQuery> past_queries_;
  std::vector<ContactCallback> past_callbacks_;
  Timer past_query_timer_;
  TaskScope scope_;
};

}  // namespace subspace
