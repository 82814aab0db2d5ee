#include "support/fake_router.h"

#include <utility>

#include "common/check.h"

namespace subspace {

void FakeRouterHub::announce_replica(NodeId node, ShardId shard, Term term, bool is_leader,
                                     bool is_serving) {
  announcements_[shard][node] = {term, is_leader, is_serving};
  update_route(shard);
}

void FakeRouterHub::set_reachable(NodeId node, bool is_reachable) {
  if (is_reachable) {
    unreachable_nodes_.erase(node);
  } else {
    unreachable_nodes_.insert(node);
  }
  for (const auto& [shard, announcements] : announcements_) update_route(shard);
}

void FakeRouterHub::set_client_address(NodeId node, std::string address) {
  client_addresses_[node] = std::move(address);
}

void FakeRouterHub::remove_node(NodeId node) {
  routers_.erase(node);
  for (auto& [shard, announcements] : announcements_) {
    if (announcements.erase(node) > 0) update_route(shard);
  }
}

void FakeRouterHub::update_route(ShardId shard) {
  Route route;
  Term leader_term;
  for (const auto& [node, announcement] : announcements_[shard]) {
    if (unreachable_nodes_.contains(node)) continue;
    if (announcement.is_serving) route.serving_nodes.push_back(node);
    if (announcement.is_leader && announcement.term >= leader_term) {
      route.leader = node;
      leader_term = announcement.term;
    }
  }
  if (route == routes_[shard]) return;
  routes_[shard] = std::move(route);
  for (const auto& [node, router] : routers_) router->post_change(shard);
}

FakeRouter::FakeRouter(FakeRouterHub& hub, EventLoop& loop, NodeId node)
    : hub_(hub), node_(node), scope_(loop) {
  SUBSPACE_CHECK(!hub_.routers_.contains(node));
  hub_.routers_[node] = this;
}

void FakeRouter::post_change(ShardId shard) {
  scope_.post([this, shard] {
    for (auto& on_change : listeners_) on_change(shard);
  });
}

}  // namespace subspace
