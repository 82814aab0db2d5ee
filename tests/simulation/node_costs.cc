#include "simulation/node_costs.h"

#include <sys/resource.h>

#include <numeric>

namespace subspace {

void count_node_costs(RunContext& context) {
  NetworkFabric& network = context.simulation.get_network();
  const uint64_t elapsed_ms = context.simulation.get_time() / 1ms;
  std::map<std::string, std::vector<uint64_t>> samples;
  for (const NodeId id : context.cluster.list_nodes()) {
    const std::string& host_name = context.cluster.get_machine(id).get_host_name();
    const std::string prefix =
        context.cluster.get_record(id).is_gateway_only() ? "gateway_node." : "data_node.";
    const TrafficCounts traffic = network.get_traffic(host_name);
    samples[prefix + "sent_frames_per_second"].push_back(traffic.frame_count * 1000 / elapsed_ms);
    samples[prefix + "sent_bytes_per_second"].push_back(traffic.byte_count * 1000 / elapsed_ms);
    samples[prefix + "connections"].push_back(network.get_open_connection_count(host_name));
  }
  Counts& counts = context.result.counts;
  for (const auto& [name, values] : samples) {
    counts[name + "_mean"] = std::reduce(values.begin(), values.end()) / values.size();
    counts[name + "_max"] = std::ranges::max(values);
  }
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  counts["total.peak_memory_kib_per_node"] = usage.ru_maxrss / context.cluster.list_nodes().size();
}

}  // namespace subspace
