#include "raft/entry.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace subspace {
namespace {

// Version 1 of a configuration continues with its number of voters, which is lower than this.
// Version 2 is written only for a joint configuration, version 3 for a suspension, and version 4
// once the group has moved.
constexpr char kConfigurationVersion2Tag = 0x42;
constexpr char kConfigurationVersion3Tag = 0x43;
constexpr char kConfigurationVersion4Tag = 0x44;
static_assert(kConfigurationVersion2Tag > kMaxRaftMembers);

void encode_nodes(const std::vector<NodeId>& nodes, std::string& output) {
  append_varint(output, nodes.size());
  for (const NodeId node : nodes) append_varint(output, node.value);
}

bool decode_nodes(ByteReader& reader, std::vector<NodeId>& nodes) {
  const uint64_t node_count = reader.read_varint();
  if (node_count > kMaxRaftMembers) return false;
  for (uint64_t previous_id = 0; nodes.size() < node_count;) {
    const uint64_t id = reader.read_varint();
    if (id <= previous_id || id > std::numeric_limits<uint32_t>::max()) return false;
    nodes.emplace_back(id);
    previous_id = id;
  }
  return !reader.has_failed();
}

bool is_valid_configuration_entry(const RaftEntry& entry) {
  ByteReader reader(entry.get_data());
  const auto configuration = decode_configuration(reader);
  return configuration && reader.is_empty() && configuration->index == entry.index &&
         !configuration->voters.empty();
}

}  // namespace

bool RaftConfiguration::is_voter(NodeId node) const {
  return std::ranges::binary_search(voters, node);
}

bool RaftConfiguration::is_learner(NodeId node) const {
  return std::ranges::binary_search(learners, node);
}

std::vector<NodeId> RaftConfiguration::get_members() const {
  std::vector<NodeId> members = voters;
  members.insert(members.end(), learners.begin(), learners.end());
  return members;
}

bool RaftConfiguration::can_suspend(NodeId node) const {
  if (node == suspended_node) return is_suspension_ending;
  return is_voter(node) && voters.size() >= 3 && learners.empty() && swapped_voters.empty();
}

void encode_log_position(LogPosition position, std::string& output) {
  append_varint(output, position.term.value);
  append_varint(output, position.index.value);
}

LogPosition decode_log_position(ByteReader& reader) {
  return {Term(reader.read_varint()), LogIndex(reader.read_varint())};
}

void encode_configuration(const RaftConfiguration& configuration, std::string& output) {
  append_varint(output, configuration.index.value);
  if (configuration.placement_version != 0) {
    output.push_back(kConfigurationVersion4Tag);
    append_varint(output, configuration.placement_version);
  }
  if (configuration.suspended_node != NodeId()) {
    output.push_back(kConfigurationVersion3Tag);
    append_varint(output, configuration.suspended_node.value);
    append_varint(output, configuration.is_suspension_ending);
  }
  if (!configuration.swapped_voters.empty()) {
    output.push_back(kConfigurationVersion2Tag);
    encode_nodes(configuration.swapped_voters, output);
  }
  encode_nodes(configuration.voters, output);
  encode_nodes(configuration.learners, output);
}

std::optional<RaftConfiguration> decode_configuration(ByteReader& reader) {
  RaftConfiguration result{.index = LogIndex(reader.read_varint())};
  if (reader.get_remainder().starts_with(kConfigurationVersion4Tag)) {
    reader.read_varint();
    result.placement_version = reader.read_varint();
  }
  if (reader.get_remainder().starts_with(kConfigurationVersion3Tag)) {
    reader.read_varint();
    const uint64_t id = reader.read_varint();
    const uint64_t is_ending = reader.read_varint();
    if (id == 0 || !std::in_range<uint32_t>(id) || is_ending > 1) return std::nullopt;
    result.suspended_node = NodeId(id);
    result.is_suspension_ending = is_ending == 1;
  }
  if (reader.get_remainder().starts_with(kConfigurationVersion2Tag)) {
    reader.read_varint();
    if (!decode_nodes(reader, result.swapped_voters) || result.swapped_voters.size() != 2) {
      return std::nullopt;
    }
  }
  const auto is_voter = [&](NodeId node) { return result.is_voter(node); };
  if (!decode_nodes(reader, result.voters) || !decode_nodes(reader, result.learners) ||
      std::ranges::any_of(result.learners, is_voter) ||
      !std::ranges::all_of(result.swapped_voters, is_voter) ||
      (result.suspended_node != NodeId() && !result.is_learner(result.suspended_node))) {
    return std::nullopt;
  }
  return result;
}

void encode_raft_entry(const RaftEntry& entry, std::string& output) {
  encode_log_position(entry.get_position(), output);
  append_signed_varint(output, entry.time.value);
  append_varint(output, static_cast<uint8_t>(entry.type));
  append_length_prefixed(output, entry.get_data());
}

std::optional<RaftEntry> decode_raft_entry(ByteReader& reader) {
  const LogPosition position = decode_log_position(reader);
  const ClusterTime time(reader.read_signed_varint());
  const uint64_t type = reader.read_varint();
  const std::string_view data = reader.read_length_prefixed();
  if (reader.has_failed() || type > static_cast<uint8_t>(RaftEntryType::kConfiguration)) {
    return std::nullopt;
  }
  RaftEntry entry{position.term, position.index, time, static_cast<RaftEntryType>(type)};
  if (!data.empty()) entry.data = std::make_shared<const std::string>(data);
  if (entry.type == RaftEntryType::kConfiguration && !is_valid_configuration_entry(entry)) {
    return std::nullopt;
  }
  return entry;
}

void encode_snapshot_metadata(const SnapshotMetadata& metadata, std::string& output) {
  encode_log_position(metadata.position, output);
  append_signed_varint(output, metadata.time.value);
  encode_configuration(metadata.configuration, output);
}

std::optional<SnapshotMetadata> decode_snapshot_metadata(ByteReader& reader) {
  const LogPosition position = decode_log_position(reader);
  const ClusterTime time(reader.read_signed_varint());
  auto configuration = decode_configuration(reader);
  if (!configuration || configuration->index > position.index) return std::nullopt;
  return SnapshotMetadata{position, time, *std::move(configuration)};
}

}  // namespace subspace
