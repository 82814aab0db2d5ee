#include "simulated_fixture.h"

namespace subspace {
namespace {

using testing::ElementsAre;

class ChatTest : public SimulatedClusterTest {
 protected:
  std::vector<std::string> collect_texts(const BlockingClient& player) {
    run_for(1s);
    std::vector<std::string> texts;
    for (const auto& message : player.get_chat_messages()) texts.push_back(message.text());
    return texts;
  }

  const v1::Channel channel_ = make_channel("all");
};

TEST_F(ChatTest, ReadersAtAnyTimeShareOneOrderAcrossReconnections) {
  std::vector<BlockingClient*> players;
  for (const int64_t id : {1, 2, 3}) {
    EXPECT_GRANTED(players.emplace_back(&create_player(id, 100 * id))->join_channel(channel_));
  }
  for (int index = 0; index < 300; ++index) {
    players[index % 3]->get_client().send(
        format_message("send_chat <channel <name: 'all'> text: 'é{}'>", index));
    run_for(index % 3 * 10ms);
    if (index % 70 == 0) simulation_.get_network().reset_connections("clients");
  }
  run_for(2s);
  const std::vector<std::string> texts = collect_texts(*players[0]);
  ASSERT_EQ(texts.size(), 300);
  EXPECT_EQ(collect_texts(*players[1]), texts);
  EXPECT_EQ(collect_texts(*players[2]), texts);

  BlockingClient& late = create_player(4);
  EXPECT_EQ(late.read_chat(channel_, 10, 2)->messages(1).text(), texts[11]);
  EXPECT_EQ(late.join_channel(channel_, 50)->sequence(), 300);
  run_for(1s);
  EXPECT_GRANTED(late.leave_channel(channel_));
  EXPECT_GRANTED(late.send_chat(channel_, "after leaving"));
  EXPECT_EQ(collect_texts(late), std::vector(texts.begin() + 50, texts.end()));
}

TEST_F(ChatTest, PrivateChannelsAreReadOnlyByTheirMembers) {
  BlockingClient& member = create_player(1);
  BlockingClient& other = create_player(2);
  const v1::Channel group = make_channel(GroupId(1));
  const v1::Channel direct = make_channel(PlayerId(1));
  EXPECT_GRANTED(call_operator("change_account <player_id: 1 add_group_ids: 1>"));
  for (const v1::Channel& channel : {group, direct}) {
    EXPECT_GRANTED(member.join_channel(channel));
    EXPECT_REFUSED(other.join_channel(channel, 0), PERMISSION_DENIED);
    EXPECT_REFUSED(other.read_chat(channel), PERMISSION_DENIED);
    EXPECT_EQ(member.send_chat(channel, "private")->sequence(), 1);
  }
  EXPECT_REFUSED(other.send_chat(group, "x"), PERMISSION_DENIED);
  EXPECT_THAT(collect_texts(other), testing::IsEmpty());

  EXPECT_GRANTED(call_operator("change_account <player_id: 2 add_group_ids: 1>"));
  EXPECT_GRANTED(call_operator("change_account <player_id: 1 remove_group_ids: 1>"));
  EXPECT_GRANTED(other.send_chat(group, "after the removal"));
  EXPECT_REFUSED(member.read_chat(group), PERMISSION_DENIED);
  EXPECT_THAT(collect_texts(member), ElementsAre("private", "private"));
}

TEST_F(ChatTest, BlockingStopsDirectMessages) {
  BlockingClient& recipient = create_player(1);
  BlockingClient& sender = create_player(2);
  EXPECT_GRANTED(recipient.block_player(PlayerId(2)));
  EXPECT_REFUSED(sender.send_chat(make_channel(PlayerId(1)), "blocked"), PERMISSION_DENIED);
  EXPECT_GRANTED(recipient.block_player(PlayerId(2), false));
  EXPECT_EQ(sender.send_chat(make_channel(PlayerId(1)), "unblocked")->sequence(), 1);
}

TEST_F(ChatTest, SlowModeAppliesToEachSender) {
  BlockingClient& sender = create_player(1);
  EXPECT_GRANTED(call_operator("configure_channel <channel <name: 'all'> slow_mode_ms: 5000>"));
  EXPECT_GRANTED(sender.send_chat(channel_, "first"));
  run_for(4800ms);
  EXPECT_REFUSED(sender.send_chat(channel_, "early"), RATE_LIMITED);
  EXPECT_GRANTED(create_player(2).send_chat(channel_, "other sender"));
  run_for(200ms);
  EXPECT_GRANTED(sender.send_chat(channel_, "second"));
}

TEST_F(ChatTest, ReadOfAnExpiredRangeSaysSo) {
  options_.settings.set_chat_retention_ms(10'000);
  BlockingClient& player = create_player(1);
  EXPECT_GRANTED(player.send_chat(channel_, "old"));
  run_for(9s);
  EXPECT_EQ(player.read_chat(channel_)->messages_size(), 1);
  EXPECT_TRUE(poll_until([&] { return player.read_chat(channel_)->expired_sequence() == 1; }, 90s));
  EXPECT_EQ(player.send_chat(channel_, "new")->sequence(), 2);
  EXPECT_EQ(player.join_channel(channel_, 0)->expired_sequence(), 1);
  EXPECT_THAT(collect_texts(player), ElementsAre("new"));
}

TEST_F(ChatTest, RedactionKeepsTheSequenceAndReachesAllReaders) {
  BlockingClient& player = create_player(1);
  EXPECT_GRANTED(player.join_channel(channel_));
  for (const char* text : {"secret", "public"}) EXPECT_GRANTED(player.send_chat(channel_, text));
  run_for(1s);
  EXPECT_GRANTED(call_operator("redact_chat <channel <name: 'all'> sequence: 1>"));
  EXPECT_REFUSED(call_operator("redact_chat <channel <name: 'all'> sequence: 3>"), NOT_FOUND);
  EXPECT_TRUE(player.read_chat(channel_)->messages(0).is_redacted());
  EXPECT_GRANTED(player.join_channel(channel_, 0));
  EXPECT_THAT(collect_texts(player), ElementsAre("secret", "public", "", "public"));
  EXPECT_EQ(player.get_chat_redactions().size(), 1);
}

TEST_F(ChatTest, SlowReaderIsDisconnectedAndDelaysNobody) {
  const auto slow = connect_raw_player(1);
  EXPECT_GRANTED(slow->call(format_message("request_id: 1 join_channel <channel <name: 'all'>>")));
  slow->get_connection().set_reading_paused(true);
  BlockingClient& player = create_player(2);
  EXPECT_GRANTED(player.join_channel(channel_));
  for (const UniverseTime end_time = player.get_time() + 22s; player.get_time() < end_time;) {
    slow->send_requests({});
    EXPECT_GRANTED(player.send_chat(channel_, std::string(2048, 'x')));
    run_for(50ms);
    EXPECT_GRANTED(player.receive_chat(100ms));
  }
  slow->get_connection().set_reading_paused(false);
  EXPECT_EQ(slow->wait_until_closed().code(), v1::SLOW_READER);
  for (uint64_t sequence = 1; const auto& message : slow->get_received().chat_messages()) {
    ASSERT_EQ(message.sequence(), sequence++);
  }
}

}  // namespace
}  // namespace subspace
