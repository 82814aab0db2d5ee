#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/task_scope.h"
#include "history/history_statistics.h"
#include "history/reads/past_version_cache.h"
#include "history/reads/queries.h"
#include "history/reads/store_state.h"
#include "history/shard_observer.h"
#include "index/tube.h"
#include "storage/key_value_store.h"
#include "tiering/cold_reader.h"

namespace subspace {

class IndexScan;
class Segment;
class TubeIndex;
struct ChangeBatch;
struct ListingCandidates;
struct ScannedMemberships;

// The callers of one loop iteration share a shard's read barrier.
struct BarrierRequest {
  ShardId shard;
  std::vector<Callback<void(bool)>> callbacks;
};

// What a reader asks of the History. Both are called on the reader's loop.
struct WriterRequests {
  Callback<void(std::vector<BarrierRequest>)> pass_read_barriers;
  // As TubeIndex::DamageCallback.
  Callback<void(uint64_t rebuild_count, const Status& cause)> rebuild_index;
};

// Reads the vessel history of some of a node's replicas, from its own copy of what they hold in
// memory. A ChangeQueue keeps that copy up to date. All methods but the constructor and get_loop()
// belong to the reader's loop.
//
// An answer includes every change that the reader has applied before the call. A callback never
// runs before the call returns, nor after the reader is destroyed; guard it with the caller's
// TaskScope. It receives kUnavailable if a shard is not attached or the object store fails, and the
// store's error if a read fails. Answers for times before the cleanup floor may lack versions.
class HistoryReader {
 public:
  template <typename Result>
  using ResultCallback = Callback<void(StatusOr<Result>)>;

  // History::add_reader() calls it.
  HistoryReader(EventLoop& loop, KeyValueStore& store, const SolarSystem& system,
                uint32_t shard_count, ColdTier& cold_tier, WriterRequests writer);
  ~HistoryReader();

  EventLoop& get_loop() const { return loop_; }
  const SolarSystem& get_solar_system() const { return system_; }
  // Set it before any shard serves. Null removes it.
  void set_observer(ShardObserver* observer) { observer_ = observer; }

  // The vessels of `shards` that may meet `scene` at the result's radius, once each and in id
  // order. It omits none that does, other than docked visitors, which have no position of their
  // own.
  void find_vessels(const Tube& scene, std::vector<ShardId> shards,
                    ResultCallback<SceneContacts> on_done, SceneLimits limits = {});

  // Null if the vessel is unknown or removed, or its shard is not attached.
  VersionPtr find_head(VesselId vessel) const;

  // At least the floor below which any finished read has lacked versions. Zero if `shard` is not
  // attached.
  UniverseTime get_cleanup_floor(ShardId shard) const;

  // Returns nothing if the answer needs read_versions().
  std::optional<VersionRange> find_versions_in_memory(const VersionQuery& query) const;
  // The same, but also from what read_local_versions() has read in the last minute. That may
  // include versions that have expired since.
  std::optional<VersionRange> find_cached_versions(const VersionQuery& query) const;
  // One range per query. Versions appended after the call are not included, not even in
  // `next_stamp`.
  void read_versions(const std::vector<VersionQuery>& queries,
                     ResultCallback<std::vector<VersionRange>> on_done);
  // The same from at most one background job. A range ends before the first version that would have
  // to wait for the object store, or is marked if that is the one in effect. The blocks are fetched
  // into the cache.
  void read_local_versions(const std::vector<VersionQuery>& queries,
                           ResultCallback<std::vector<VersionRange>> on_done);

  void list_vessels(const ListingQuery& query, std::vector<ShardId> shards,
                    ResultCallback<ListingPage> on_done);

  void find_approaches(ApproachQuery query, std::vector<ShardId> shards,
                       ResultCallback<ApproachPage> on_done);
  // Some of the hosts of `shards` that have visitors, and are not at `body` at `time`. The shards
  // of this and the next must be attached.
  std::vector<VesselId> find_hosts_elsewhere(BodyId body, UniverseTime time,
                                             const std::vector<ShardId>& shards) const;
  // As DockingIndex::append_visitors(), and sorted.
  std::vector<VesselId> find_visitors(std::vector<VesselId> hosts, UniverseTime time,
                                      ClusterTime decision_time,
                                      const std::vector<ShardId>& shards) const;

  // One frame of model/definition_frame.h per query, which is empty if no retained version names
  // that definition. Without `awaits_object_store` it is also empty if it would have to be fetched.
  // `on_local_read` runs before `on_done`, and before any wait for the object store.
  void read_definitions(
      std::vector<DefinitionQuery> queries, bool awaits_object_store,
      ResultCallback<std::vector<std::string>> on_done, Task on_local_read = [] {});

  const ReadCounters& get_read_counters() const { return reads_; }

 private:
  friend class ChangeQueue;
  friend class History;
  friend class ReadableShard;
  friend class ShardHistory;

  struct ApproachSearch;
  struct VersionBatch;

  struct Attachment {
    std::unique_ptr<ReadableShard> shard;
    // The value of attach_count_ after the shard was attached.
    uint64_t number = 0;
  };

  void apply_batch(ChangeBatch& batch);
  // Without `tubes`, the shard replaces its suspended copy.
  void attach_shard(std::unique_ptr<ReadableShard> shard, std::shared_ptr<const Segment> tubes);
  void detach_shard(ShardId shard);
  void release_shard(std::unique_ptr<ReadableShard> shard);
  void fail_queries(const Status& status);
  void request_barrier(ShardId shard, Callback<void(bool)> on_done);

  ShardId get_shard_id(VesselId vessel) const;
  const ReadableShard* find_shard(ShardId shard) const;
  Status check_attached(const std::vector<ShardId>& shards, uint64_t attach_count) const;
  template <typename Result>
  ResultCallback<Result> require_attached(std::vector<ShardId> shards,
                                          ResultCallback<Result> on_done) const;
  template <typename Result>
  void post_result(ResultCallback<Result> on_done, std::type_identity_t<StatusOr<Result>> result);
  void read_batch(BackgroundQueue queue, const std::vector<VersionQuery>& queries,
                  bool awaits_object_store, ResultCallback<std::vector<VersionRange>> on_done);
  // `checkpoint_count` is that of the run's shard before the scan.
  void keep_scanned_run(uint64_t checkpoint_count,
                        const std::shared_ptr<const ScannedMemberships>& run);
  // These three are in history_searches.cc.
  void run_scan(std::shared_ptr<IndexScan> scan, std::vector<ShardId> shards,
                Callback<void(Status)> on_done);
  void list_filtered_vessels(const ListingQuery& query, std::vector<ShardId> shards,
                             ResultCallback<ListingPage> on_done);
  void scan_approaches(std::shared_ptr<ApproachSearch> search);
  void verify_approaches(std::shared_ptr<ApproachSearch> search);
  // `candidates` are sorted and distinct.
  void verify_listing(const ListingQuery& query, const ListingCandidates& candidates,
                      Duration search_cost, ResultCallback<ListingPage> on_done);

  EventLoop& loop_;
  KeyValueStore& store_;
  const SolarSystem& system_;
  WriterRequests writer_;
  ShardObserver* observer_ = nullptr;
  // Indexed by shard id.
  std::vector<Attachment> attachments_;
  uint64_t attach_count_ = 0;
  ClusterTime detail_cutoff_ = kNoDetailTime;
  // Of this loop iteration.
  std::vector<BarrierRequest> barrier_requests_;
  ReadCounters reads_;
  std::unique_ptr<TubeIndex> tube_index_;
  PastVersionCache past_versions_{loop_};
  ColdReader cold_reader_;
  TaskScope scope_;
};

}  // namespace subspace
