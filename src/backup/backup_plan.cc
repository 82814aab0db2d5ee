#include "backup/backup_plan.h"

#include <algorithm>

#include "replication/snapshot_format.h"

namespace subspace {

StatusOr<std::map<NodeId, internal::StartBackup>> plan_backup(const internal::ClusterStatus& status,
                                                              Milliseconds lead_time) {
  std::map<NodeId, internal::StartBackup> requests;
  std::map<uint32_t, int> shard_counts;
  // The last group is the metadata group, which a restore replaces.
  for (int shard = 0; shard + 1 < status.groups_size(); ++shard) {
    const internal::GroupHealth& group = status.groups(shard);
    if (group.leader() == 0 || group.serving_nodes().empty()) {
      return absl::UnavailableError(fmt::format("shard {} has no leader", shard));
    }
    // A capture may pause a replica briefly, and a departing replica may be removed before it.
    const uint32_t node = std::ranges::min(group.serving_nodes(), {}, [&](uint32_t candidate) {
      const auto& target_nodes = group.placement().target_nodes();
      return std::tuple(std::ranges::count(group.placement().nodes(), candidate) == 0,
                        std::ranges::count(target_nodes, candidate) == 0,
                        candidate == group.leader(), shard_counts[candidate]);
    });
    ++shard_counts[node];
    internal::StartBackup& request = requests[NodeId(node)];
    request.set_cluster_time(status.cluster_time() + lead_time.count());
    request.add_shards(shard);
  }
  return requests;
}

StatusOr<bool> check_is_last_block(std::string_view block) {
  ByteReader reader(block);
  SUBSPACE_ASSIGN_OR_RETURN(const std::string_view payload, decode_snapshot_block(reader));
  return payload.empty();
}

}  // namespace subspace
