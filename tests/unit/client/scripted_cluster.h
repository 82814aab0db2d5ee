#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include <gmock/gmock.h>

#include "client/client.h"
#include "model/protocol.h"
#include "model/welcome.h"
#include "support/simulated_machine.h"

namespace subspace {

// The server's end of one connection. It sends keepalives as a gateway does; a test does the rest.
struct ScriptedSession final : ConnectionHandler {
  using FrameHandler = std::function<void(ScriptedSession&, const v1::ClientFrame&)>;

  ScriptedSession(SimulatedMachine& node, std::unique_ptr<Connection> accepted,
                  std::function<int64_t()> time_source, FrameHandler frame_handler)
      : machine(node),
        transport(std::move(accepted)),
        get_time(std::move(time_source)),
        handle_frame(std::move(frame_handler)),
        keepalive_timer(node.get_loop(), [this] { send_frame({}); }) {
    transport->set_handler(*this, kMaxClientFrameBytes);
  }

  void on_frame(std::string_view bytes) override {
    v1::ClientFrame& frame = frames.emplace_back();
    ASSERT_TRUE(frame.ParseFromString(std::string(bytes)));
    requests.insert(requests.end(), frame.requests().begin(), frame.requests().end());
    if (unanswered_count == 0 && frame.requests_size() > 0) {
      keepalive_timer.start(kPendingKeepaliveInterval);
    }
    unanswered_count += frame.requests_size();
    handle_frame(*this, frame);
  }

  void on_close(const Status&) override { transport.reset(); }

  const v1::Login& get_login() const { return frames.at(0).login(); }

  void send_frame(v1::ServerFrame frame) {
    if (transport == nullptr) return;
    frame.set_universe_time(get_time());
    transport->send(frame.SerializeAsString());
    unanswered_count -= frame.replies_size();
    keepalive_timer.start(unanswered_count > 0 ? kPendingKeepaliveInterval
                                               : kServerKeepaliveInterval);
  }

  void send_reply(const v1::Request& request, v1::Reply reply = {}) {
    reply.set_request_id(request.request_id());
    v1::ServerFrame frame;
    *frame.add_replies() = std::move(reply);
    send_frame(frame);
  }

  void send_error(const v1::Request& request, v1::ErrorCode code) {
    v1::Reply reply;
    reply.mutable_error()->set_code(code);
    send_reply(request, reply);
  }

  void send_redirect(const std::string& address) {
    v1::ServerFrame frame;
    frame.set_redirect_address(address);
    send_frame(frame);
  }

  void disconnect(v1::ErrorCode code) {
    v1::ServerFrame frame;
    frame.mutable_disconnect()->set_code(code);
    send_frame(frame);
    transport.reset();
  }

  SimulatedMachine& machine;
  std::unique_ptr<Connection> transport;
  std::function<int64_t()> get_time;
  FrameHandler handle_frame;
  Timer keepalive_timer;
  std::deque<v1::ClientFrame> frames;
  std::vector<v1::Request> requests;
  int unanswered_count = 0;
};

// A client that starts at node1, and three nodes that by default welcome every login and
// acknowledge every request.
class ScriptedClusterTest : public testing::Test, public ClientListener {
 protected:
  ScriptedClusterTest() {
    welcome_.set_protocol_version(kProtocolVersion);
    welcome_.set_player_id(7);
    append_bodies(SolarSystem::get_built_in(), welcome_);
    for (const char* host : {"node1", "node2", "node3"}) {
      SimulatedMachine& node = nodes_.emplace_back(simulation_, host);
      const std::string address = std::string(host) + ":1";
      addresses_.push_back(address);
      listeners_.push_back(*node.get_network().listen(address, [this, &node](auto accepted) {
        sessions_.emplace_back(
            node, std::move(accepted), [this] { return get_true_time(); },
            [this](ScriptedSession& session, const v1::ClientFrame& frame) {
              if (frame.has_login()) handle_login_(session);
              for (const auto& request : frame.requests()) handle_request_(session, request);
            });
      }));
    }
  }

  void on_close(const v1::Error& error) override { close_codes_.push_back(error.code()); }
  void on_epoch_change() override { ++epoch_change_count_; }
  void on_channel_error(const v1::Channel&, const v1::Error& error) override {
    channel_errors_.push_back(error.code());
  }

  void on_tracking_error(const v1::Error& error) override {
    tracking_errors_.push_back(error.code());
  }

  MonotonicTime get_now() { return nodes_[0].get_loop().get_time(); }
  int64_t get_true_time() { return time_offset_ + get_now().time_since_epoch() / 1ms; }

  void send_welcome(ScriptedSession& session) {
    welcome_.set_login_id(welcome_.login_id() + 1);
    v1::ServerFrame frame;
    *frame.mutable_welcome() = welcome_;
    frame.mutable_addresses()->Add(addresses_.begin(), addresses_.end());
    frame.mutable_clock()->set_rate(1);
    session.send_frame(frame);
  }

  void create_client() {
    client_.emplace(machine_.get_loop(), machine_.get_network(), options_, this);
  }

  void connect_client() {
    create_client();
    ASSERT_TRUE(simulation_.run_until([this] { return client_->is_connected(); }));
  }

  void ignore_requests() {
    handle_request_ = [](ScriptedSession&, const v1::Request&) {};
  }

  void acknowledge_requests() { handle_request_ = acknowledge_request; }

  static void acknowledge_request(ScriptedSession& session, const v1::Request& request) {
    session.send_reply(request);
  }

  // The reply's code is appended to `outcomes_`.
  template <typename Message>
  void send_request(Message message) {
    client_->send(std::move(message),
                  [this](const v1::Reply& reply) { outcomes_.push_back(reply.error().code()); });
  }

  void send_update() {
    v1::Update update;
    update.set_stamp(client_->get_stamp().value);
    send_request(update);
  }

  Duration wait_for_outcomes(size_t count) {
    const MonotonicTime start_time = get_now();
    EXPECT_TRUE(simulation_.run_until([&] { return outcomes_.size() >= count; }));
    return get_now() - start_time;
  }

  void force_reconnection() {
    sessions_.back().disconnect(v1::UNAVAILABLE);
    simulation_.run_for(options_.idle_reconnection_delay + 200ms);
    ASSERT_TRUE(client_->is_connected());
  }

  static constexpr v1::ErrorCode kOk = v1::ERROR_CODE_UNSPECIFIED;

  Simulation simulation_;
  std::deque<SimulatedMachine> nodes_;
  SimulatedMachine machine_{simulation_, "client"};
  std::vector<std::unique_ptr<Listener>> listeners_;
  std::deque<ScriptedSession> sessions_;

  v1::Welcome welcome_;
  // Sent with each Welcome.
  std::vector<std::string> addresses_;
  int64_t time_offset_ = 1'000'000;
  std::function<void(ScriptedSession&)> handle_login_ = [this](ScriptedSession& session) {
    send_welcome(session);
  };
  std::function<void(ScriptedSession&, const v1::Request&)> handle_request_ = acknowledge_request;

  std::vector<v1::ErrorCode> outcomes_;
  std::vector<v1::ErrorCode> close_codes_;
  std::vector<v1::ErrorCode> channel_errors_;
  std::vector<v1::ErrorCode> tracking_errors_;
  int epoch_change_count_ = 0;
  ClientOptions options_{.addresses = {"node1:1"}, .token = "first", .mirrors_view = true};
  std::optional<Client> client_;
};

}  // namespace subspace
