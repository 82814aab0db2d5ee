#pragma once

#include <algorithm>

#include "replication/log_budget.h"
#include "replication/outbox.h"
#include "replication/replica_host.h"
#include "replication/round_scheduler.h"

namespace subspace {

class ReplicaGroup;

// What the parts of a ReplicaHost share, and what they may ask of it.
class ReplicaHostContext : public ReplicaHostDependencies {
 public:
  using LoadCallback = Callback<void(StatusOr<std::unique_ptr<StateMachine>>)>;

  // Null if the node has no replica of `shard`.
  virtual ReplicaGroup* find_group(ShardId shard) const = 0;
  virtual std::vector<ShardId> list_groups() const = 0;
  // Has the group's output executed and its committed entries applied, after pending I/O.
  virtual void schedule_group(ShardId shard) = 0;
  // The same before the loop polls again, because acknowledgements and the next sync are waiting.
  virtual void schedule_synced_group(ShardId shard) = 0;
  // The next round calls ReplicaGroup::propose_entry() and sends the outbox.
  virtual void request_round(RoundCause cause) = 0;
  // Loads the state machines of all stored replicas concurrently. Each `on_loaded` runs once all
  // are loaded, because shards that start one by one each cost the gateways a query of every scene.
  virtual void load_at_startup(ShardId shard, LoadCallback on_loaded) = 0;
  // Stops the host before the loop's next iteration.
  virtual void report_fatal_error(const Status& error) = 0;

  // At least one.
  uint32_t convert_to_ticks(Duration duration) const {
    return std::clamp<int64_t>(duration / options.tick_interval, 1, UINT32_MAX);
  }
  bool is_log_full() const { return log->get_unsynced_bytes() > options.max_unsynced_bytes; }

  const ReplicationOptions options;
  std::unique_ptr<WriteAheadLog> log;
  LogBudget log_budget{options};
  SpillUsage spill_usage;
  ReplicationOutbox outbox;
  ReplicationCounters counters;
  uint64_t tick_count = 0;
  bool has_failed = false;

 protected:
  ReplicaHostContext(ReplicaHostDependencies dependencies, const ReplicationOptions& host_options)
      : ReplicaHostDependencies(std::move(dependencies)), options(host_options), outbox(network) {}
  ~ReplicaHostContext() = default;
};

}  // namespace subspace
