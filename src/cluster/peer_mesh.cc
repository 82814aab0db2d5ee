#include "cluster/peer_mesh.h"

#include <algorithm>

#include "cluster/loop_network.h"
#include "cluster/topology_format.h"
#include "common/check.h"
#include "common/log.h"
#include "common/path_counter.h"
#include "subspace/internal/topology.pb.h"

namespace subspace {
namespace {

constexpr size_t kMaxLinks = 16384;
constexpr size_t kMaxLoggedFailures = 256;

bool is_in_other_cluster(const PeerIdentity& local, const PeerIdentity& peer) {
  return local.cluster_id != 0 && peer.cluster_id != 0 && peer.cluster_id != local.cluster_id;
}

}  // namespace

PeerMesh::PeerMesh(EventLoop& loop, Network& network, ClusterClock& clock, PeerMeshOptions options)
    : network_(network),
      options_(std::move(options)),
      context_{.loop = loop,
               .clock = clock,
               .owner = *this,
               .options = options_.link,
               .identity = {.node = options_.local_node, .boot_id = options_.boot_id}},
      dial_schedule_(loop, options_.local_node, options_.advertised_address,
                     options_.seed_addresses, options_.address_overrides),
      relay_(context_, *this),
      processes_(loop, *this, context_.identity,
                 [this](NodeId node) { on_process_replaced(node); }),
      exchange_(loop, std::bind_front(&PeerMesh::on_loop_message, this)),
      maintenance_timer_(loop, [this] { run_maintenance(); }),
      scope_(loop) {
  SUBSPACE_CHECK(options_.local_node != NodeId());
  handlers_[static_cast<size_t>(Service::kRelay)] = &relay_;
  handlers_[static_cast<size_t>(Service::kProcesses)] = &processes_;
}

// A tunnel that is destroyed must not send on a link that has been destroyed before it.
PeerMesh::~PeerMesh() {
  // A tunnel's destructor looks up its relay in up_links_, which must be empty but still alive.
  up_links_.clear();
  links_.clear();
}

Status PeerMesh::start() {
  auto on_accept = [this](std::unique_ptr<Connection> connection) {
    accept_connection(std::move(connection), NodeId());
  };
  SUBSPACE_ASSIGN_OR_RETURN(listener_, network_.listen(options_.listen_address, on_accept));
  maintenance_timer_.start_periodic(kPeerTickPeriod);
  dial_peers();
  return absl::OkStatus();
}

void PeerMesh::set_topology(const internal::Topology& topology) {
  // Peers check the incarnation only in a hello that names their cluster.
  if (std::exchange(context_.identity.cluster_id, topology.cluster_id()) == 0) {
    for (const auto& link : links_) link->mark_outdated();
  }
  context_.identity.cluster_name = get_cluster_name(topology);
  processes_.set_topology(topology);
  for (const uint32_t id : topology.removed_node_ids()) context_.removed_nodes.emplace(id);
  dial_schedule_.set_topology(topology);
  if (listener_ == nullptr) return;
  scope_.post([this] {
    close_obsolete_links();
    dial_peers();
  });
}

void PeerMesh::fence_node(NodeId node) {
  fenced_nodes_.insert(node);
  scope_.post([this] { close_obsolete_links(); });
}

void PeerMesh::set_suspension(Status reason) {
  suspension_ = std::move(reason);
  if (!suspension_.ok()) scope_.post([this] { close_obsolete_links(); });
}

std::vector<NodeId> PeerMesh::get_connected_peers() const {
  std::vector<NodeId> peers;
  for (const auto& [peer, link] : up_links_) peers.push_back(peer);
  std::ranges::sort(peers);
  return peers;
}

uint64_t PeerMesh::find_boot_id(NodeId node) const {
  const auto entry = boot_ids_.find(node);
  return entry == boot_ids_.end() ? 0 : entry->second;
}

size_t PeerMesh::count_relayed_links() const {
  return std::ranges::count_if(up_links_,
                               [](const auto& entry) { return entry.second->is_relayed(); });
}

void PeerMesh::set_handler(Service service, PeerHandler* handler) {
  handlers_.at(static_cast<size_t>(service)) = handler;
  if (handler == nullptr || up_links_.empty()) return;
  scope_.post([this] {
    for (const NodeId peer : get_connected_peers()) {
      close_link(*find_link(peer), absl::CancelledError("a local service has started"));
    }
  });
}

void PeerMesh::send(Endpoint peer, Service service, const google::protobuf::MessageLite& message) {
  enqueue_message(peer, service, message);
}

void PeerMesh::send_bytes(Endpoint peer, Service service, std::string_view message) {
  enqueue_message(peer, service, message);
}

bool PeerMesh::is_link_up(NodeId peer) const {
  return peer == options_.local_node || up_links_.contains(peer);
}

size_t PeerMesh::get_scene_loop_count(NodeId peer) const {
  if (peer == options_.local_node) return context_.identity.scene_loop_count;
  const auto link = up_links_.find(peer);
  return link == up_links_.end() ? 0 : link->second->get_peer().scene_loop_count;
}

size_t PeerMesh::get_queued_bytes(Endpoint peer) const {
  if (peer.node == options_.local_node) return exchange_.get_queued_bytes(peer.loop);
  const PeerLink* link = find_link(peer.node);
  return link == nullptr ? 0 : link->get_queued_bytes();
}

void PeerMesh::on_link_hello(PeerLink& link) {
  const NodeId peer = link.get_peer().node;
  const bool is_expected = !link.is_outgoing() || dial_schedule_.confirm_target(link, peer);
  if (const Status status = check_peer(link); !status.ok()) {
    if (on_cluster_replaced_ && up_links_.empty() &&
        is_in_other_cluster(context_.identity, link.get_peer()))
      on_cluster_replaced_(status);
    return close_link(link, status);
  }
  if (!is_expected) {
    return close_link(link, absl::FailedPreconditionError(fmt::format(
                                "node {} answered at the peer_address of another node", peer)));
  }
  if (!admit_process(link)) return;
  if (PeerLink* current = find_link(peer)) {
    SUBSPACE_COUNT_PATH("peer_link_duplicated");
    const Status reason = absl::CancelledError("superseded by another connection");
    if (!should_replace(*current, link)) return close_link(link, reason);
    close_link(*current, reason);
  }

  if (link.is_relayed()) {
    SUBSPACE_COUNT_PATH("peer_link_relayed");
    log_warning("node {}: link to node {} is up, but relayed by node {}", options_.local_node, peer,
                link.get_relay());
  } else {
    log_info("node {}: link to node {} is up", options_.local_node, peer);
  }
  up_links_[peer] = &link;
  if (!is_ephemeral(peer)) boot_ids_[peer] = link.get_peer().boot_id;
  announce_link(peer, &link);
}

bool PeerMesh::on_link_message(PeerLink& link, const PeerMessage& message) {
  const NodeId sender = link.get_peer().node;
  if (!fenced_nodes_.empty() && fenced_nodes_.contains(sender)) return true;
  const LoopIndex loop = message.receiver_loop;
  const Envelope envelope{
      {sender, message.sender_loop}, {options_.local_node, loop}, message.service, link.get_id()};
  if (loop == kMainLoop || loop == kAllLoops) {
    if (!handle_message(envelope, message.bytes)) return false;
  } else if (loop.value >= exchange_.get_loop_count()) {
    return false;
  } else if (exchange_.get_queued_bytes(loop) >
             options_.link.max_queued_bytes + kMaxPeerMessageBytes) {
    link.fail_later(absl::ResourceExhaustedError(fmt::format(
        "the input of loop {} exceeds max_queued_bytes {}", loop, options_.link.max_queued_bytes)));
  }
  if (loop != kMainLoop) send_to_loops(envelope, message.bytes);
  return true;
}

bool PeerMesh::handle_message(const Envelope& envelope, std::string_view message) {
  // An answer to the restart rule promises that the sender's predecessors stay refused, also after
  // a crash. Raft repeats its requests.
  if (envelope.service == Service::kReplication && !processes_.is_durable(envelope.sender.node))
    return true;
  PeerHandler* handler = handlers_[static_cast<size_t>(envelope.service)];
  return handler == nullptr || handler->on_message(envelope.sender, message);
}

void PeerMesh::on_link_failure(PeerLink& link, const Status& reason) { close_link(link, reason); }

PeerLink* PeerMesh::find_direct_link(NodeId peer) const {
  PeerLink* link = find_link(peer);
  return link == nullptr || link->is_relayed() ? nullptr : link;
}

void PeerMesh::accept_connection(std::unique_ptr<Connection> connection, NodeId relay) {
  if (links_.size() >= kMaxLinks || !check_accepts_links().ok()) return;
  add_link(std::move(connection), /*is_outgoing=*/false, relay);
}

PeerLink& PeerMesh::add_link(std::unique_ptr<Connection> connection, bool is_outgoing,
                             NodeId relay) {
  links_.push_back(std::make_unique<PeerLink>(context_, std::move(connection), is_outgoing, relay));
  return *links_.back();
}

void PeerMesh::close_link(PeerLink& link, const Status& reason) {
  const NodeId peer = link.get_peer().node;
  const bool was_up = find_link(peer) == &link;
  if (was_up) {
    log_info("node {}: link to node {} is down: {}", options_.local_node, peer,
             std::string(reason.message()));
  } else if (!link.is_relayed()) {
    log_failure(reason);
  }
  link.close();
  dial_schedule_.on_link_closed(link, was_up ? peer : NodeId());
  if (!was_up) return;

  up_links_.erase(peer);
  ++context_.counters.link_resets;
  announce_link(peer, nullptr);
}

void PeerMesh::announce_link(NodeId peer, const PeerLink* link) {
  for (LoopNetwork* network : loop_networks_) {
    network->submit_from_main_loop(
        [network, peer, state = link != nullptr ? link->get_shared_state() : nullptr] {
          network->set_link(peer, state);
        });
  }
  for (PeerHandler* handler : handlers_) {
    if (handler == nullptr) continue;
    link != nullptr ? handler->on_link_up(peer) : handler->on_link_down(peer);
  }
}

Status PeerMesh::check_peer(const PeerLink& link) const {
  const PeerIdentity& local = context_.identity;
  const PeerIdentity& peer = link.get_peer();
  if (is_in_other_cluster(local, peer)) {
    return absl::FailedPreconditionError(
        fmt::format("node {} has cluster_id {:016x}, expected {:016x}", peer.node, peer.cluster_id,
                    local.cluster_id));
  }
  // Otherwise the nodes of two clusters that share ids would keep replacing each other's links.
  if (!local.cluster_name.empty() && !peer.cluster_name.empty() &&
      peer.cluster_name != local.cluster_name) {
    return absl::FailedPreconditionError(
        fmt::format("node {} has cluster_name \"{}\", expected \"{}\"", peer.node,
                    peer.cluster_name, local.cluster_name));
  }
  // The gateway's next attempt may reach a member under the same seed name.
  if (is_ephemeral(local.node) && peer.cluster_id == 0)
    return absl::UnavailableError(fmt::format("node {} is in no cluster", peer.node));
  if (fenced_nodes_.contains(peer.node)) {
    SUBSPACE_COUNT_PATH("fenced_node_refused");
    return absl::FailedPreconditionError(fmt::format(
        "node {} was fenced by `cluster recover`; replace it with a node of a new id", peer.node));
  }
  SUBSPACE_RETURN_IF_ERROR(check_accepts_links());
  if (link.is_outdated()) return absl::CancelledError("a cluster_id or an incarnation has changed");
  if (peer.node != local.node) return absl::OkStatus();
  if (peer.boot_id == local.boot_id) return absl::CancelledError("the node dialed itself");
  return absl::FailedPreconditionError(fmt::format("another process has node id {}", peer.node));
}

// A refused link never comes up. The peer closes it once it has read the reason.
bool PeerMesh::admit_process(PeerLink& link) {
  const PeerIdentity& peer = link.get_peer();
  if (peer.cluster_id == 0 || context_.identity.cluster_id == 0) return true;
  processes_.record_incarnation(peer.node, peer.get_incarnation());
  if (peer.get_incarnation() == processes_.find_incarnation(peer.node)) return true;
  SUBSPACE_COUNT_PATH("replaced_process_refused");
  log_failure(absl::FailedPreconditionError(
      fmt::format("a later process has taken node id {}", peer.node)));
  link.mark_outdated();
  link.send({Service::kProcesses}, std::string_view(processes_.encode_incarnation(peer.node)));
  return false;
}

void PeerMesh::on_process_replaced(NodeId node) {
  if (node == options_.local_node) {
    for (const auto& link : links_) link->mark_outdated();
  } else if (PeerLink* link = find_link(node)) {
    link->mark_outdated();
  }
  if (is_link_up(node)) scope_.post([this] { close_obsolete_links(); });
  for (PeerHandler* handler : handlers_) {
    if (handler != nullptr) handler->on_process_replaced(node);
  }
}

// Both ends must keep the same connection when they dial each other at once.
bool PeerMesh::should_replace(const PeerLink& current, const PeerLink& candidate) const {
  if (current.is_outdated()) return true;
  if (candidate.is_relayed() != current.is_relayed()) return current.is_relayed();
  if (candidate.get_peer().boot_id != current.get_peer().boot_id) return true;
  // A node dials again only after it has closed its previous connection.
  if (candidate.is_outgoing() == current.is_outgoing()) return true;
  return candidate.is_outgoing() == (options_.local_node > candidate.get_peer().node);
}

PeerLink* PeerMesh::find_link(NodeId peer) const {
  const auto entry = up_links_.find(peer);
  return entry == up_links_.end() ? nullptr : entry->second;
}

// Attempts repeat several times a second, so each distinct failure is logged once.
void PeerMesh::log_failure(const Status& reason) {
  if (logged_failures_.size() >= kMaxLoggedFailures) logged_failures_.clear();
  if (absl::IsCancelled(reason) || !logged_failures_.emplace(std::string(reason.message())).second)
    return;
  if (absl::IsUnavailable(reason)) {
    log_info("node {}: peer connection failed: {}", options_.local_node,
             std::string(reason.message()));
  } else {
    log_warning("node {}: peer connection refused: {}", options_.local_node,
                std::string(reason.message()));
  }
}

void PeerMesh::run_maintenance() {
  for (const auto& link : links_) {
    if (!link->is_closed()) link->tick();
  }
  std::erase_if(links_, [](const auto& link) { return link->is_closed(); });
  dial_peers();
}

void PeerMesh::dial_peers() {
  if (!check_accepts_links().ok()) return;
  const MonotonicTime now = context_.loop.get_time();
  for (DialTarget& target : dial_schedule_.get_targets()) {
    if (target.link != nullptr || now < target.next_attempt_time) continue;
    // Any peer names the others, and a second connection to one would replace its link.
    if (target.is_seed && is_ephemeral(options_.local_node) && !up_links_.empty()) continue;
    if (target.is_relayed) {
      if (!is_link_up(target.node)) dial_through_relay(target);
    } else if (target.node != options_.local_node && find_direct_link(target.node) == nullptr &&
               find_direct_link(target.responder) == nullptr) {
      target.link = &add_link(network_.connect(target.address), /*is_outgoing=*/true, NodeId());
    }
  }
}

// A random relay spreads the load, and one that cannot reach the peer refuses within a round trip.
void PeerMesh::dial_through_relay(DialTarget& target) {
  std::vector<NodeId> relays = get_connected_peers();
  std::erase_if(relays, [this](NodeId node) { return find_link(node)->is_relayed(); });
  if (relays.empty()) return dial_schedule_.postpone_attempt(target);
  const NodeId relay = relays[context_.loop.generate_random() % relays.size()];
  target.link = &add_link(relay_.open_tunnel(relay, target.node), /*is_outgoing=*/true, relay);
}

// Only the end that dialed closes a link for membership, so a removed node learns of its removal.
void PeerMesh::close_obsolete_links() {
  for (const NodeId peer : get_connected_peers()) {
    PeerLink& link = *find_link(peer);
    if (const Status status = check_peer(link); !status.ok()) {
      close_link(link, status);
    } else if (link.is_outgoing() && !dial_schedule_.has_target(peer)) {
      close_link(link, absl::CancelledError("the topology has no such link"));
    }
  }
}

template <typename Message>
void PeerMesh::enqueue_message(Endpoint peer, Service service, const Message& message) {
  if (peer.node == options_.local_node) {
    send_to_loops({options_.local_node, peer, service}, message);
  } else if (PeerLink* link = find_link(peer.node)) {
    link->send({service, kMainLoop, peer.loop}, message);
  }
}

// Here kAllLoops omits the main loop, which has sent or handled the message.
template <typename Message>
void PeerMesh::send_to_loops(const Envelope& envelope, const Message& message) {
  if (envelope.receiver.loop != kAllLoops)
    return exchange_.send(envelope.receiver.loop, envelope, message);
  for (size_t index = 1; index < exchange_.get_loop_count(); ++index)
    exchange_.send(LoopIndex(index), envelope, message);
}

void PeerMesh::on_loop_message(const Envelope& envelope, std::string_view message) {
  if (envelope.receiver.node == options_.local_node) {
    if (fenced_nodes_.contains(options_.local_node)) return;
    if (!handle_message(envelope, message)) reject_message(envelope);
    return;
  }
  // The sender may not have seen the end of its link yet.
  PeerLink* link = find_link(envelope.receiver.node);
  if (link == nullptr || link->get_id() != envelope.link_id) return;
  link->send({envelope.service, envelope.sender.loop, envelope.receiver.loop}, message);
}

void PeerMesh::reject_message(const Envelope& envelope) {
  const std::string reason =
      fmt::format("malformed message for service {}", static_cast<int>(envelope.service));
  if (envelope.sender.node == options_.local_node)
    return log_error("node {}: local {}", options_.local_node, reason);
  PeerLink* link = find_link(envelope.sender.node);
  if (link != nullptr && link->get_id() == envelope.link_id)
    link->fail_later(absl::InvalidArgumentError(reason));
}

}  // namespace subspace
