#include "node/node_lifecycle.h"

#include <utility>

#include <fmt/core.h>

#include "cluster/topology_format.h"
#include "common/check.h"

namespace subspace {

NodeLifecycle::NodeLifecycle(NodeId id, bool is_sole_data_node,
                             Callback<void(Status)> on_link_permission)
    : id_(id),
      is_sole_data_node_(is_sole_data_node),
      on_link_permission_(std::move(on_link_permission)) {}

void NodeLifecycle::on_offers_changed(Status wait_reason) {
  if (phase_ == NodePhase::kReplaced) return;
  SUBSPACE_CHECK(phase_ == NodePhase::kEmpty || phase_ == NodePhase::kJoining);
  enter_phase(wait_reason.ok() ? NodePhase::kEmpty : NodePhase::kJoining);
  phase_reason_ = std::move(wait_reason);
}

void NodeLifecycle::on_topology(const internal::Topology& topology) {
  if (phase_ != NodePhase::kReplaced) enter_phase(select_phase(topology));
}

NodePhase NodeLifecycle::select_phase(const internal::Topology& topology) const {
  const internal::NodeRecord* record = find_node_record(topology, id_);
  if (record == nullptr) return NodePhase::kUnlisted;
  if (phase_ == NodePhase::kStopping || (is_stop_requested_ && is_ephemeral(id_)))
    return NodePhase::kStopping;
  const bool is_alone = !record->is_gateway_only() && count_data_nodes(topology) == 1;
  // A node that has had peers in this process has a current disk.
  const bool has_served = phase_ == NodePhase::kServing || phase_ == NodePhase::kDraining;
  if (is_alone && !has_served && !topology.refuses_sole_growth() && !is_sole_data_node_)
    return NodePhase::kUnconfirmed;
  return record->is_draining() ? NodePhase::kDraining : NodePhase::kServing;
}

// In the other phases, the node has no work to hand over.
void NodeLifecycle::on_stop_requested() {
  is_stop_requested_ = true;
  if (phase_ == NodePhase::kServing || phase_ == NodePhase::kDraining)
    enter_phase(NodePhase::kStopping);
}

void NodeLifecycle::on_replaced(Status reason) {
  SUBSPACE_CHECK(!reason.ok());
  enter_phase(NodePhase::kReplaced);
  phase_reason_ = std::move(reason);
  on_link_permission_(check_may_link());
}

void NodeLifecycle::on_disk_stall_changed(Status stall) {
  if (std::exchange(disk_stall_, stall) != stall) on_link_permission_(check_may_link());
}

void NodeLifecycle::enter_phase(NodePhase phase) {
  SUBSPACE_CHECK(phase_ != NodePhase::kReplaced || phase == phase_);
  // A node never loses its topology.
  SUBSPACE_CHECK(phase_ <= NodePhase::kJoining || phase > NodePhase::kJoining);
  phase_ = phase;
}

Status NodeLifecycle::check_may_link() const {
  SUBSPACE_RETURN_IF_ERROR(disk_stall_);
  return phase_ == NodePhase::kReplaced ? describe_phase() : absl::OkStatus();
}

Status NodeLifecycle::check_membership() const {
  SUBSPACE_RETURN_IF_ERROR(check_may_link());
  return phase_ <= NodePhase::kUnlisted ? describe_phase() : absl::OkStatus();
}

Status NodeLifecycle::check_trusts_disk() const {
  SUBSPACE_RETURN_IF_ERROR(check_membership());
  return phase_ == NodePhase::kUnconfirmed ? describe_phase() : absl::OkStatus();
}

Status NodeLifecycle::check_accepts_players() const {
  SUBSPACE_RETURN_IF_ERROR(disk_stall_);
  return describe_phase();
}

Status NodeLifecycle::describe_phase() const {
  switch (phase_) {
    case NodePhase::kEmpty:
    case NodePhase::kUnlisted:
      return absl::UnavailableError(fmt::format("node {} is in no cluster", id_));
    case NodePhase::kUnconfirmed:
      return absl::UnavailableError(fmt::format(
          "the disk of node {} is from an earlier release, and lists no other data node. If the "
          "cluster has never had one, set is_sole_data_node = true; otherwise start the other "
          "nodes",
          id_));
    case NodePhase::kDraining:
      return absl::UnavailableError(fmt::format("node {} is draining", id_));
    case NodePhase::kStopping:
      return absl::UnavailableError(fmt::format("node {} is stopping", id_));
    case NodePhase::kJoining:
    case NodePhase::kReplaced:
      return phase_reason_;
    case NodePhase::kServing:
      break;
  }
  return absl::OkStatus();
}

}  // namespace subspace
