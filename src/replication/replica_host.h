#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "cluster/cluster_clock.h"
#include "cluster/peer_network.h"
#include "cluster/router.h"
#include "common/event_loop.h"
#include "replication/group_status.h"
#include "replication/replication_options.h"
#include "replication/state_machine.h"
#include "storage/file_system.h"
#include "storage/key_value_store.h"

namespace subspace {

// All of these outlive the host. `files` and `store` also outlive the loop's background work.
struct ReplicaHostDependencies {
  EventLoop& loop;
  PeerNetwork& network;
  Router& router;
  ClusterClock& clock;
  // The host owns the files named log-*, spare-*, damaged-* and snapshot-*, and ignores others.
  FileSystem& files;
  // The host owns Table::kReplica.
  KeyValueStore& store;
  StateMachineLoader load_state_machine;
  // Called once if the disk fails or is full. By then every replica has stopped leading, serving
  // and acknowledging, for the rest of the host's lifetime. It may destroy the host.
  Callback<void(Status)> on_fatal_error;
  // Polled while a replica could pass the restart rule without an answer from another replica.
  // Null means always.
  Callback<bool()> may_recover_alone;
  // They never return, so they hold no copy from which a damaged log could be restored.
  std::vector<NodeId> fenced_nodes;
};

// Runs the local replicas of all Raft groups on one log, one store and one link per peer. It is
// used on the event loop, and may be destroyed between any two events: that equals a crash.
// Methods never call into a state machine before they return.
class ReplicaHost {
 public:
  virtual ~ReplicaHost() = default;

  // Creates a replica of a new group, exempt from the restart rule, so only a process that the
  // cluster's initialization named may call it. voters[0] campaigns at once. Records that the store
  // already holds under the shard's prefix (a restored backup) become the initial state.
  // Does nothing if the replica exists.
  virtual void add_founding_group(ShardId shard, std::vector<NodeId> voters) = 0;
  // Gives a replica without a log the state of a bootstrap member that crashed at once, with no
  // records. The restart rule applies, so any longer log prevails. Does nothing to other replicas.
  virtual void resume_founding(ShardId shard, std::vector<NodeId> founding_voters) = 0;
  // Creates an empty replica of an existing group: a future learner, or a voter that lost its disk.
  // If the replica exists, this only updates its hint.
  virtual void add_recovering_group(ShardId shard, std::vector<NodeId> voter_hint) = 0;
  // Destroys the replica and erases its data. Remove the node from the group's members first.
  virtual void remove_group(ShardId shard) = 0;
  // Reports that a read of the replica's data failed with kDataLoss. The replica gives up
  // leadership and requests a snapshot, and its data is erased only once that has arrived.
  virtual void rebuild_group(ShardId shard) = 0;

  virtual bool has_group(ShardId shard) const = 0;
  virtual std::vector<ShardId> list_groups() const = 0;
  virtual std::optional<GroupStatus> get_group_status(ShardId shard) const = 0;
  virtual ReplicationCounters get_counters() const = 0;
  // How long the log's sync in progress has taken; zero if there is none.
  virtual Duration get_log_sync_age() const = 0;
  // The used part of the LogBudget, and its limit.
  virtual size_t get_log_memory_bytes() const = 0;
  virtual size_t get_max_log_memory_bytes() const = 0;

  // On the leader, takes the next step toward exactly `voters` and no learners: adds a learner,
  // promotes it once it has caught up, removes another member or transfers leadership. Call it
  // periodically. Returns true, on the leader only, once that membership is committed.
  // It changes nothing if the group has reached a higher `placement_version`.
  virtual bool reconfigure_group(ShardId shard, std::span<const NodeId> voters,
                                 uint64_t placement_version) = 0;
  // OK means that the transfer has started, or that `node` is this leader.
  virtual Status transfer_leadership(ShardId shard, NodeId node) = 0;

  // From now on the replica serves only while it leads, so that its readers move to other replicas.
  // It still votes and stores entries.
  virtual void stop_serving(ShardId shard) = 0;

  // The operator's override: stops waiting for voters that have not answered the restart rule's
  // query. Acknowledged writes are lost if only those voters hold them.
  virtual Status override_restart_rule(ShardId shard) = 0;
  // Applies Raft::replace_lost_voter() to every group that a move has left with two voters.
  virtual void replace_lost_voter(NodeId node) = 0;

  // Suspends unreachable voters without the usual delay, in the groups of `stopping_node` that the
  // local node leads. Call it periodically while that node is about to exit.
  virtual void prepare_restart(NodeId stopping_node) = 0;

  // Checkpoints every group without the usual pauses and flushes the store. `on_done` runs once
  // everything that was applied before this call is durable in the store.
  virtual void checkpoint_groups(Task on_done) = 0;

  // Checkpoints the replica after its last entry at or before `time`, and passes a view of the
  // store with exactly that state. Replaces any earlier request for `shard`. `on_done` never runs
  // if the replica is removed first, or no later entry is committed.
  virtual Status capture_state(ShardId shard, ClusterTime time, CaptureCallback on_done) = 0;
};

// Reads the log, raises the clock to the newest stored time, and reopens every replica on the disk
// under the restart rule. Blocks; state machines are loaded afterwards, in the background.
StatusOr<std::unique_ptr<ReplicaHost>> open_replica_host(ReplicaHostDependencies dependencies,
                                                         const ReplicationOptions& options = {});

}  // namespace subspace
