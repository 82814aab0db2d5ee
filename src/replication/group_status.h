#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "common/callback.h"
#include "common/ids.h"
#include "common/status.h"
#include "common/time.h"

namespace subspace {

enum class ReplicaRole : uint8_t {
  kLoading,     // reading its checkpoint or installing a snapshot
  kRecovering,  // waiting for the other voters under the restart rule
  kLearner,
  kFollower,
  kCandidate,
  kLeader,
};

// "loading", "recovering" and so on.
std::string_view get_role_name(ReplicaRole role);

struct FollowerStatus {
  NodeId node;
  LogIndex match_index;
  // The committed entries that the follower has not stored.
  uint64_t lag_entries = 0;
  bool is_receiving_snapshot = false;
};

// One group as the local replica sees it.
struct GroupStatus {
  ShardId shard;
  ReplicaRole role = ReplicaRole::kLoading;
  bool is_serving = false;
  // Its data failed a checksum, and it is waiting for a snapshot.
  bool is_damaged = false;
  // The restart rule keeps it out of every quorum. Unlike `role`, this is also set while it loads.
  bool is_recovering = false;
  // See Raft::is_recovering_voter(). `voters` may lack the node, if its disk is old or empty.
  bool is_recovering_voter = false;
  Term term;
  std::optional<NodeId> leader;
  std::vector<NodeId> voters;
  std::vector<NodeId> learners;
  // See RaftConfiguration::placement_version.
  uint64_t placement_version = 0;
  // `voters` and `learners` come from an entry that is not known to be committed.
  bool is_membership_change_pending = false;
  LogIndex last_index;
  LogIndex commit_index;
  LogIndex applied_index;
  LogIndex checkpoint_index;
  ClusterTime applied_time;
  // The nodes whose answers the restart rule is waiting for.
  std::vector<NodeId> awaited_nodes;
  // On the leader only; includes learners.
  std::vector<FollowerStatus> followers;
};

class KeyValueReader;
using CaptureCallback = Callback<void(StatusOr<std::unique_ptr<KeyValueReader>>)>;

// Totals since the host was opened.
struct ReplicationCounters {
  uint64_t proposed_commands = 0;
  uint64_t proposed_entries = 0;
  uint64_t applied_entries = 0;
  uint64_t sent_batches = 0;
  uint64_t elections_won = 0;
  uint64_t checkpoint_rounds = 0;
  uint64_t snapshots_sent = 0;
  uint64_t snapshots_installed = 0;
  uint64_t replicas_damaged = 0;
  uint64_t log_syncs = 0;
  uint64_t log_bytes = 0;
  Duration log_sync_time{};
  // Proposals and appends that LogBudget did not admit.
  uint64_t log_budget_waits = 0;
};

}  // namespace subspace
