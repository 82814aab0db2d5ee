#include "support/network_fabric.h"

#include <utility>

#include "common/check.h"
#include "support/simulated_socket.h"

namespace subspace {

bool SimulatedHost::can_reach(const SimulatedHost& destination) const {
  if (!destination.is_powered) return false;
  if (this == &destination) return true;
  return !is_isolated && !destination.is_isolated &&
         !(destination.index < blocked_destinations.size() &&
           blocked_destinations[destination.index]);
}

void NetworkFabric::partition(const std::vector<std::string>& side,
                              const std::vector<std::string>& other_side) {
  block_paths(side, other_side);
  block_paths(other_side, side);
  scheduler_.count_fault("partition");
}

void NetworkFabric::partition_one_way(const std::vector<std::string>& sources,
                                      const std::vector<std::string>& destinations) {
  block_paths(sources, destinations);
  scheduler_.count_fault("one_way_partition");
}

void NetworkFabric::isolate_host(std::string_view host_name) {
  get_host(host_name).is_isolated = true;
  scheduler_.count_fault("host_isolated");
}

void NetworkFabric::heal(double reset_probability) {
  for (auto& [name, host] : hosts_) {
    host.is_isolated = false;
    host.blocked_destinations.clear();
  }
  retry_stalled_sockets(reset_probability);
}

void NetworkFabric::reset_connections(std::string_view host_name) {
  for (const auto& [id, socket] : get_host(host_name).open_sockets) socket->reset_both_ends();
}

void NetworkFabric::make_connections_half_open(std::string_view host_name) {
  for (const auto& [id, socket] : get_host(host_name).open_sockets) socket->make_half_open();
}

void NetworkFabric::set_frame_faults(std::string_view host_name, const FrameFaults& faults) {
  get_host(host_name).frame_faults = faults;
  if (faults.extra_latency.max > 0ns) scheduler_.count_fault("latency_raised");
}

TrafficCounts NetworkFabric::get_traffic() const {
  TrafficCounts total;
  for (const auto& [name, host] : hosts_) {
    total.frame_count += host.traffic.frame_count;
    total.byte_count += host.traffic.byte_count;
    total.connection_count += host.traffic.connection_count;
  }
  return total;
}

SimulatedHost& NetworkFabric::find_or_add_host(std::string_view name) {
  SimulatedHost host{.name = std::string(name), .index = hosts_.size()};
  const auto [entry, is_new] = hosts_.emplace(name, std::move(host));
  if (is_new) hosts_by_index_.push_back(&entry->second);
  return entry->second;
}

SimulatedHost* NetworkFabric::find_host(std::string_view name) {
  const auto entry = hosts_.find(name);
  return entry == hosts_.end() ? nullptr : &entry->second;
}

SimulatedHost* NetworkFabric::resolve_name(std::string_view name) {
  const auto records = dns_records_.find(name);
  if (records == dns_records_.end()) return find_host(name);
  return find_host(scheduler_.get_random().choose_element(records->second));
}

SimulatedHost& NetworkFabric::get_host(std::string_view name) {
  SimulatedHost* host = find_host(name);
  SUBSPACE_CHECK(host != nullptr);
  return *host;
}

void NetworkFabric::block_paths(const std::vector<std::string>& sources,
                                const std::vector<std::string>& destinations) {
  for (const std::string& source : sources) {
    std::vector<bool>& blocked = get_host(source).blocked_destinations;
    blocked.resize(hosts_.size());
    for (const std::string& destination : destinations) blocked[get_host(destination).index] = true;
  }
}

void NetworkFabric::retry_stalled_sockets(double reset_probability) {
  std::erase_if(stalled_sockets_,
                [&](const auto& socket) { return socket->try_resume(reset_probability); });
}

}  // namespace subspace
