#include "node/replica_readiness.h"

#include <algorithm>

namespace subspace {
namespace {

constexpr Duration kMaxReadyReplicaLag = 10s;

// A follower that falls behind after it has caught up still counts as serving.
bool is_far_behind(const GroupStatus& status, const ShardClient& shards, const NodeContext& node) {
  if (status.shard.value < shards.get_shard_count())
    return shards.get_log_time(status.shard) - status.applied_time > kMaxReadyReplicaLag;
  // The metadata group reports no log time, but that of a leader without lag is within 2 s of now.
  const std::optional<NodeId> leader = node.router.find_leader(status.shard);
  return leader && !node.router.is_lagging(status.shard, *leader) &&
         node.clock.get_time() - status.applied_time > kMaxReadyReplicaLag;
}

// A moving group depends on the data of all its other replicas, and of an arriving one that votes.
bool is_arriving_or_demoted(NodeId node, const internal::Placement& placement,
                            const GroupStatus& status) {
  // Only voters serve.
  if (std::ranges::count(placement.arriving_nodes(), node.value) != 0)
    return !status.is_serving && !status.is_recovering_voter;
  return std::ranges::count(placement.departing_nodes(), node.value) != 0 &&
         !status.voters.empty() && std::ranges::count(status.voters, node) == 0;
}

}  // namespace

// Founding such a group now could hide the loss of its disks, or of a restore's records.
Status check_groups_were_founded(const NodeContext& node, const ReplicaHost& replicas) {
  if (node.topologies.find_topology()->version() != 1) return absl::OkStatus();
  for (const ShardId group : replicas.list_groups()) {
    const GroupStatus status = *replicas.get_group_status(group);
    if (!status.is_recovering || status.last_index != LogIndex() || !status.awaited_nodes.empty())
      continue;
    return absl::UnavailableError(
        fmt::format("no replica of group {} has a log. If `cluster init` or a restore was "
                    "interrupted, repeat it; before a restore, move all data directories aside",
                    group));
  }
  return absl::OkStatus();
}

// A replica keeps serving when its group loses its leader. One that has not caught up by then may
// lack acknowledged writes, and operators take readiness as permission to replace the next disk.
Status check_replicas_serve(const NodeContext& node, const ReplicaHost& replicas,
                            const ShardClient& shards) {
  const internal::Topology& topology = *node.topologies.find_topology();
  for (int index = 0; index < topology.placements_size(); ++index) {
    const std::optional<GroupStatus> status = replicas.get_group_status(ShardId(index));
    if (!status) continue;
    // No peer can repair a sole voter, and its node must keep serving the other shards.
    const bool awaits_repair = status->is_damaged && status->voters.size() > 1;
    if (!awaits_repair && status->is_serving && !is_far_behind(*status, shards, node)) continue;
    if (is_arriving_or_demoted(node.id, topology.placements(index), *status)) continue;
    return absl::UnavailableError(fmt::format("the replica of group {} {}", index,
                                              awaits_repair ? "is damaged" : "has not caught up"));
  }
  return absl::OkStatus();
}

}  // namespace subspace
