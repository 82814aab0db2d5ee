#include "node/graceful_shutdown.h"

#include <vector>

namespace subspace {
namespace {

constexpr Duration kPollInterval = 20ms;
constexpr Duration kTransferTimeout = 1s;

}  // namespace

GracefulShutdown::GracefulShutdown(NodeContext& node, ReplicaHost& replicas, Task on_done)
    : node_(node),
      replicas_(replicas),
      on_done_(std::move(on_done)),
      deadline_(node.loop.get_time() + kTransferTimeout),
      timer_(node.loop, [this] { advance_transfers(); }) {
  timer_.start_periodic(kPollInterval);
}

// A repeated call picks the same successor unless it lags, and so continues the same transfer.
void GracefulShutdown::start_transfer(const GroupStatus& group) {
  const std::span<const NodeId> serving_nodes = node_.router.get_serving_nodes(group.shard);
  std::vector<NodeId> candidates(serving_nodes.begin(), serving_nodes.end());
  std::erase(candidates, node_.id);
  for (size_t index = 0; index < candidates.size(); ++index) {
    const NodeId successor = candidates[(group.shard.value + index) % candidates.size()];
    if (replicas_.transfer_leadership(group.shard, successor).ok()) return;
  }
}

void GracefulShutdown::advance_transfers() {
  bool is_leading = false;
  for (const ShardId shard : replicas_.list_groups()) {
    const GroupStatus group = *replicas_.get_group_status(shard);
    if (group.role != ReplicaRole::kLeader || group.voters.size() == 1) continue;
    is_leading = true;
    start_transfer(group);
  }
  if (is_leading && node_.loop.get_time() < deadline_) return;
  timer_.stop();
  replicas_.checkpoint_groups(std::move(on_done_));
}

}  // namespace subspace
