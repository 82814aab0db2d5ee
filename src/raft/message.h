#pragma once

#include <variant>

#include <boost/container/small_vector.hpp>

#include "common/status.h"
#include "raft/entry.h"

namespace subspace {

// Without entries, this is a heartbeat, a probe or a new commit index.
struct AppendRequest {
  LogPosition previous;
  LogIndex commit_index;
  // Raised by the leader whenever it needs a response. A response that carries a sequence was sent
  // after the leader reached it, which confirms reads and fences delayed responses.
  uint64_t sequence = 0;
  boost::container::small_vector<RaftEntry, 1> entries;
  // Every member has stored the log up to here, so no future leader needs those entries.
  LogIndex replicated_index;
};

struct AppendResponse {
  uint64_t sequence = 0;
  LogIndex match_index;  // durable, and equal to the leader's log up to here
};

struct AppendRejection {
  uint64_t sequence = 0;
  LogPosition hint;  // the follower's last entry that may still match
};

enum class VoteKind : uint8_t { kPreVote = 0, kElection = 1, kTransfer = 2 };

// An `incarnation` names one Raft object. A response echoes it, so that a restarted replica
// ignores the responses to its predecessor's requests.
struct VoteRequest {
  VoteKind kind = VoteKind::kPreVote;
  uint64_t incarnation = 0;
  LogPosition last_position;
};

struct VoteResponse {
  VoteKind kind = VoteKind::kPreVote;
  uint64_t incarnation = 0;
  bool is_granted = false;
};

struct TimeoutNow {};

struct ReadIndexRequest {
  uint64_t incarnation = 0;
  uint64_t read_id = 0;
};

struct ReadIndexResponse {
  uint64_t incarnation = 0;
  uint64_t read_id = 0;
  LogIndex index;
};

struct RecoveryRequest {
  uint64_t nonce = 0;
};

// A node without a replica of the group answers with just the request's nonce.
struct RecoveryResponse {
  uint64_t nonce = 0;
  bool has_replica = false;
  bool is_leader = false;
  LogPosition last_position;
  LogPosition commit_position;
  RaftConfiguration committed_configuration;
  RaftConfiguration latest_configuration;
};

struct RaftMessage {
  // The order of the alternatives is part of the wire format.
  using Body = std::variant<AppendRequest, AppendResponse, AppendRejection, VoteRequest,
                            VoteResponse, TimeoutNow, ReadIndexRequest, ReadIndexResponse,
                            RecoveryRequest, RecoveryResponse>;

  NodeId peer;  // the recipient of an outgoing message, or the sender of an incoming one
  Term term;
  Body body;
};

// Appends `message`, without its peer, to `output`. The encoding is versioned and self-delimiting.
void encode_raft_message(const RaftMessage& message, std::string& output);
StatusOr<RaftMessage> decode_raft_message(NodeId sender, ByteReader& reader);

}  // namespace subspace
