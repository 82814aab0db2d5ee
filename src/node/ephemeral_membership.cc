#include "node/ephemeral_membership.h"

#include <algorithm>

#include "common/check.h"
#include "common/log.h"
#include "metadata/metadata_group.h"

namespace subspace {
namespace {

constexpr Duration kRequestInterval = 100ms;
constexpr Duration kRequestTimeout = 8s;
// Covers an election, and a round of the controller that waits for a silent data node.
constexpr Duration kLeaveTimeout = 3s;

}  // namespace

EphemeralMembership::EphemeralMembership(NodeContext& node, ControlChannel& channel)
    : node_(node),
      channel_(channel),
      request_timer_(node.loop, [this] { send_due_request(); }),
      leave_timer_(node.loop, [this] { finish_leaving(); }) {
  SUBSPACE_CHECK(is_ephemeral(node.id));
  request_timer_.start_periodic(kRequestInterval);
  // A process serves one cluster, and this one has no data, so its supervisor can restart it.
  node.mesh.set_replacement_listener([&node](const Status& refusal) {
    node.on_fatal_error(absl::FailedPreconditionError(
        fmt::format("this gateway reaches only another cluster, and needs a restart to join it: {}",
                    std::string(refusal.message()))));
  });
}

void EphemeralMembership::leave_cluster(Task on_done) {
  on_left_ = std::move(on_done);
  leave_timer_.start(node_.topologies.find_topology() == nullptr ? 0s : kLeaveTimeout);
  send_due_request();
}

void EphemeralMembership::send_due_request() {
  const internal::Topology* topology = node_.topologies.find_topology();
  const bool is_leaving = on_left_ != nullptr;
  if (topology == nullptr || is_request_pending_) return;
  if (!is_leaving && !node_.lifecycle.may_request_listing()) return;
  if (!is_leaving && std::ranges::count(topology->removed_node_ids(), node_.id.value) != 0) return;
  const std::optional<NodeId> leader = node_.router.find_leader(get_metadata_group_id(*topology));
  if (!leader) return;
  is_request_pending_ = true;
  auto on_answer = [this, is_leaving](const StatusOr<internal::ControlResult>& result) {
    is_request_pending_ = false;
    if (result.ok() && is_leaving) return finish_leaving();
    if (std::exchange(last_refusal_, result.status()) == result.status() || result.ok()) return;
    log_warning("node {} cannot {} the cluster yet: {}", node_.id, is_leaving ? "leave" : "join",
                std::string(result.status().message()));
  };
  channel_.call_node(*leader, make_request(), kRequestTimeout, std::move(on_answer));
}

internal::ControlRequest EphemeralMembership::make_request() const {
  internal::ControlRequest request;
  if (on_left_) {
    request.set_leave_gateway(node_.id.value);
    return request;
  }
  internal::NodeRecord& record = *request.mutable_join_gateway();
  record.set_id(node_.id.value);
  record.set_machine(node_.options.machine);
  record.set_peer_address(node_.options.mesh.advertised_address);
  record.set_client_address(node_.options.client_address);
  record.set_admin_url(node_.options.admin_url);
  return request;
}

void EphemeralMembership::finish_leaving() {
  request_timer_.stop();
  leave_timer_.stop();
  if (Task on_done = std::exchange(on_left_, nullptr)) on_done();
}

}  // namespace subspace
