#include "checker/read_back.h"

#include "checker/digest.h"
#include "simulated_fixture.h"

namespace subspace::checker {
namespace {

using testing::HasSubstr;

class ReadBackTest : public SimulatedClusterTest, private ClientObserver {
 protected:
  Status read_universe_back() {
    Recorder recorder([this] { return MonotonicTime(simulation_.get_time()); });
    return read_back(recorder.get_record(), recorder, get_runtime(),
                     make_client_options(Identity::make_operator()), [this](PlayerId player) {
                       ClientOptions options = make_client_options({player});
                       options.observer = this;
                       return options;
                     });
  }

  std::vector<std::string> downloaded_definitions_;

 private:
  void on_connection_open(uint64_t /*number*/, std::string_view /*address*/) override {}
  void on_connection_close(uint64_t /*number*/, const v1::Error& /*reason*/) override {}
  void on_frame_sent(uint64_t /*number*/, const v1::ClientFrame& /*frame*/,
                     std::string_view /*bytes*/) override {}
  void on_frame_received(uint64_t /*number*/, const v1::ServerFrame& frame,
                         std::string_view /*bytes*/) override {
    for (const v1::Reply& reply : frame.replies()) {
      if (reply.has_definition()) downloaded_definitions_.push_back(reply.definition().content());
    }
  }
};

TEST_F(ReadBackTest, DownloadsCurrentSupersededAndRemovedDefinitions) {
  BlockingClient& player = create_player(1);
  const VesselId changed = player.launch(make_landed_vessel(0, "definition: 'first'")).value();
  const VesselId removed =
      player.separate(changed, make_landed_state(), make_landed_vessel(0, "definition: 'removed'"))
          .value();
  run_for(5s);
  EXPECT_GRANTED(player.change_definition(changed, "second"));
  EXPECT_GRANTED(player.remove(removed));
  SUBSPACE_EXPECT_OK(read_universe_back());
  EXPECT_THAT(downloaded_definitions_, testing::UnorderedElementsAre("first", "second", "removed"));
  EXPECT_EQ(call_operator("get_universe_status <>")->universe_status().account_count(), 1);
}

TEST_F(ReadBackTest, FailsIfADefinitionIsLost) {
  options_.has_object_store = true;
  options_.node.replication.checkpoint_interval = 1s;
  options_.node.history.tiering = {.upload_interval = 2s, .cache_bytes = 0};
  EXPECT_GRANTED(create_player(1).launch(
      make_landed_vessel(0, fmt::format("definition: '{}'", std::string(20'000, 'x')))));
  run_for(20s);
  SUBSPACE_EXPECT_OK(read_universe_back());
  get_cluster().get_bucket().objects.clear();
  for (const NodeId node : get_cluster().list_nodes()) {
    SUBSPACE_ASSERT_OK(get_cluster().restart_node(node));
  }
  EXPECT_THAT(read_universe_back().ToString(), HasSubstr("GetDefinition of vessel"));
}

TEST(DefinitionResultTest, NeedsTheContentThatTheVersionNames) {
  const DefinitionUse use{VesselId(7), hash_definition("craft"), UniverseTime(0), UniverseTime(10)};
  const auto is_accepted = [&](std::string_view hashed, const std::string& content, int64_t time) {
    v1::Definition definition;
    definition.set_hash(hash_definition(hashed));
    definition.set_content(content);
    return check_definition_result(use, definition, UniverseTime(time)).ok();
  };
  EXPECT_TRUE(is_accepted("craft", "craft", 9));
  EXPECT_FALSE(is_accepted("craft", "corrupt", 10));
  EXPECT_FALSE(is_accepted("", "", 9));
  EXPECT_FALSE(is_accepted("next", "next", 9));
  EXPECT_TRUE(is_accepted("next", "next", 10));
  const auto absence = parse_message<v1::Error>("code: NOT_FOUND");
  EXPECT_FALSE(check_definition_result(use, absence, UniverseTime(9)).ok());
}

}  // namespace
}  // namespace subspace::checker
