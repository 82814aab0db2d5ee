#include "cluster/peer_frame.h"
#include "fuzz_target.h"
#include "raft/message.h"

namespace subspace {
namespace {

std::string encode_message(const RaftMessage& message) {
  std::string bytes;
  encode_raft_message(message, bytes);
  return bytes;
}

StatusOr<RaftMessage> decode_message(std::string_view bytes) {
  ByteReader reader(bytes);
  return decode_raft_message(NodeId(1), reader);
}

void check_raft_message(std::string_view input) {
  const StatusOr<RaftMessage> message = decode_message(input);
  if (!message.ok()) return;
  const std::string bytes = encode_message(*message);
  SUBSPACE_CHECK(encode_message(decode_message(bytes).value()) == bytes);
}

}  // namespace

std::vector<std::string> make_seed_inputs() {
  const RaftEntry entry{
      .term = Term(2), .index = LogIndex(1), .data = std::make_shared<std::string>("command")};
  const RaftConfiguration configuration{LogIndex(1), {NodeId(1), NodeId(2)}, {NodeId(3)}};
  std::vector<std::string> inputs = {encode_peer_hello({5, NodeId(1), 6})};
  PeerFrameBuilder frame;
  for (const RaftMessage::Body& body : std::vector<RaftMessage::Body>{
           AppendRequest{.entries = {entry}}, VoteRequest{}, ReadIndexResponse{},
           RecoveryResponse{.has_replica = true, .latest_configuration = configuration}}) {
    inputs.push_back(encode_message({.term = Term(2), .body = body}));
    frame.append({Service::kRouting}, inputs.back());
  }
  inputs.emplace_back(frame.finish(1, ClusterTime(1000)));
  return inputs;
}

void check_input(std::string_view input) {
  decode_peer_hello(input).IgnoreError();
  check_raft_message(input);
  PeerFrame frame;
  if (!decode_peer_frame(input, frame)) return;
  for (const PeerMessage& message : frame.messages) check_raft_message(message.bytes);
}

}  // namespace subspace
