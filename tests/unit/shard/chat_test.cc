#include "shard/chat/channel_key.h"
#include "unit/shard/test_universe.h"

namespace subspace {
namespace {

class ChatTest : public TestUniverse {
 protected:
  ChatTest() { settings_.set_max_commands_per_second(1000); }

  v1::ErrorCode send(TestPlayer& sender, const v1::Channel& channel, std::string_view text) {
    return run_text(sender, "send_chat < channel < {} > text: '{}' >", channel.ShortDebugString(),
                    text);
  }

  // Moves all earlier messages of the lobby's shard out of memory.
  void evict_messages() {
    TestPlayer sender = add_player(shard_.value);
    for (size_t index = 0; index < ChatArchive::kTailSize; ++index) send(sender, lobby_, "filler");
    get_replica(shard_).write_checkpoint();
  }

  v1::ChatResult read(const v1::Channel& channel, uint64_t after_sequence = 0, uint32_t limit = 0) {
    auto request = parse_text<v1::ReadChat>("after_sequence: {} limit: {}", after_sequence, limit);
    *request.mutable_channel() = channel;
    return get_shard(shard_)
        .get_chat()
        .prepare_channel_read(request)
        .finish_read(get_store())
        .value();
  }

  ChatStore get_store() { return {shard_, get_replica(shard_).get_store()}; }

  bool is_text_stored(std::string_view text) {
    get_replica(shard_).write_checkpoint();
    return std::ranges::any_of(
        get_replica(shard_).read_table(Table::kChat),
        [&](const auto& record) { return record.second.find(text) != std::string::npos; });
  }

  v1::Channel lobby_ = parse_text<v1::Channel>("name: 'lobby'");
  ShardId shard_ = find_shard(lobby_);
  TestPlayer local_ = add_player(shard_.value);
  TestPlayer remote_ = add_player((shard_.value + 1) % kShardCount);
  v1::Channel inbox_ = parse_text<v1::Channel>("player_id: {}", local_.id);
};

TEST_F(ChatTest, PagesAreGaplessAcrossStoreAndMemory) {
  for (int index = 0; index < 10; ++index) send(index % 2 == 0 ? local_ : remote_, lobby_, "early");
  evict_messages();
  uint64_t sequence = 0;
  for (v1::ChatResult page; (page = read(lobby_, sequence, 7)).messages_size() > 0;) {
    EXPECT_LE(page.messages_size(), 7);
    for (const v1::ChatMessage& message : page.messages())
      ASSERT_EQ(message.sequence(), ++sequence);
  }
  EXPECT_EQ(sequence, 10 + ChatArchive::kTailSize);
  const std::string before_reload = read(lobby_).DebugString();
  reload_all();
  EXPECT_EQ(read(lobby_).DebugString(), before_reload);
}

TEST_F(ChatTest, BroadcastRateNeedNotDivideASecond) {
  apply(shard_, LimitChannelCommand{lobby_, 300});
  int accepted_count = 0;
  for (int index = 0; index < 4000; ++index) {
    advance_time(2ms);
    accepted_count += send(local_, lobby_, "a") == kAccepted;
  }
  // 8 s, and the burst of 5 s.
  EXPECT_NEAR(accepted_count, 13 * 300, 2);
}

TEST_F(ChatTest, BlockingGroupsAndMuteRefuseMessages) {
  EXPECT_EQ(send(remote_, inbox_, "a"), kAccepted);
  run_text(local_, "block_player < player_id: {} is_blocked: true >", remote_.id);
  EXPECT_EQ(send(remote_, inbox_, "b"), v1::PERMISSION_DENIED);
  EXPECT_EQ(send(remote_, parse_text<v1::Channel>("player_id: 999"), "c"), v1::NOT_FOUND);

  const auto group = parse_text<v1::Channel>("group_id: 5");
  EXPECT_EQ(send(local_, group, "d"), v1::PERMISSION_DENIED);
  run_operator(shard_, fmt::format("change_account < player_id: {} add_group_ids: 5 >", local_.id));
  EXPECT_EQ(send(local_, group, "e"), kAccepted);
  run_operator(shard_, fmt::format("change_account < player_id: {} is_muted: true >", local_.id));
  EXPECT_EQ(send(local_, group, "f"), v1::PERMISSION_DENIED);
  EXPECT_EQ(chat_messages_.size(), 2U);
}

TEST_F(ChatTest, SlowModeLimitsEachSender) {
  run_operator(shard_, "configure_channel < channel < name: 'lobby' > slow_mode_ms: 1000 >");
  EXPECT_EQ(send(local_, lobby_, "a"), kAccepted);
  advance_time(999ms);
  EXPECT_EQ(send(local_, lobby_, "b"), v1::RATE_LIMITED);
  EXPECT_EQ(send(remote_, lobby_, "c"), kAccepted);
  advance_time(1ms);
  EXPECT_EQ(send(local_, lobby_, "d"), kAccepted);
}

TEST_F(ChatTest, RedactionHidesTextAtOnceAndRemovesItFromStore) {
  send(remote_, lobby_, "secret");
  evict_messages();
  send(remote_, lobby_, "secret");
  ASSERT_TRUE(is_text_stored("secret"));
  for (const uint64_t sequence : {uint64_t{1}, read(lobby_).sequence()}) {
    run_operator(shard_,
                 fmt::format("redact_chat < channel < name: 'lobby' > sequence: {} >", sequence));
    EXPECT_TRUE(chat_messages_.back().is_redacted());
    EXPECT_TRUE(read(lobby_, sequence - 1).messages(0).is_redacted());
    EXPECT_EQ(read(lobby_, sequence - 1).messages(0).text(), "");
  }
  EXPECT_FALSE(is_text_stored("secret"));
  EXPECT_EQ(read(lobby_, 1).messages(0).text(), "filler");
}

TEST_F(ChatTest, ErasureRedactsSentAndReceivedMessagesOnly) {
  send(local_, lobby_, "secret");
  send(remote_, inbox_, "secret");
  evict_messages();
  send(local_, lobby_, "secret");
  run_operator(shard_, fmt::format("erase_account < player_id: {} >", local_.id));
  EXPECT_TRUE(read(inbox_).messages(0).is_redacted());
  EXPECT_EQ(log_in(local_, /*previous_login_id=*/local_.login_id), v1::LOGIN_REPLACED);
  ASSERT_EQ(log_in(local_), kAccepted);
  send(local_, lobby_, "new account");
  EXPECT_FALSE(is_text_stored("secret"));
  EXPECT_TRUE(is_text_stored("new account"));
}

TEST_F(ChatTest, SentMessagesArePaged) {
  settings_.set_max_page_size(2);
  for (const char* text : {"a", "b", "c"}) send(remote_, inbox_, text);
  evict_messages();
  for (const char* text : {"d", "e"}) send(remote_, lobby_, text);
  std::string texts;
  v1::ChatResult page;
  do {
    page = get_shard(shard_)
               .get_chat()
               .prepare_sender_read(remote_.id, page.sequence())
               .finish_read(get_store())
               .value();
    for (const v1::ChatMessage& message : page.messages()) texts += message.text();
  } while (page.sequence() != 0);
  EXPECT_EQ(texts, "abcde");
}

TEST_F(ChatTest, ExpiredMessagesAreSkippedAndDeleted) {
  settings_.set_chat_retention_ms(60'000);
  for (int index = 0; index < 3; ++index) send(local_, lobby_, "older");
  advance_time(30s);
  send(local_, lobby_, "newer");
  ASSERT_TRUE(is_text_stored("older"));
  advance_time(31s);
  for (int reload_count = 0; reload_count < 2; ++reload_count) {
    const v1::ChatResult page = read(lobby_);
    EXPECT_EQ(page.expired_sequence(), 3U);
    ASSERT_EQ(page.messages_size(), 1);
    EXPECT_EQ(page.messages(0).text(), "newer");
    reload_all();
  }
  EXPECT_FALSE(is_text_stored("older"));
}

TEST_F(ChatTest, FirstRetentionDeletesOlderMessages) {
  for (int index = 0; index < 3; ++index) send(local_, lobby_, "older");
  ASSERT_TRUE(is_text_stored("older"));
  advance_time(61s);
  settings_.set_chat_retention_ms(60'000);
  send(local_, lobby_, "newer");
  // The first checkpoint indexes the messages, and the second deletes them.
  EXPECT_TRUE(is_text_stored("newer"));
  EXPECT_FALSE(is_text_stored("older"));
  EXPECT_EQ(read(lobby_).expired_sequence(), 3U);
}

}  // namespace
}  // namespace subspace
