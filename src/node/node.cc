#include "node/node.h"

#include <algorithm>

#include "auth/provider_keys.h"
#include "cluster/placement.h"
#include "common/log.h"
#include "node/replica_readiness.h"

namespace subspace {
namespace {

// A starting node has heard from every shard that has a leader within this time.
constexpr Duration kShardLossTimeout = 3s;

}  // namespace

StatusOr<std::unique_ptr<Node>> Node::open(NodeDependencies dependencies, NodeOptions options) {
  std::unique_ptr<Node> node(new Node(std::move(dependencies), std::move(options)));
  NodeContext& context = node->context_;
  context.topologies.set_fence_listener([&context](NodeId id) { context.mesh.fence_node(id); });
  context.topologies.set_candidate_listener(
      [&context](const internal::Topology& topology) { context.mesh.dial_nodes(topology); });
  context.topologies.set_offer_listener(
      [&context](const Status& wait_reason) { context.lifecycle.on_offers_changed(wait_reason); });
  context.topologies.set_failure_listener(
      [&context](const Status& error) { context.on_fatal_error(error); });
  node->set_join_policy(context.options.join_policy);
  SUBSPACE_RETURN_IF_ERROR(context.topologies.load());
  node->founding_marker_.load_file();
  if (const internal::Topology* topology = node->find_topology()) {
    context.publish_topology(*topology);
    SUBSPACE_RETURN_IF_ERROR(node->start_services(*topology));
  }
  context.topologies.add_listener(
      [&node = *node](const internal::Topology& topology) { node.on_topology_changed(topology); });
  SUBSPACE_RETURN_IF_ERROR(node->load_incarnations());
  SUBSPACE_RETURN_IF_ERROR(context.mesh.start());
  return node;
}

Node::Node(NodeDependencies dependencies, NodeOptions options)
    : context_(std::move(dependencies), std::move(options)) {
  if (is_ephemeral(context_.id)) ephemeral_membership_.emplace(context_, control_.get_channel());
}

Node::~Node() {
  client_listeners_.clear();
  shutdown_.reset();
  data_services_.reset();
  gateways_.reset();
  // Queued background work refers to these two, so a last job on each queue keeps them alive.
  for (const BackgroundQueue queue : {BackgroundQueue::kLog, BackgroundQueue::kStore,
                                      BackgroundQueue::kRead, BackgroundQueue::kMaintenance}) {
    context_.loop.run_in_background(
        queue, [rules = rules_, store = context_.tracking_store] {}, [] {});
  }
}

Status Node::listen_for_clients(Network& network, std::string_view address) {
  const auto on_accept = [this](std::unique_ptr<Connection> connection) {
    gateways_->accept_connection(std::move(connection));
  };
  SUBSPACE_ASSIGN_OR_RETURN(auto listener, network.listen(address, on_accept));
  client_listeners_.push_back(std::move(listener));
  return absl::OkStatus();
}

void Node::set_join_policy(const JoinPolicy& policy) {
  if (find_topology() != nullptr) return;
  context_.topologies.set_join_policy(policy);
  context_.mesh.set_cluster_name(policy.cluster_name);
}

Status Node::initialize(const internal::Topology& topology) {
  SUBSPACE_RETURN_IF_ERROR(make_universe_rules(topology.settings()).status());
  if (topology.version() != 1 || find_node_record(topology, context_.id) == nullptr ||
      topology.placements_size() != get_metadata_group_id(topology).value + 1 ||
      std::ranges::count(topology.placements(), 0, &internal::Placement::nodes_size) != 0) {
    return absl::InvalidArgumentError(fmt::format(
        "a founding topology has version 1, lists node {} and places shard_count + 1 groups",
        context_.id));
  }
  const std::string& name = context_.topologies.get_join_policy().cluster_name;
  if (find_topology() == nullptr && !name.empty() && name != topology.cluster_name()) {
    return absl::FailedPreconditionError(fmt::format("node {} has cluster_name \"{}\", not \"{}\"",
                                                     context_.id, name, topology.cluster_name()));
  }
  if (find_topology() == nullptr) founding_marker_.create_file(topology);
  return context_.topologies.offer_topology(topology);
}

Status Node::resume_founding(const internal::Topology& founding_topology) {
  SUBSPACE_RETURN_IF_ERROR(initialize(founding_topology));
  SUBSPACE_RETURN_IF_ERROR(check_membership());
  const internal::Topology& topology = *find_topology();
  if (!is_founding_resumable(topology)) {
    return absl::FailedPreconditionError(
        fmt::format("node {} has topology version {} and epoch {}, but both must be 1", context_.id,
                    topology.version(), topology.epoch()));
  }
  for (int index = 0; data_services_ && index < topology.placements_size(); ++index) {
    data_services_->replicas->resume_founding(ShardId(index),
                                              list_voters(topology.placements(index)));
  }
  return absl::OkStatus();
}

Status Node::check_readiness() const {
  SUBSPACE_RETURN_IF_ERROR(context_.lifecycle.check_trusts_disk());
  SUBSPACE_RETURN_IF_ERROR(check_token_keys());
  if (data_services_)
    SUBSPACE_RETURN_IF_ERROR(check_groups_were_founded(context_, *data_services_->replicas));
  for (const GatewayReport& report : gateways_->collect_reports())
    SUBSPACE_RETURN_IF_ERROR(report.readiness);
  return check_replicas();
}

Status Node::check_local_readiness() const {
  SUBSPACE_RETURN_IF_ERROR(context_.lifecycle.check_accepts_players());
  SUBSPACE_RETURN_IF_ERROR(check_token_keys());
  const ShardClient& shards = gateway_services_->shards;
  const bool is_starting = context_.loop.get_time() - services_start_time_ < kShardLossTimeout;
  uint32_t reachable_count = 0;
  for (uint32_t index = 0; index < rules_->settings.shard_count(); ++index) {
    const ShardId shard(index);
    reachable_count += shards.is_attached(shard) || shards.is_changing_leader(shard);
    if (is_starting && shards.get_log_time(shard) == ClusterTime()) return check_readiness();
  }
  if (reachable_count == 0) return absl::UnavailableError("no shard has a reachable leader");
  return check_replicas();
}

Status Node::check_replicas() const {
  if (!data_services_) return absl::OkStatus();
  return check_replicas_serve(context_, *data_services_->replicas, gateway_services_->shards);
}

// A gateway that starts during an outage of the identity provider must attract no player.
Status Node::check_token_keys() const {
  const auto& provider_keys = context_.tokens.provider_keys;
  if (!ephemeral_membership_ || !provider_keys || !provider_keys->get_keys()->empty())
    return absl::OkStatus();
  return absl::UnavailableError("tokens.jwks_url has not been read yet");
}

void Node::prepare_shutdown(Task on_done) {
  context_.lifecycle.on_stop_requested();
  if (ephemeral_membership_) {
    on_done = [this, on_left = std::move(on_done)]() mutable {
      ephemeral_membership_->leave_cluster(std::move(on_left));
    };
  }
  if (!gateway_services_) return on_done();
  shutdown_ = std::make_unique<GracefulShutdown>(
      context_, *gateways_, data_services_ ? data_services_->replicas.get() : nullptr,
      std::move(on_done));
}

// The wall clock only spares a process on an old or empty disk the correction of its number.
Status Node::load_incarnations() {
  ProcessRegistry& processes = context_.mesh.get_processes();
  processes.set_restart_rule_check([this] { return has_passed_restart_rule(); });
  processes.set_replacement_listener(
      [this](const Status& reason) { context_.lifecycle.on_replaced(reason); });
  return processes.load(context_.files, std::max<int64_t>(context_.get_real_time().count(), 0));
}

bool Node::has_passed_restart_rule() const {
  if (!data_services_) return false;
  const ReplicaHost& replicas = *data_services_->replicas;
  return std::ranges::any_of(replicas.list_groups(), [&](ShardId group) {
    return !replicas.get_group_status(group)->is_recovering;
  });
}

void Node::on_topology_changed(const internal::Topology& topology) {
  log_info("node {}: topology version {} has {} nodes", context_.id, topology.version(),
           topology.nodes_size());
  context_.mesh.set_topology(topology);
  context_.publish_topology(topology);
  if (const Status status = start_services(topology); !status.ok()) {
    return context_.on_fatal_error(status);
  }
  context_.lifecycle.on_topology(topology);
  if (gateway_services_ && topology.settings_version() != settings_version_)
    apply_settings(topology);
  if (!data_services_) return;
  data_services_->reconciler->on_topology_changed();
  data_services_->update_vacated_shards(context_);
}

void Node::apply_settings(const internal::Topology& topology) {
  settings_version_ = topology.settings_version();
  rules_->settings = topology.settings();
  if (!data_services_) return;
  data_services_->history.apply_settings(rules_->settings);
  data_services_->shard_server.set_settings_version(settings_version_);
}

Status Node::start_services(const internal::Topology& topology) {
  const internal::NodeRecord* record = find_node_record(topology, context_.id);
  if (record == nullptr || gateway_services_) return absl::OkStatus();
  SUBSPACE_ASSIGN_OR_RETURN(rules_, make_universe_rules(topology.settings()));
  settings_version_ = topology.settings_version();
  context_.clock.raise_to(ClusterTime(topology.start_time()));
  context_.clock.resume();
  gateways_->start_services(rules_->solar_system, control_.get_channel(),
                            [this] { return check_readiness().ok(); });
  gateway_services_ = gateways_->find_main_services();
  if (!record->is_gateway_only()) {
    auto data_services = std::make_unique<DataServices>(
        context_, *rules_, gateway_services_->shards, control_.get_channel());
    SUBSPACE_RETURN_IF_ERROR(data_services->open_replicas(context_, rules_));
    data_services_ = std::move(data_services);
  }
  services_start_time_ = context_.loop.get_time();
  return absl::OkStatus();
}

}  // namespace subspace
