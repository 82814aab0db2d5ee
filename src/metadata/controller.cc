#include "metadata/controller.h"

#include "common/log.h"
#include "common/path_counter.h"
#include "metadata/cluster_status.h"
#include "metadata/membership_changes.h"
#include "metadata/move_planner.h"

namespace subspace {
namespace {

constexpr size_t kMaxQueuedChanges = 8;

Status make_not_leader_error() {
  return absl::UnavailableError("the node does not lead the metadata group");
}

}  // namespace

Controller::Controller(EventLoop& loop, MetadataGroup& metadata, ControlChannel& channel,
                       const ControlOptions& options)
    : loop_(loop),
      metadata_(metadata),
      channel_(channel),
      options_(options),
      timer_(loop, [this] { start_round(); }),
      scope_(loop) {
  timer_.start_periodic(options_.planning_interval);
}

void Controller::submit_change(const internal::ControlRequest& request, ControlCallback on_done) {
  if (changes_.size() >= kMaxQueuedChanges) {
    return on_done(absl::UnavailableError(
        fmt::format("{} membership changes are already queued", kMaxQueuedChanges)));
  }
  changes_.push_back({request, std::move(on_done)});
  start_round();
}

void Controller::start_round() {
  if (!metadata_.is_leader()) {
    absence_starts_.clear();
    gateway_expiry_.forget_absences();
    for (Change& change : std::exchange(changes_, {})) change.on_done(make_not_leader_error());
  }
  const internal::Topology* topology = metadata_.find_proposal_base();
  if (topology == nullptr || std::exchange(is_collecting_, true)) return;
  channel_.call_nodes(
      list_data_nodes(*topology), make_report_request(),
      scope_.guard([this](const ControlResults& reports) { finish_round(reports); }));
}

void Controller::finish_round(const ControlResults& reports) {
  is_collecting_ = false;
  const internal::Topology* base = metadata_.find_proposal_base();
  if (base == nullptr) return;
  internal::Topology topology = *base;
  *topology.mutable_fenced_node_ids() = metadata_.get_fenced_nodes();
  const internal::ClusterStatus status = summarize_cluster(topology, reports);
  const std::set<uint32_t> lost_nodes = update_lost_nodes(status);
  if (changes_.empty()) {
    topology = plan_moves(std::move(topology), status, lost_nodes, options_.max_incoming_moves);
    load_planner_.plan_round(topology, status, loop_.get_time());
    gateway_expiry_.remove_absent_gateways(topology, status, loop_.get_time());
    return propose_if_changed(std::move(topology),
                              [](const StatusOr<internal::ControlResult>& /*result*/) {});
  }
  Change change = std::move(changes_.front());
  changes_.pop_front();
  StatusOr<internal::Topology> changed = apply_membership_change(topology, status, change.request);
  const bool is_from_gateway =
      change.request.has_join_gateway() || change.request.has_leave_gateway();
  log_info("{}: {}: {}", is_from_gateway ? "gateway" : "operator",
           change.request.ShortDebugString(), changed.ok() ? "accepted" : "refused");
  if (!changed.ok()) return change.on_done(changed.status());
  propose_if_changed(*std::move(changed), std::move(change.on_done));
}

std::set<uint32_t> Controller::update_lost_nodes(const internal::ClusterStatus& status) {
  const MonotonicTime now = loop_.get_time();
  std::set<uint32_t> lost_nodes;
  for (const internal::NodeStatus& node : status.nodes()) {
    const uint32_t id = node.record().id();
    if (node.has_report() || node.record().is_gateway_only()) {
      absence_starts_.erase(id);
    } else if (node.state() == kFencedState) {
      lost_nodes.insert(id);
    } else if (now - absence_starts_.emplace(id, now).first->second >= options_.rebuild_delay) {
      SUBSPACE_COUNT_PATH("node_absent_past_rebuild_delay");
      lost_nodes.insert(id);
    }
  }
  return lost_nodes;
}

void Controller::propose_if_changed(internal::Topology topology, ControlCallback on_done) {
  const bool has_changed =
      topology.SerializeAsString() != metadata_.find_proposal_base()->SerializeAsString();
  internal::ControlResult result;
  result.set_topology_version(topology.version() + (has_changed ? 1 : 0));
  if (!has_changed) return on_done(result);
  metadata_.propose_topology(
      std::move(topology),
      scope_.guard([this, result, on_done = std::move(on_done)](const Status& status) mutable {
        if (!changes_.empty()) scope_.post([this] { start_round(); });
        if (!status.ok()) return on_done(status);
        on_done(result);
      }));
}

}  // namespace subspace
