#include "node/address_announcer.h"

#include "cluster/topology_format.h"

namespace subspace {
namespace {

constexpr Duration kAnnouncementInterval = 500ms;

}  // namespace

AddressAnnouncer::AddressAnnouncer(NodeContext& node, ControlService& control)
    : node_(node), control_(control), timer_(node.loop, [this] { announce_addresses(); }) {
  if (node.options.mesh.advertised_address.empty()) return;
  node.topologies.add_listener([this](const internal::Topology& /*topology*/) {
    if (!timer_.is_running()) timer_.start_periodic(kAnnouncementInterval);
  });
}

void AddressAnnouncer::announce_addresses() {
  const NodeOptions& options = node_.options;
  const internal::NodeRecord* record =
      find_node_record(*node_.topologies.find_topology(), node_.id);
  if (record == nullptr || (record->peer_address() == options.mesh.advertised_address &&
                            record->client_address() == options.client_address &&
                            record->admin_url() == options.admin_url)) {
    return timer_.stop();
  }
  if (std::exchange(is_request_pending_, true)) return;
  internal::ControlRequest request;
  internal::SetAddresses& addresses = *request.mutable_set_addresses();
  addresses.set_node_id(node_.id.value);
  addresses.set_peer_address(options.mesh.advertised_address);
  addresses.set_client_address(options.client_address);
  addresses.set_admin_url(options.admin_url);
  control_.execute_request(request,
                           [this](const auto& /*result*/) { is_request_pending_ = false; });
}

}  // namespace subspace
