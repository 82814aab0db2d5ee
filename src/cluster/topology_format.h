#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/ids.h"
#include "common/status.h"
#include "subspace/internal/topology.pb.h"

namespace subspace {

inline constexpr uint32_t kTopologyFormatVersion = 1;

// A gateway-only node without a configured id is ephemeral: each process draws an id from here on,
// starts with an empty disk, and joins and leaves by itself. See node/ephemeral_membership.h.
inline constexpr uint32_t kFirstEphemeralNodeId = 4'000'000'000;

inline bool is_ephemeral(NodeId node) { return node.value >= kFirstEphemeralNodeId; }
inline NodeId make_ephemeral_node_id(uint64_t random_bits) {
  return NodeId(kFirstEphemeralNodeId + random_bits % (UINT32_MAX - kFirstEphemeralNodeId));
}

using NodeIdList = google::protobuf::RepeatedField<uint32_t>;

// Requires kTopologyFormatVersion, a nonzero cluster_id and version, unique nonzero node ids, and
// placements that name only listed nodes.
Status validate_topology(const internal::Topology& topology);

const internal::NodeRecord* find_node_record(const internal::Topology& topology, NodeId node);

// A cluster that was founded without a name has its cluster_id in hexadecimal.
std::string get_cluster_name(const internal::Topology& topology);
// Those of settings_version 0.
const v1::Settings& get_founding_settings(const internal::Topology& topology);
bool is_fenced(const internal::Topology& topology, uint32_t node_id);
// Without fenced ones.
size_t count_data_nodes(const internal::Topology& topology);

// The file is the big-endian XXH3-64 of the encoded `message`, followed by that encoding.
std::string encode_message_file(const google::protobuf::MessageLite& message);
// Returns false if `bytes` are damaged.
bool decode_message_file(std::string_view bytes, google::protobuf::MessageLite& message);

inline std::string encode_topology_file(const internal::Topology& topology) {
  return encode_message_file(topology);
}
StatusOr<internal::Topology> decode_topology_file(std::string_view bytes);

}  // namespace subspace
