#include "cluster/paced_send_queue.h"
#include "cluster_fixture.h"
#include "subspace/internal/peer.pb.h"

namespace subspace {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST(PeerFrameTest, RoundTripsAndRejectsDamage) {
  PeerFrameBuilder builder;
  builder.append({Service::kRouting}, make_topology(9));
  std::string bytes(builder.finish(3, ClusterTime(99)));
  PeerFrame frame;
  ASSERT_TRUE(decode_peer_frame(bytes, frame));
  EXPECT_EQ(frame.sequence, 3);
  EXPECT_EQ(frame.cluster_time, ClusterTime(99));
  EXPECT_EQ(frame.messages.at(0).bytes, make_topology(9).SerializeAsString());

  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_EQ(decode_peer_frame(bytes.substr(0, size), frame), size == kPeerFrameHeaderBytes);
  }
  bytes[kPeerFrameHeaderBytes] = kServiceCount;
  EXPECT_FALSE(decode_peer_frame(bytes, frame));
  EXPECT_FALSE(decode_peer_frame(builder.finish(3, ClusterTime(-1)), frame));
}

TEST(PeerFrameTest, UnknownProtocolVersionIsNamed) {
  internal::PeerHello hello;
  hello.set_protocol_version(99);
  EXPECT_THAT(decode_peer_hello(hello.SerializeAsString()).status().ToString(),
              testing::AllOf(HasSubstr("protocol_version 99"), HasSubstr("stop all nodes")));
}

using PeerMeshTest = ClusterFixture;

TEST_F(PeerMeshTest, EachPairHasOneConnectionExceptGateways) {
  start_cluster(3, 2);
  EXPECT_THAT(get_up_peers(2), ElementsAre(1, 3, 4, 5));
  EXPECT_THAT(get_up_peers(4), ElementsAre(1, 2, 3));
  const uint64_t connection_count = fabric_.get_traffic().connection_count;
  simulation_.run_for(30s);
  EXPECT_EQ(fabric_.get_open_connection_count("node2"), 4);
  EXPECT_EQ(fabric_.get_traffic().connection_count, connection_count);
}

TEST_F(PeerMeshTest, MessagesOfOneIterationShareAFrameThatRaisesTheClock) {
  start_cluster(2);
  TestNode& sender = get_node(1);
  TestNode& receiver = get_node(2);
  const ClusterTime time(1'000'000);
  receiver.recorder.on_receive = [&] { EXPECT_GE(receiver.clock.get_time(), time); };
  sender.clock.raise_to(time);
  const uint64_t frame_count = sender.mesh.get_counters().frames_sent;
  for (const char* text : {"a", "", "c"}) sender.send_text(2, text);
  ASSERT_TRUE(simulation_.run_until([&] { return !receiver.recorder.links[1].back().empty(); }));
  EXPECT_THAT(receiver.recorder.links[1].back(), ElementsAre("a", "", "c"));
  EXPECT_EQ(sender.mesh.get_counters().frames_sent, frame_count + 1);
}

TEST_F(PeerMeshTest, CarriesMessagesOfTheMaximumSize) {
  start_cluster(2);
  const std::vector messages(2, std::string(kMaxPeerMessageBytes, 'x'));
  for (const std::string& message : messages) get_node(1).send_text(2, message);
  simulation_.run_for(1s);
  EXPECT_TRUE(get_node(2).recorder.links[1].back() == messages);
}

TEST_F(PeerMeshTest, LocalMessagesArriveLaterAndInOrder) {
  TestNode& node = start_node(1);
  bool has_replied = false;
  node.recorder.on_receive = [&] {
    if (!std::exchange(has_replied, true)) node.send_text(1, "reply");
  };
  node.send_text(1, "a");
  node.send_text(1, "b");
  EXPECT_THAT(node.recorder.links, IsEmpty());
  simulation_.run_for(10ms);
  EXPECT_THAT(node.recorder.links[1], ElementsAre(ElementsAre("a", "b", "reply")));
}

TEST_F(PeerMeshTest, OneWayFailureIsDetectedAtBothEnds) {
  start_cluster(2);
  fabric_.partition_one_way({"node1"}, {"node2"});
  simulation_.run_for(1s);
  EXPECT_THAT(get_up_peers(1), IsEmpty());
  EXPECT_THAT(get_up_peers(2), IsEmpty());
  fabric_.heal();
  simulation_.run_for(500ms);
  EXPECT_THAT(get_up_peers(1), ElementsAre(2));
}

TEST_F(PeerMeshTest, HalfOpenAndResetConnectionsAreReplaced) {
  start_cluster(2);
  const auto& links = get_node(1).recorder.links[2];
  const size_t link_count = links.size();
  fabric_.make_connections_half_open("node1");
  simulation_.run_for(1100ms);
  EXPECT_EQ(links.size(), link_count + 1);
  fabric_.reset_connections("node1");
  simulation_.run_for(210ms);
  EXPECT_EQ(links.size(), link_count + 2);
}

TEST_F(PeerMeshTest, StallOfBothEndsKeepsTheLink) {
  start_cluster(2);
  const uint64_t reset_count = get_node(1).mesh.get_counters().link_resets;
  for (auto& [id, machine] : machines_) machine.pause_process();
  simulation_.run_for(10s);
  for (auto& [id, machine] : machines_) machine.resume_process();
  simulation_.run_for(2s);
  EXPECT_EQ(get_node(1).mesh.get_counters().link_resets, reset_count);
}

TEST_F(PeerMeshTest, MalformedMessageResetsTheLink) {
  start_cluster(2);
  get_node(1).send_text(2, "malformed");
  get_node(1).send_text(2, "never delivered");
  ASSERT_TRUE(simulation_.run_until([&] { return get_up_peers(1).empty(); }, 10ms));
  EXPECT_THAT(get_node(2).recorder.links[1].back(), ElementsAre("malformed"));
}

TEST_F(PeerMeshTest, QueueOverflowResetsTheLinkAfterSendReturns) {
  start_node(1, {.link = {.max_queued_bytes = 1000}});
  start_node(2);
  offer_topology(1, make_topology(2));
  for (int index = 0; index < 1000; ++index) get_node(1).send_text(2, "message");
  EXPECT_LT(get_node(1).mesh.get_queued_bytes(NodeId(2)), 1100);
  EXPECT_THAT(get_up_peers(1), ElementsAre(2));
  EXPECT_TRUE(simulation_.run_until([&] { return get_up_peers(1).empty(); }, 10ms));
}

TEST_F(PeerMeshTest, OneMessageMayExceedTheQueueBound) {
  start_node(1, {.link = {.max_queued_bytes = 1000}});
  start_node(2);
  offer_topology(1, make_topology(2));
  const std::vector<std::string> messages{std::string(5000, 'x'), "next"};
  for (const std::string& message : messages) get_node(1).send_text(2, message);
  simulation_.run_for(10ms);
  EXPECT_EQ(get_node(2).recorder.links[1].back(), messages);
}

TEST_F(PeerMeshTest, LateHandlerSeesTheLinkComeUp) {
  start_cluster(2);
  TestNode& node = get_node(1);
  const size_t link_count = node.recorder.links[2].size();
  node.mesh.set_handler(kTestService, nullptr);
  node.mesh.set_handler(kTestService, &node.recorder);
  simulation_.run_for(300ms);
  EXPECT_EQ(node.recorder.links[2].size(), link_count + 1);
}

TEST_F(PeerMeshTest, OtherClusterIsRefused) {
  internal::Topology other = make_topology(2);
  other.set_cluster_id(8);
  start_node(2);
  offer_topology(2, other);
  get_machine(2).kill_process();
  start_node(1);
  offer_topology(1, make_topology(2));
  start_node(2);
  simulation_.run_for(3s);
  EXPECT_GT(get_node(1).mesh.get_counters().frames_received, 0);
  for (const uint32_t id : {1, 2}) EXPECT_THAT(get_node(id).recorder.links, IsEmpty());
}

TEST_F(PeerMeshTest, OverrideReplacesTheDialedAddress) {
  start_node(1, {.listen_address = "node1:9999"});
  start_node(2, {.address_overrides = {{NodeId(1), "node1:9999"}}});
  internal::Topology topology = make_topology(2);
  topology.mutable_nodes(1)->set_peer_address("node2:1");
  offer_topology(2, topology);
  EXPECT_THAT(get_up_peers(2), ElementsAre(1));
}

TEST_F(PeerMeshTest, CutLinkIsRelayedUntilItHeals) {
  start_cluster(3, 1);
  fabric_.partition({"node1"}, {"node2", "node4"});
  simulation_.run_for(2s);
  EXPECT_THAT(get_up_peers(1), ElementsAre(2, 3, 4));
  EXPECT_EQ(get_node(1).mesh.count_relayed_links(), 2);

  const uint64_t reset_count = get_node(1).mesh.get_counters().link_resets;
  const std::vector<std::string> messages{"a", std::string(kMaxPeerMessageBytes, 'x'), "b"};
  for (const std::string& message : messages) get_node(4).send_text(1, message);
  simulation_.run_for(30s);
  EXPECT_TRUE(get_node(1).recorder.links[4].back() == messages);
  EXPECT_EQ(get_node(1).mesh.get_counters().link_resets, reset_count);

  fabric_.heal();
  simulation_.run_for(1s);
  EXPECT_THAT(get_up_peers(1), ElementsAre(2, 3, 4));
  EXPECT_EQ(get_node(1).mesh.count_relayed_links(), 0);
}

TEST_F(PeerMeshTest, PacedBurstResetsNeitherADirectLinkNorATunnelWithASlowSecondHop) {
  constexpr size_t kMaxQueuedBytes = 48 << 10;
  for (const uint32_t id : {1, 2, 3})
    start_node(id, {.link = {.max_queued_bytes = kMaxQueuedBytes}});
  offer_topology(1, make_topology(3));
  fabric_.partition({"node1"}, {"node2"});
  fabric_.set_frame_faults("node2", {.extra_latency = {10ms, 10ms}});
  simulation_.run_for(2s);
  TestNode& sender = get_node(1);
  ASSERT_EQ(sender.mesh.count_relayed_links(), 1);
  const uint64_t reset_count = sender.mesh.get_counters().link_resets;

  const std::vector<std::string> messages(10, std::string(2 * kMaxQueuedBytes, 'x'));
  for (const uint32_t peer : {2, 3}) {
    PacedSendQueue queue(get_machine(1).get_loop(),
                         [&] { return sender.mesh.is_congested(NodeId(peer)); });
    for (const std::string& message : messages) {
      queue.run_when_uncongested([&] { sender.send_text(peer, message); });
    }
    simulation_.run_for(10s);
    EXPECT_TRUE(get_node(peer).recorder.links[1].back() == messages);
  }
  EXPECT_EQ(sender.mesh.get_counters().link_resets, reset_count);
}

TEST_F(PeerMeshTest, RelayedLinkOutlivesEitherRelay) {
  start_cluster(4);
  fabric_.partition_one_way({"node1"}, {"node2"});
  for (const uint32_t id : {3, 4, 3}) {
    get_machine(id).kill_process();
    simulation_.run_for(1500ms);
    EXPECT_THAT(get_up_peers(1), ElementsAre(2, 7 - id));
    start_node(id);
    simulation_.run_for(1s);
  }
}

TEST_F(PeerMeshTest, ResetConnectionIsNotRelayed) {
  start_cluster(3);
  const size_t link_count = get_node(1).recorder.links[2].size();
  get_node(1).send_text(2, "malformed");
  simulation_.run_for(3s);
  EXPECT_EQ(get_node(1).recorder.links[2].size(), link_count + 1);
}

class PeerMeshFaultTest : public testing::WithParamInterface<int>, public ClusterFixture {
 protected:
  PeerMeshFaultTest() : ClusterFixture(GetParam()) {}

  void inject_fault(uint64_t random) {
    const uint32_t id = 1 + random % 3;
    const std::string host = get_machine(id).get_host_name();
    switch (random / 3 % 6) {
      case 0:
        return fabric_.set_frame_faults(host, {0.02, 0.2, {0ms, 30ms}});
      case 1:
        return fabric_.partition_one_way({host}, {get_machine(id % 3 + 1).get_host_name()});
      case 2:
        return fabric_.make_connections_half_open(host);
      case 3:
        return fabric_.reset_connections(host);
      default:
        return fabric_.heal(0.5);
    }
  }

  // Each message is its index among those sent on its link.
  void send_numbered_messages() {
    for (auto& [id, node] : nodes_) {
      for (const uint32_t peer : node.recorder.up_peers) {
        size_t& sent_count = sent_counts_[{id, peer, node.recorder.links[peer].size()}];
        node.send_text(peer, std::to_string(sent_count++));
      }
    }
  }

  std::map<std::tuple<uint32_t, uint32_t, size_t>, size_t> sent_counts_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, PeerMeshFaultTest, testing::Range(1, 21));

TEST_P(PeerMeshFaultTest, EachLinkDeliversAPrefixAndTheMeshRecovers) {
  start_cluster(3);
  for (int step = 0; step < 3000; ++step) {
    if (step % 40 == 0) inject_fault(get_machine(1).get_loop().generate_random());
    send_numbered_messages();
    simulation_.run_for(20ms);
  }
  fabric_.heal();
  for (auto& [id, machine] : machines_) fabric_.set_frame_faults(machine.get_host_name(), {});
  simulation_.run_for(3s);

  for (auto& [id, node] : nodes_) {
    EXPECT_EQ(node.recorder.up_peers.size(), 2);
    EXPECT_GT(node.mesh.get_counters().duplicate_frames, 0);
    for (const auto& [peer, links] : node.recorder.links) {
      for (const auto& messages : links) {
        for (size_t index = 0; index < messages.size(); ++index) {
          ASSERT_EQ(messages[index], std::to_string(index));
        }
      }
    }
  }
}

}  // namespace
}  // namespace subspace
