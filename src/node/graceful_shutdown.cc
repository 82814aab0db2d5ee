#include "node/graceful_shutdown.h"

#include <algorithm>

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
  for (const ShardId shard : replicas_.list_groups()) {
    GroupStatus group = *replicas_.get_group_status(shard);
    if (group.role == ReplicaRole::kLeader && start_transfer(group)) {
      led_groups_.push_back(std::move(group));
    }
  }
  timer_.start_periodic(kPollInterval);
}

bool GracefulShutdown::start_transfer(const GroupStatus& group) {
  std::vector<NodeId> candidates;
  for (const NodeId node : node_.router.get_serving_nodes(group.shard)) {
    if (node != node_.id && std::ranges::count(group.voters, node) != 0) candidates.push_back(node);
  }
  if (candidates.empty()) return false;
  const NodeId successor = candidates[node_.loop.generate_random() % candidates.size()];
  return replicas_.transfer_leadership(group.shard, successor).ok();
}

void GracefulShutdown::advance_transfers() {
  std::erase_if(led_groups_, [this](const GroupStatus& group) {
    const std::optional<GroupStatus> current = replicas_.get_group_status(group.shard);
    return !current || current->term != group.term;
  });
  if (!led_groups_.empty() && node_.loop.get_time() < deadline_) return;
  timer_.stop();
  replicas_.checkpoint_groups(std::move(on_done_));
}

}  // namespace subspace
