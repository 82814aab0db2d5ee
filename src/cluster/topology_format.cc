#include "cluster/topology_format.h"

#include <algorithm>

#include <fmt/core.h>
#include <xxhash.h>

#include "common/bytes.h"
#include "common/hash_map.h"

namespace subspace {

Status validate_topology(const internal::Topology& topology) {
  if (topology.format_version() != kTopologyFormatVersion) {
    return absl::FailedPreconditionError(
        fmt::format("topology format_version {} is not the supported version {}",
                    topology.format_version(), kTopologyFormatVersion));
  }
  if (topology.cluster_id() == 0 || topology.version() == 0) {
    return absl::InvalidArgumentError(
        fmt::format("topology cluster_id {:x} and version {} must be nonzero",
                    topology.cluster_id(), topology.version()));
  }
  HashSet<uint32_t> node_ids;
  for (const internal::NodeRecord& node : topology.nodes()) {
    if (node.id() == 0 || !node_ids.insert(node.id()).second) {
      return absl::InvalidArgumentError(
          fmt::format("topology node id {} must be nonzero and unique", node.id()));
    }
  }
  for (int group = 0; group < topology.placements_size(); ++group) {
    const internal::Placement& placement = topology.placements(group);
    auto nodes = placement.nodes();
    nodes.MergeFrom(placement.departing_nodes());
    nodes.MergeFrom(placement.target_nodes());
    for (const uint32_t node : nodes) {
      if (node_ids.contains(node)) continue;
      return absl::InvalidArgumentError(
          fmt::format("topology places group {} on unknown node {}", group, node));
    }
  }
  return absl::OkStatus();
}

const internal::NodeRecord* find_node_record(const internal::Topology& topology, NodeId node) {
  for (const internal::NodeRecord& record : topology.nodes()) {
    if (record.id() == node.value) return &record;
  }
  return nullptr;
}

std::string get_cluster_name(const internal::Topology& topology) {
  if (!topology.cluster_name().empty()) return topology.cluster_name();
  return fmt::format("{:016x}", topology.cluster_id());
}

const v1::Settings& get_founding_settings(const internal::Topology& topology) {
  return topology.settings_version() == 0 ? topology.settings() : topology.founding_settings();
}

bool is_fenced(const internal::Topology& topology, uint32_t node_id) {
  return std::ranges::count(topology.fenced_node_ids(), node_id) != 0;
}

size_t count_data_nodes(const internal::Topology& topology) {
  return std::ranges::count_if(topology.nodes(), [&](const internal::NodeRecord& record) {
    return !record.is_gateway_only() && !is_fenced(topology, record.id());
  });
}

std::string encode_message_file(const google::protobuf::MessageLite& message) {
  const std::string payload = message.SerializeAsString();
  std::string bytes;
  append_big_endian<uint64_t>(bytes, XXH3_64bits(payload.data(), payload.size()));
  return bytes + payload;
}

bool decode_message_file(std::string_view bytes, google::protobuf::MessageLite& message) {
  ByteReader reader(bytes);
  const auto checksum = reader.read_big_endian<uint64_t>();
  const std::string_view payload = reader.get_remainder();
  return !reader.has_failed() && checksum == XXH3_64bits(payload.data(), payload.size()) &&
         message.ParseFromArray(payload.data(), static_cast<int>(payload.size()));
}

StatusOr<internal::Topology> decode_topology_file(std::string_view bytes) {
  internal::Topology topology;
  if (!decode_message_file(bytes, topology)) {
    return absl::DataLossError(
        fmt::format("topology file of {} bytes does not match its checksum", bytes.size()));
  }
  SUBSPACE_RETURN_IF_ERROR(validate_topology(topology));
  return topology;
}

}  // namespace subspace
