#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "common/ids.h"
#include "common/time.h"

namespace subspace {

inline constexpr size_t kMaxRaftMembers = 16;

constexpr LogIndex operator+(LogIndex index, uint64_t count) {
  return LogIndex(index.value + count);
}
constexpr LogIndex operator-(LogIndex index, uint64_t count) {
  return LogIndex(index.value - count);
}

// Of two logs, the one whose last position is greater is more up to date.
struct LogPosition {
  friend constexpr auto operator<=>(LogPosition, LogPosition) = default;

  Term term;
  LogIndex index;
};

// The lists are sorted, and no voter is a learner. No voters means that the configuration is
// unknown.
struct RaftConfiguration {
  bool is_voter(NodeId node) const;
  bool is_learner(NodeId node) const;
  bool is_member(NodeId node) const { return is_voter(node) || is_learner(node); }
  std::vector<NodeId> get_members() const;
  // Whether the restart rule need not await `node` under this configuration.
  bool is_suspended(NodeId node) const { return node == suspended_node && !is_suspension_ending; }
  // At least two voters must remain, and a replica move comes first.
  bool can_suspend(NodeId node) const;
  // Whether `predicate` holds for a majority of the voters, or for each of the two majorities of a
  // joint configuration.
  template <typename Predicate>
  bool has_quorum(Predicate predicate) const {
    size_t voter_count = 0;
    for (const NodeId node : voters) voter_count += predicate(node) ? 1 : 0;
    if (swapped_voters.empty()) return voter_count > voters.size() / 2;
    // The smaller of the two counts is that without a swapped voter for which `predicate` holds.
    if (predicate(swapped_voters[0]) || predicate(swapped_voters[1])) --voter_count;
    return voter_count > (voters.size() - 1) / 2;
  }
  friend bool operator==(const RaftConfiguration&, const RaftConfiguration&) = default;

  LogIndex index;  // of the entry that holds this configuration
  std::vector<NodeId> voters;
  std::vector<NodeId> learners;
  // Empty, or two voters of which one replaces the other. The configuration is then joint: a quorum
  // is a majority of the voters without the first, and also of those without the second.
  std::vector<NodeId> swapped_voters;
  // Zero, or a learner that was demoted for its absence. The restart rule does not await it until
  // `is_suspension_ending`, which must be committed before the node is promoted again.
  NodeId suspended_node;
  bool is_suspension_ending = false;
  // The highest version of Raft::reconfigure() whose voters the group has reached. The nodes of
  // earlier versions may have deleted their replicas.
  uint64_t placement_version = 0;
};

// The values are part of the wire and disk formats.
enum class RaftEntryType : uint8_t { kCommand = 0, kTermStart = 1, kConfiguration = 2 };

struct RaftEntry {
  LogPosition get_position() const { return {term, index}; }
  std::string_view get_data() const { return data ? std::string_view(*data) : std::string_view(); }

  Term term;
  LogIndex index;
  ClusterTime time;  // never lower than that of the previous entry
  RaftEntryType type = RaftEntryType::kCommand;
  std::shared_ptr<const std::string> data;  // may be null if empty
};

// What Raft must know of a log prefix that a checkpoint or snapshot replaces.
struct SnapshotMetadata {
  LogPosition position;
  ClusterTime time;
  RaftConfiguration configuration;
};

struct RaftHardState {
  Term term;
  NodeId voted_for;
  LogIndex commit_index;  // a lower bound, which is stored only now and then
};

// The encoders append to `output`, and the decoders return nothing for malformed input. The
// enclosing message or file carries the format version.
void encode_log_position(LogPosition position, std::string& output);
LogPosition decode_log_position(ByteReader& reader);
void encode_configuration(const RaftConfiguration& configuration, std::string& output);
std::optional<RaftConfiguration> decode_configuration(ByteReader& reader);
void encode_raft_entry(const RaftEntry& entry, std::string& output);
std::optional<RaftEntry> decode_raft_entry(ByteReader& reader);
void encode_snapshot_metadata(const SnapshotMetadata& metadata, std::string& output);
std::optional<SnapshotMetadata> decode_snapshot_metadata(ByteReader& reader);

}  // namespace subspace
