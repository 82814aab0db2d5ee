#include "raft/message.h"

#include <random>

#include <gtest/gtest.h>

namespace subspace {
namespace {

const LogPosition kPosition{Term(3), LogIndex(300)};

RaftEntry make_entry(uint64_t term, uint64_t index, RaftEntryType type = RaftEntryType::kCommand) {
  return {Term(term), LogIndex(index), ClusterTime(9000), type,
          std::make_shared<std::string>("abc")};
}

std::string encode_body(RaftMessage::Body body) {
  std::string bytes;
  encode_raft_message({NodeId(1), Term(4), std::move(body)}, bytes);
  return bytes;
}

StatusOr<RaftMessage> decode_bytes(std::string_view bytes) {
  ByteReader reader(bytes);
  return decode_raft_message(NodeId(2), reader);
}

std::vector<std::string> encode_samples() {
  const RaftConfiguration configuration{LogIndex(5), {NodeId(1), NodeId(900)}, {NodeId(7)}};
  RaftConfiguration joint = configuration;
  joint.swapped_voters = joint.voters;
  joint.suspended_node = NodeId(7);
  joint.placement_version = 300;
  joint.is_suspension_ending = true;
  return {
      encode_body(
          AppendRequest{kPosition, LogIndex(299), 8, {make_entry(3, 301), make_entry(4, 302)}}),
      encode_body(AppendResponse{8, LogIndex(302)}),
      encode_body(AppendRejection{8, kPosition}),
      encode_body(VoteRequest{VoteKind::kTransfer, UINT64_MAX, kPosition}),
      encode_body(VoteResponse{VoteKind::kElection, 5, true}),
      encode_body(TimeoutNow{}),
      encode_body(ReadIndexRequest{5, 6}),
      encode_body(ReadIndexResponse{5, 6, LogIndex(7)}),
      encode_body(RecoveryRequest{5}),
      encode_body(RecoveryResponse{5, true, false, kPosition, kPosition, {}, configuration}),
      encode_body(RecoveryResponse{5, true, false, kPosition, kPosition, configuration, joint})};
}

TEST(RaftConfiguration, PlainEncodingIsThatOfVersion1) {
  const RaftConfiguration configuration{LogIndex(5), {NodeId(1), NodeId(2)}, {NodeId(7)}};
  const std::string_view version_1_bytes = "\x05\x02\x01\x02\x01\x07";
  ByteReader reader(version_1_bytes);
  EXPECT_EQ(decode_configuration(reader), configuration);
  std::string bytes;
  encode_configuration(configuration, bytes);
  EXPECT_EQ(bytes, version_1_bytes);
}

TEST(RaftConfiguration, JointQuorumIsAMajorityOfTheOldAndOfTheNewVoters) {
  const std::vector voters = {NodeId(1), NodeId(2), NodeId(3), NodeId(4)};
  const RaftConfiguration joint{.voters = voters, .swapped_voters = {NodeId(3), NodeId(4)}};
  const RaftConfiguration before{.voters = {NodeId(1), NodeId(2), NodeId(3)}};
  const RaftConfiguration after{.voters = {NodeId(1), NodeId(2), NodeId(4)}};
  for (uint32_t mask = 0; mask < 16; ++mask) {
    const auto is_in_set = [mask](NodeId node) { return (mask >> (node.value - 1) & 1) != 0; };
    EXPECT_EQ(joint.has_quorum(is_in_set),
              before.has_quorum(is_in_set) && after.has_quorum(is_in_set))
        << mask;
  }
}

TEST(RaftMessage, RoundTripsAndRejectsEveryTruncation) {
  for (const std::string& bytes : encode_samples()) {
    EXPECT_EQ(encode_body(decode_bytes(bytes).value().body), bytes);
    for (size_t size = 0; size < bytes.size(); ++size)
      EXPECT_FALSE(decode_bytes(bytes.substr(0, size)).ok());
  }
}

TEST(RaftMessage, RejectsAnUnknownVersion) {
  EXPECT_EQ(decode_bytes("\x09\x05\x01").status().message(),
            "Raft message from node 2 has format version 9; expected 1");
}

TEST(RaftMessage, RejectsEntriesThatNoLeaderSends) {
  for (const RaftEntry& entry : {make_entry(3, 302), make_entry(2, 301), make_entry(5, 301),
                                 make_entry(3, 301, RaftEntryType::kConfiguration)}) {
    EXPECT_FALSE(decode_bytes(encode_body(AppendRequest{kPosition, {}, 1, {entry}})).ok());
  }
}

TEST(RaftMessage, CorruptBytesAreRejectedOrDecodeToAValidMessage) {
  std::mt19937 random(1);
  for (const std::string& sample : encode_samples()) {
    for (int step = 0; step < 2000; ++step) {
      std::string bytes = sample;
      for (int count = 0; count <= step % 3; ++count)
        bytes[random() % bytes.size()] = static_cast<char>(random());
      const auto message = decode_bytes(bytes);
      if (!message.ok()) continue;
      std::string canonical_bytes;
      encode_raft_message(*message, canonical_bytes);
      EXPECT_TRUE(decode_bytes(canonical_bytes).ok());
    }
  }
}

}  // namespace
}  // namespace subspace
