#pragma once

#include <atomic>
#include <memory>
#include <string>
#include <vector>

#include "history/changes/change_queue.h"
#include "history/heads/recent_history.h"
#include "history/serving_replica.h"

namespace subspace {

// What the writer of a shard may already have erased from the store. A read checks it afterwards,
// because the reader's copy of the shard is behind.
struct ShardRetention {
  std::atomic<bool> is_attached = true;
  std::atomic<UniverseTime> cleanup_floor;
};

// A HistoryReader's copy of one replica. All methods but the constructor belong to the reader's
// loop.
class ReadableShard {
 public:
  ReadableShard(HistoryReader& reader, ShardId id, RecentHistory recent,
                std::shared_ptr<const ShardRetention> retention);

  // The cluster time of the newest applied entry.
  ClusterTime get_log_time() const { return log_time_; }
  // This replica has applied its half of every two-vessel write with a lower pair time.
  ClusterTime get_resolved_time() const { return resolved_time_; }
  bool has_intent(VesselId vessel) const {
    return std::ranges::binary_search(intents_, vessel, {}, &VesselIntent::vessel);
  }
  bool has_intents() const { return !intents_.empty(); }
  // Appends the vessels whose intents are older than `max_age`, and returns the resolved time of
  // all others.
  ClusterTime list_stalled_intents(Milliseconds max_age, std::vector<VesselId>& vessels) const;
  // As Replica::pass_read_barrier(), and then waits until this copy has caught up with it.
  // `on_done` may be destroyed on the writer's loop instead.
  void pass_read_barrier(Callback<void(bool)> on_done);

 private:
  friend class HistoryReader;
  // Its changes call the methods below.
  friend class ShardHistory;

  void start_serving();
  void stop_serving();
  // The copy gets no more changes.
  void suspend();
  // Ends an entry.
  void set_progress(ClusterTime resolved_time, std::vector<VesselIntent> intents);
  void append_version(const VersionPtr& version);
  // `is_streamed` is set by one stage for the later ones.
  void prefetch_update(const HeadUpdate& update, PrefetchStage stage, bool& is_streamed) const;
  void append_update(const QueuedUpdate& queued);

  HistoryReader& reader_;
  const ShardId id_;
  RecentHistory recent_;
  const std::shared_ptr<const ShardRetention> retention_;
  // Used by the query workers.
  const std::shared_ptr<DefinitionDecompressor> definition_decompressor_;
  bool is_serving_ = false;
  bool is_suspended_ = false;
  ClusterTime log_time_;
  ClusterTime resolved_time_;
  // The log time at which `intents_` were listed. They are sorted by vessel.
  ClusterTime intents_time_;
  std::vector<VesselIntent> intents_;
  std::string previous_payload_;
};

}  // namespace subspace
