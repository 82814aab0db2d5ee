#include <map>

#include "process_fixture.h"

namespace subspace {
namespace {

// Keeps one update and one chat message in flight, and records what is acknowledged.
struct Writer {
  void send_update() {
    if (is_stopped) return;
    const std::string payload = std::to_string(++sent_count);
    v1::Update update;
    update.set_vessel_id(vessel.value);
    update.set_stamp(client.get_stamp().value);
    *update.mutable_state() = make_landed_state(0, payload);
    client.send(update, [this, payload](const v1::Reply& reply) {
      if (!reply.has_error()) {
        payloads.push_back(payload);
        return send_update();
      }
      // The login, and with it the control, may have ended during an outage.
      client.send(format_message("take_control <vessel_id: {}>", vessel),
                  [this](const v1::Reply& /*reply*/) { send_update(); });
    });
  }

  void send_message() {
    if (is_stopped) return;
    const std::string text = fmt::format("{}-{}", client.get_player_id(), ++sent_count);
    client.send(format_message("send_chat <channel <name: 'all'> text: '{}'>", text),
                [this, text](const v1::Reply& reply) {
                  if (!reply.has_error()) messages[reply.chat().sequence()] = text;
                  send_message();
                });
  }

  Client& client;
  VesselId vessel;
  bool is_stopped = false;
  uint64_t sent_count = 0;
  std::vector<std::string> payloads;
  std::map<uint64_t, std::string> messages;
};

class DurabilityTest : public ProcessClusterTest {
 protected:
  void start_load() {
    for (uint64_t player_id = 1; player_id <= 8; ++player_id) {
      BlockingClient& player = create_player(player_id);
      writers_.push_back({player.get_client(), player.launch(make_landed_vessel()).value()});
    }
    for (Writer& writer : writers_) {
      writer.send_update();
      writer.send_message();
    }
    expect_progress();
  }

  void expect_progress() {
    for (const Writer& writer : writers_) {
      const size_t update_count = writer.payloads.size() + 3;
      const size_t message_count = writer.messages.size() + 3;
      EXPECT_TRUE(wait_until([&] { return writer.payloads.size() >= update_count; }, 120s));
      EXPECT_TRUE(wait_until([&] { return writer.messages.size() >= message_count; }, 120s));
    }
  }

  std::vector<std::string> read_all_messages() {
    std::vector<std::string> texts;
    while (true) {
      const auto page =
          call_operator("read_chat <channel <name: 'all'> after_sequence: {}>", texts.size());
      if (page->chat().messages().empty()) return texts;
      for (const v1::ChatMessage& message : page->chat().messages()) {
        texts.push_back(message.text());
        EXPECT_EQ(message.sequence(), texts.size());
      }
    }
  }

  void expect_acknowledged_writes_once() {
    for (Writer& writer : writers_) writer.is_stopped = true;
    for (const Writer& writer : writers_) {
      EXPECT_TRUE(wait_until([&] { return writer.client.get_unanswered_count() == 0; }, 120s));
    }
    const std::vector<std::string> texts = read_all_messages();
    for (const Writer& writer : writers_) {
      std::map<std::string, int> version_counts;
      for (const auto& version : list_versions(writer.vessel)) {
        ++version_counts[version.state().payload()];
      }
      for (const std::string& payload : writer.payloads) EXPECT_EQ(version_counts[payload], 1);
      for (const auto& [sequence, text] : writer.messages) {
        EXPECT_EQ(texts.at(sequence - 1), text);
        EXPECT_EQ(std::ranges::count(texts, text), 1);
      }
    }
  }

  std::deque<Writer> writers_;
};

TEST_F(DurabilityTest, EachNodeIsKilledUnderLoadAndRestarted) {
  start_load();
  for (const NodeId node : cluster_->list_nodes()) {
    cluster_->kill_node(node);
    expect_progress();
    SUBSPACE_ASSERT_OK(cluster_->start());
  }
  expect_progress();
  expect_acknowledged_writes_once();
}

TEST_F(DurabilityTest, AllNodesAreKilledUnderLoadAndRestarted) {
  start_load();
  for (const NodeId node : cluster_->list_nodes()) cluster_->kill_node(node);
  SUBSPACE_ASSERT_OK(cluster_->start());
  expect_progress();
  expect_acknowledged_writes_once();
}

}  // namespace
}  // namespace subspace
