#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/event_loop.h"
#include "common/task_scope.h"
#include "history/history_options.h"
#include "history/history_statistics.h"
#include "history/reads/queries.h"
#include "index/tube.h"
#include "storage/file_system.h"
#include "storage/key_value_store.h"
#include "tiering/cold_tier_dependencies.h"

namespace subspace {

class ColdTier;
class ShardHistory;
class StoreMaintenance;
class TubeIndex;
struct ListingCandidates;

// Reads the vessel history of all shard replicas of one node; ShardHistory writes it. All methods
// belong to the loop's thread.
//
// An answer includes everything appended before the call. A callback never runs before the call
// returns, nor after the History is destroyed; guard it with the caller's TaskScope. It receives
// kUnavailable if a shard is not attached or the object store fails, and the store's error if a
// read fails. Answers for times before the cleanup floor may lack versions.
class History {
 public:
  template <typename Result>
  using ResultCallback = Callback<void(StatusOr<Result>)>;

  // `store`, `index_files` and `system` must outlive the loop's background work. The History must
  // outlive every ShardHistory attached to it.
  History(EventLoop& loop, KeyValueStore& store, FileSystem& index_files, const SolarSystem& system,
          const HistoryOptions& options, ColdTierDependencies cold_tier = {});
  ~History();

  const SolarSystem& get_solar_system() const { return system_; }
  const HistoryOptions& get_options() const { return options_; }
  void apply_settings(const v1::Settings& settings) {
    options_ = make_history_options(settings, options_);
  }
  ColdTier& get_cold_tier() const { return *cold_tier_; }

  // The vessels of `shards` that may meet `scene`, once each and in id order. It omits none that
  // does, other than docked visitors, which have no position of their own.
  void find_vessels(const Tube& scene, std::vector<ShardId> shards,
                    ResultCallback<std::vector<VesselContact>> on_done,
                    QuerySize size = QuerySize::kAny);

  // Null if the vessel is unknown or removed, or its shard is not attached.
  VersionPtr find_head(VesselId vessel) const;

  // Zero if `shard` is not attached.
  UniverseTime get_cleanup_floor(ShardId shard) const;

  // Returns nothing if the answer needs read_versions().
  std::optional<VersionRange> find_versions_in_memory(const VersionQuery& query) const;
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

  // One frame of model/definition_frame.h per query, which is empty if no retained version names
  // that definition. Without `awaits_object_store` it is also empty if it would have to be fetched.
  // `on_local_read` runs before `on_done`, and before any wait for the object store.
  void read_definitions(
      std::vector<DefinitionQuery> queries, bool awaits_object_store,
      ResultCallback<std::vector<std::string>> on_done, Task on_local_read = [] {});

  HistoryStatistics get_statistics() const;

 private:
  friend class ShardHistory;

  struct VersionBatch;

  struct Attachment {
    ShardHistory* shard = nullptr;
    // The value of attach_count_ after the shard was attached.
    uint64_t number = 0;
  };

  ShardId get_shard_id(VesselId vessel) const;
  const ShardHistory* find_shard(ShardId shard) const;
  Status check_attached(const std::vector<ShardId>& shards, uint64_t attach_count) const;
  template <typename Result>
  ResultCallback<Result> require_attached(std::vector<ShardId> shards,
                                          ResultCallback<Result> on_done) const;
  template <typename Result>
  void post_result(ResultCallback<Result> on_done, std::type_identity_t<StatusOr<Result>> result);
  void read_batch(const std::vector<VersionQuery>& queries, bool awaits_object_store,
                  ResultCallback<std::vector<VersionRange>> on_done);
  void verify_listing(const ListingQuery& query, ListingCandidates candidates,
                      ResultCallback<ListingPage> on_done);

  EventLoop& loop_;
  KeyValueStore& store_;
  const SolarSystem& system_;
  // Background work takes a copy.
  HistoryOptions options_;
  // Indexed by shard id.
  std::vector<Attachment> attachments_;
  uint64_t attach_count_ = 0;
  ArchiveCounters archived_;
  ReadCounters reads_;
  std::unique_ptr<TubeIndex> tube_index_;
  std::unique_ptr<StoreMaintenance> maintenance_;
  std::unique_ptr<ColdTier> cold_tier_;
  TaskScope scope_;
};

}  // namespace subspace
