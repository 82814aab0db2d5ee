#include "common/path_counter.h"
#include "simulated_fixture.h"

namespace subspace {
namespace {

using testing::ElementsAre;

class ChatDeliveryTest : public SimulatedClusterTest {
 protected:
  static constexpr uint64_t kGroupCount = 4;
  static constexpr uint64_t kMemberCount = 4;

  // Connects players 1 to kMemberCount to node 4, which holds no data.
  void connect_members() {
    options_.gateway_node_count = 1;
    operator_ = &connect_to_node(Identity::make_operator(), 0);
    for (uint64_t id = 1; id <= kMemberCount; ++id) {
      members_.push_back(&connect_to_node({PlayerId(id)}, 3));
    }
  }

  // `field` is add_group_ids or remove_group_ids.
  void change_groups(std::string_view field) {
    for (uint64_t id = 1; id <= kMemberCount; ++id) {
      EXPECT_GRANTED(operator_->call_operator(format_message<v1::OperatorRequest>(
          "change_account <player_id: {} {}: [1, 2, 3, 4]>", id, field)));
    }
  }

  // Sends each member's `kind` request for each group, with the replies going to replies_.
  void send_group_requests(std::string_view kind) {
    for (BlockingClient* member : members_) {
      for (uint64_t group = 1; group <= kGroupCount; ++group) {
        member->get_client().send(format_message("{} <channel <group_id: {}>>", kind, group),
                                  [this](const v1::Reply& reply) { replies_.push_back(reply); });
      }
    }
  }

  // Node 4 hears nothing from `node` during `action` and shortly after, but from all others.
  void run_with_delayed_link(const std::string& node, const std::function<void()>& action) {
    replies_.clear();
    simulation_.get_network().partition_one_way({node}, {"node4"});
    action();
    run_for(150ms);
    simulation_.get_network().heal();
    run_for(2s);
    EXPECT_EQ(replies_.size(), kMemberCount * kGroupCount);
  }

  static std::vector<std::string> list_texts(const BlockingClient& player) {
    std::vector<std::string> texts;
    for (const auto& message : player.get_chat_messages()) texts.push_back(message.text());
    return texts;
  }

  BlockingClient* operator_ = nullptr;
  std::vector<BlockingClient*> members_;
  std::vector<v1::Reply> replies_;
};

TEST_F(ChatDeliveryTest, RemovedMemberGetsNothingWhileTheRemovalIsDelayed) {
  connect_members();
  change_groups("add_group_ids");
  run_for(1s);
  send_group_requests("join_channel");
  run_for(1s);
  for (const char* node : {"node1", "node2", "node3"}) {
    change_groups("add_group_ids");
    run_for(1s);
    const auto count_messages = [this] {
      size_t count = 0;
      for (const BlockingClient* member : members_) count += member->get_chat_messages().size();
      return count;
    };
    const size_t previous_count = count_messages();
    run_with_delayed_link(node, [this] {
      change_groups("remove_group_ids");
      for (uint64_t group = 1; group <= kGroupCount; ++group) {
        EXPECT_GRANTED(operator_->call_operator(format_message<v1::OperatorRequest>(
            "announce <channel <group_id: {}> text: 'private'>", group)));
      }
      send_group_requests("read_chat");
    });
    EXPECT_EQ(count_messages(), previous_count) << node;
    for (const v1::Reply& reply : replies_) EXPECT_REFUSED(reply, PERMISSION_DENIED);
  }
}

TEST_F(ChatDeliveryTest, NewMemberIsNotRefusedWhileTheAdditionIsDelayed) {
  connect_members();
  for (const char* node : {"node1", "node2", "node3"}) {
    change_groups("remove_group_ids");
    run_for(1s);
    run_with_delayed_link(node, [this] {
      change_groups("add_group_ids");
      send_group_requests("join_channel");
    });
    for (const v1::Reply& reply : replies_) EXPECT_GRANTED(reply);
  }
}

TEST_F(ChatDeliveryTest, DeliveryContinuesWithoutAGapAfterReadmission) {
  options_.settings.set_max_joined_channels(1);
  BlockingClient& member = create_player(1);
  const v1::Channel group = make_channel(GroupId(1));
  EXPECT_GRANTED(call_operator("change_account <player_id: 1 add_group_ids: 1>"));
  EXPECT_GRANTED(member.join_channel(group));
  EXPECT_GRANTED(member.send_chat(group, "before"));
  run_for(1s);
  EXPECT_GRANTED(call_operator("change_account <player_id: 1 remove_group_ids: 1>"));
  EXPECT_GRANTED(call_operator("announce <channel <group_id: 1> text: 'between'>"));
  run_for(10s);
  EXPECT_THAT(list_texts(member), ElementsAre("before"));
  EXPECT_GRANTED(member.join_channel(make_channel("all")));

  EXPECT_GRANTED(call_operator("change_account <player_id: 1 add_group_ids: 1>"));
  EXPECT_GRANTED(member.send_chat(group, "after"));
  run_for(1s);
  EXPECT_THAT(list_texts(member), ElementsAre("before", "between", "after"));
}

TEST_F(ChatDeliveryTest, FailedJoinDoesNotCancelALaterOne) {
  options_.settings.set_request_timeout_ms(300);
  connect_members();
  BlockingClient& reader = *members_.front();
  int overlap_count = 0;
  for (int index = 0; index < 9; ++index) {
    std::vector<v1::ErrorCode> codes;
    simulation_.get_network().partition_one_way({fmt::format("node{}", index % 3 + 1)}, {"node4"});
    for (const Duration delay : {280ms, 90ms}) {
      reader.get_client().send(
          format_message("join_channel <channel <name: '{}'>>", index),
          [&](const v1::Reply& reply) { codes.push_back(reply.error().code()); });
      run_for(delay);
    }
    simulation_.get_network().heal();
    run_for(2s);
    ASSERT_EQ(codes.size(), 2U);
    if (codes[0] != v1::UNAVAILABLE || codes[1] != v1::ERROR_CODE_UNSPECIFIED) continue;
    ++overlap_count;
    const std::string name = std::to_string(index);
    EXPECT_GRANTED(reader.send_chat(make_channel(name), name));
    run_for(1s);
    EXPECT_THAT(list_texts(reader), testing::Contains(name));
  }
  EXPECT_GT(overlap_count, 0);
}

TEST_F(ChatDeliveryTest, ErasureIsAnnouncedToAGatewayThatWasDetached) {
  connect_members();
  BlockingClient& reader = *members_[0];
  const v1::Channel channel = make_channel("all");
  EXPECT_GRANTED(reader.join_channel(channel));
  EXPECT_GRANTED(connect_to_node({PlayerId(9)}, 0).send_chat(channel, "private"));
  run_for(200ms);
  simulation_.get_network().partition({"node1", "node2", "node3"}, {"node4"});
  EXPECT_GRANTED(
      operator_->call_operator(parse_message<v1::OperatorRequest>("erase_account <player_id: 9>")));
  simulation_.get_network().heal(/*reset_probability=*/1);
  run_for(1500ms);
  EXPECT_THAT(reader.get_chat_redactions(), testing::Not(testing::IsEmpty()));
  EXPECT_GRANTED(members_[1]->join_channel(channel, 0));
  run_for(1s);
  EXPECT_THAT(list_texts(*members_[1]), ElementsAre(""));
}

uint64_t count_backlog_reads() {
  return path_counter<"chat_backlog_read">.get_count() +
         path_counter<"chat_backlog_shared">.get_count();
}

TEST_F(ChatDeliveryTest, ReadersOfADetachedGatewayShareOneReadOfTheMissedMessages) {
  connect_members();
  for (uint64_t id = kMemberCount + 1; id <= 20; ++id)
    members_.push_back(&connect_to_node({PlayerId(id)}, 3));
  const v1::Channel channel = make_channel("all");
  for (BlockingClient* member : members_) EXPECT_GRANTED(member->join_channel(channel));
  BlockingClient& sender = connect_to_node({PlayerId(99)}, 0);
  const uint64_t previous_count = count_backlog_reads();

  simulation_.get_network().partition({"node1", "node2", "node3"}, {"node4"});
  for (const char* text : {"first", "private", "third"})
    EXPECT_GRANTED(sender.send_chat(channel, text));
  EXPECT_GRANTED(operator_->call_operator(
      parse_message<v1::OperatorRequest>("redact_chat <channel <name: 'all'> sequence: 2>")));
  simulation_.get_network().heal(/*reset_probability=*/1);
  run_for(1500ms);
  EXPECT_GRANTED(sender.send_chat(channel, "fourth"));
  run_for(200ms);
  for (BlockingClient* member : members_)
    EXPECT_THAT(list_texts(*member), ElementsAre("first", "", "third", "fourth"));
  EXPECT_EQ(count_backlog_reads() - previous_count, 1);
}

TEST_F(ChatDeliveryTest, ErasureRedactsChatThatIsInFlight) {
  constexpr int kChannelCount = 6;
  for (uint64_t id = 1; id <= 6; ++id) {
    BlockingClient& sender = create_player(id);
    bool is_erased = false;
    get_operator().get_client().send(
        format_message("operator_request <erase_account <player_id: {}>>", id),
        [&](const v1::Reply& reply) { is_erased = !reply.has_error(); });
    for (int index = 0; index < kChannelCount; ++index) {
      sender.get_client().send(format_message("send_chat <channel <name: '{}'> text: 'x'>", index));
    }
    ASSERT_TRUE(wait_until([&] { return is_erased; }));
  }
  run_for(1s);
  int message_count = 0;
  for (int index = 0; index < kChannelCount; ++index) {
    const v1::ChatResult page = call_operator("read_chat <channel <name: '{}'>>", index)->chat();
    message_count += page.messages_size();
    for (const v1::ChatMessage& message : page.messages()) EXPECT_EQ(message.text(), "");
  }
  EXPECT_GT(message_count, 0);
}

TEST_F(ChatDeliveryTest, BacklogsOfManyChannelsStayWithinTheFrameLimit) {
  constexpr int kChannelCount = 280;
  constexpr int kMessageCount = 4 * kChannelCount;
  options_.settings.set_max_joined_channels(kChannelCount);
  options_.settings.set_max_reads_per_second(kChannelCount);
  options_.settings.set_max_chat_bytes(16'384);
  options_.settings.set_max_page_size(100);
  const auto reader = connect_raw_player(1);
  for (int index = 0; index < kChannelCount; ++index) {
    EXPECT_GRANTED(reader->call(
        format_message("request_id: {} join_channel <channel <name: '{}'>>", index + 1, index)));
  }
  reader->get_connection().set_reading_paused(true);
  int reply_count = 0;
  v1::Request request;
  v1::Announce& announce = *request.mutable_operator_request()->mutable_announce();
  announce.set_text(std::string(16'384, 'x'));
  // The first messages congest the connection.
  for (const auto& [first, last] : {std::pair(0, 20), std::pair(20, kMessageCount)}) {
    for (int index = first; index < last; ++index) {
      announce.mutable_channel()->set_name(std::to_string(index % kChannelCount));
      get_operator().get_client().send(request, [&](const v1::Reply&) { ++reply_count; });
    }
    ASSERT_TRUE(wait_until([&, count = last] { return reply_count == count; }));
    run_for(200ms);
  }
  reader->get_connection().set_reading_paused(false);
  const auto count_messages = [&] { return reader->get_received().chat_messages_size(); };
  EXPECT_TRUE(wait_until([&] { return reader->is_closed() || count_messages() == kMessageCount; }));
  EXPECT_EQ(count_messages(), kMessageCount);
}

TEST_F(ChatDeliveryTest, RefusedGroupJoinDoesNotCountTowardTheChannelLimit) {
  options_.settings.set_max_joined_channels(1);
  BlockingClient& player = create_player(1);
  player.get_client().send(format_message("join_channel <channel <group_id: 1>>"));
  EXPECT_GRANTED(player.join_channel(format_message<v1::Channel>("name: 'all'")));
}

}  // namespace
}  // namespace subspace
