#include "simulation/liveness.h"

#include "cluster/placement.h"

namespace subspace {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kIdleTimeout = 60s;
constexpr Duration kMaxFailoverTime = 2s;
// Far above the few round trips that a healthy cluster needs.
constexpr Duration kMaxProbeLatency = 900ms;
// Below the SDK's request_timeout, so that a request which the server never answers is noticed.
constexpr Duration kClientTimeout = 15s;
// Longer than the 1 s by which a view may lag, so the checker sees every view at rest.
constexpr Duration kSettlingTime = 1500ms;
// The protocol's limit on ServerFrame.addresses.
constexpr size_t kMaxAddressCount = 16;

std::vector<std::string> list_member_addresses(const internal::Topology& topology) {
  std::vector<std::string> addresses;
  for (const internal::NodeRecord& node : topology.nodes()) {
    if (!node.is_draining() && !is_fenced(topology, node.id()))
      addresses.push_back(node.client_address());
  }
  return addresses;
}

// Whether `advertised` has all members, or kMaxAddressCount distinct ones, and nothing else.
bool lists_members(std::vector<std::string> advertised, const internal::Topology& topology) {
  std::vector<std::string> members = list_member_addresses(topology);
  std::ranges::sort(members);
  std::ranges::sort(advertised);
  return advertised.size() == std::min(members.size(), kMaxAddressCount) &&
         std::ranges::includes(members, advertised);
}

Status check_client(ClientSession& session, const internal::Topology& topology) {
  const Client& client = session.get_client();
  const auto make_error = [&](std::string_view problem) {
    return absl::UnavailableError(
        fmt::format("player {} at '{}' {}", session.get_player(), client.get_address(), problem));
  };
  if (!client.is_connected())
    return make_error("is not connected: " + client.get_last_error().ShortDebugString());
  // The DNS name would otherwise hide a client that is not told of membership changes.
  if (!lists_members(client.get_advertised_addresses(), topology))
    return make_error("has an outdated address list");
  if (client.get_unanswered_count() > 0) return make_error("has an unanswered request");
  if (session.get_player() != PlayerId() &&
      client.get_view().get_status() == v1::VIEW_STATUS_INCOMPLETE) {
    return make_error("has an incomplete view");
  }
  return absl::OkStatus();
}

Status check_clients(Workload& workload, const internal::Topology& topology) {
  for (ClientSession* session : workload.list_player_sessions())
    SUBSPACE_RETURN_IF_ERROR(check_client(*session, topology));
  return check_client(workload.get_operator_session(), topology);
}

// A refusal is a valid answer to these requests, unless it reports an outage.
void send_probes(RunContext& context, Workload& workload, ClientSession& session) {
  v1::SetFocus set_focus;
  *set_focus.mutable_focus() = workload.get_world().generate_focus();
  v1::TakeControl take_control;
  take_control.set_vessel_id(workload.get_world().choose_vessel().id.value);
  for (const v1::Request& request :
       {make_request(v1::StopWarp()), make_request(set_focus), make_request(take_control)}) {
    const auto check_reply = [&context, &session, request,
                              send_time = context.simulation.get_time()](const v1::Reply& reply) {
      const v1::ErrorCode code = reply.error().code();
      const Duration latency = context.simulation.get_time() - send_time;
      const bool is_served = code != v1::UNAVAILABLE && code != v1::OUTCOME_UNKNOWN;
      if (session.get_client().is_closed() || (is_served && latency <= kMaxProbeLatency)) return;
      context.add_failure(fmt::format("liveness: after healing, player {} waited {} ms for {}: {}",
                                      session.get_player(), latency / 1ms,
                                      request.ShortDebugString(), reply.ShortDebugString()));
    };
    session.send_request(request, check_reply);
  }
}

void trace_replicas(RunContext& context) {
  for (const NodeId id : context.cluster.list_nodes()) {
    Node* node = context.cluster.find_node(id);
    if (node == nullptr || node->find_data_services() == nullptr) continue;
    const ReplicaHost& replicas = *node->find_data_services()->replicas;
    for (const ShardId group : replicas.list_groups()) {
      const GroupStatus status = replicas.get_group_status(group).value_or(GroupStatus());
      context.write_trace(
          "node {} group {}: {} serving={} damaged={} term={} last={} commit={} applied={} "
          "voters={} learners={} awaited={}",
          id, group, get_role_name(status.role), status.is_serving, status.is_damaged, status.term,
          status.last_index, status.commit_index, status.applied_index, status.voters.size(),
          status.learners.size(), status.awaited_nodes.size());
    }
  }
}

}  // namespace

Status check_idle_universe(v1::Reply reply) {
  if (reply.has_error()) return absl::UnavailableError(reply.ShortDebugString());
  v1::UniverseStatus& status = *reply.mutable_operator_result()->mutable_universe_status();
  if (status.online_count() == 0 && status.piloted_vessel_count() == 0 &&
      status.intent_count() == 0 && status.unconfirmed_message_count() == 0) {
    return absl::OkStatus();
  }
  status.clear_floor_holders();
  return absl::UnavailableError("after all logouts, the status is " + status.ShortDebugString());
}

bool wait_until_ok(RunContext& context, Duration timeout, Callback<Status()> check) {
  const Duration deadline = context.simulation.get_time() + timeout;
  for (Status status = check(); !status.ok(); status = check()) {
    if (context.simulation.get_time() >= deadline) {
      trace_replicas(context);
      context.add_failure(
          fmt::format("liveness: after {} s, {}", timeout / 1s, std::string(status.message())));
      return false;
    }
    context.simulation.run_for(kPollInterval);
  }
  return true;
}

void cut_link_permanently(RunContext& context) {
  SeededRandom& random = context.get_random();
  std::vector<NodeId> nodes = context.list_active_nodes();
  const NodeId source = random.choose_element(nodes);
  std::erase(nodes, source);
  const std::string& source_host = context.cluster.get_machine(source).get_host_name();
  const std::string& destination_host =
      context.cluster.get_machine(random.choose_element(nodes)).get_host_name();
  context.write_trace("fault cuts the link from {} to {}", source_host, destination_host);
  context.simulation.count_fault("link_cut_permanently");
  NetworkFabric& network = context.simulation.get_network();
  network.partition_one_way({source_host}, {destination_host});
  if (random.generate_bool(0.5)) network.partition_one_way({destination_host}, {source_host});
  context.simulation.run_for(kMaxFailoverTime);
  if (const Status status = context.cluster.check_readiness(); !status.ok()) {
    context.add_failure("liveness: with one link cut, " + std::string(status.message()));
  }
}

bool check_liveness(RunContext& context, Workload& workload, const NodeSupervisor& supervisor) {
  const auto wait_for_clients = [&] {
    return wait_until_ok(context, kClientTimeout,
                         [&] { return check_clients(workload, supervisor.get_newest_topology()); });
  };

  if (!wait_for_clients()) return false;
  context.simulation.run_for(kSettlingTime);
  for (ClientSession* session : workload.list_player_sessions())
    send_probes(context, workload, *session);
  if (!wait_for_clients()) return false;
  for (ClientSession* session : workload.list_player_sessions())
    session->send_request(make_request(v1::Logout()));
  return wait_until_ok(context, kIdleTimeout, [&] {
    return check_idle_universe(workload.call_request(workload.get_operator_session(),
                                                     make_request(v1::GetUniverseStatus())));
  });
}

}  // namespace subspace
