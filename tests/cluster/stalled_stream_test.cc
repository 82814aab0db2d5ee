#include "harness/simulated_datagram_network.h"
#include "simulated_fixture.h"

namespace subspace {
namespace {

// A player whose frames have all been datagrams for several seconds.
class StalledStreamTest : public SimulatedClusterTest, public ClientListener {
 protected:
  void SetUp() override {
    import_vessels(std::vector(40, make_landed_vessel()));
    client_.emplace(machine_.get_loop(), network_, make_client_options({PlayerId(1)}), this);
    run_for(10s);
    ASSERT_TRUE(client_->is_connected());
  }

  void on_connection_lost(const v1::Error& reason) override { ADD_FAILURE() << reason.message(); }

  // One request is too long for a datagram, and so is the landing of the other.
  void send_stream_traffic(bool is_from_client) {
    const v1::Request chat =
        format_message("send_chat <channel <name: 'all'> text: '{}'>", std::string(2000, 'x'));
    v1::Request focus;
    *focus.mutable_set_focus()->mutable_focus() = make_surface_focus();
    is_answered_ = false;
    client_->send(is_from_client ? chat : focus,
                  [this](const v1::Reply& reply) { is_answered_ = !reply.has_error(); });
  }

  SimulatedMachine machine_{simulation_, "player"};
  SimulatedDatagramNetwork network_{machine_};
  bool is_answered_ = false;
  std::optional<Client> client_;
};

TEST_F(StalledStreamTest, RequestIsAnsweredWithin450MsAlthoughTheStreamDiedWhileIdle) {
  for (const bool is_from_client : {true, false}) {
    simulation_.get_network().make_connections_half_open("player");
    run_for(1s);
    send_stream_traffic(is_from_client);
    run_for(200ms);
    EXPECT_FALSE(is_answered_);
    run_for(250ms);
    EXPECT_TRUE(is_answered_);
    run_for(10s);
  }
}

TEST_F(StalledStreamTest, DelayOfTwoRetransmissionsLosesNoConnection) {
  for (const bool is_from_client : {true, false}) {
    simulation_.get_network().set_frame_faults("player", {.extra_latency = {620ms, 620ms}});
    send_stream_traffic(is_from_client);
    run_for(600ms);
    EXPECT_FALSE(is_answered_);
    simulation_.get_network().set_frame_faults("player", {});
    run_for(200ms);
    EXPECT_TRUE(is_answered_);
    run_for(10s);
  }
}

}  // namespace
}  // namespace subspace
