#pragma once

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include <gmock/gmock.h>

#include "auth/token.h"
#include "client/blocking_client.h"

#define EXPECT_GRANTED(outcome) EXPECT_REFUSED(outcome, ERROR_CODE_UNSPECIFIED)
#define EXPECT_REFUSED(outcome, code) EXPECT_TRUE(has_error_code((outcome).error(), v1::code))

namespace subspace {

testing::AssertionResult has_error_code(const v1::Error& error, v1::ErrorCode expected);

// Parses protobuf's text format after formatting. Nested messages are written in angle brackets.
template <typename Message = v1::Request, typename... Arguments>
Message format_message(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return parse_message<Message>(fmt::format(format, std::forward<Arguments>(arguments)...));
}

constexpr UniverseTime get_day_start(int64_t day) { return UniverseTime() + day * kDay; }

// Landed on the Earth, `offset_m` north of the point of make_surface_focus().
v1::VesselState make_landed_state(double offset_m = 0, std::string payload = {});
v1::Focus make_surface_focus();
// `fields` is in text format.
v1::NewVessel make_landed_vessel(double offset_m = 0, const std::string& fields = {});
// Two ports, and docking and trading for everyone.
v1::NewVessel make_station(const std::string& fields = {});
std::vector<VesselId> list_visible_vessels(const BlockingClient& player);
std::vector<VesselId> list_vessel_ids(BlockingClient& player, const std::string& filter);

// Fails the test if a player's time decreases or a frame holds a version from their future.
class FrameAuditor final : public ClientObserver {
 public:
  void on_connection_open(uint64_t /*number*/, std::string_view /*address*/) override {}
  void on_connection_close(uint64_t /*number*/, const v1::Error& /*reason*/) override {}
  void on_frame_sent(uint64_t /*number*/, const v1::ClientFrame& /*frame*/,
                     std::string_view /*bytes*/) override {}
  void on_frame_received(uint64_t number, const v1::ServerFrame& frame,
                         std::string_view bytes) override;

 private:
  uint64_t welcomed_connection_ = 0;
  int64_t stated_time_ = 0;
};

// A connection without the SDK, for traffic that the SDK would never produce.
class RawClient final : private ConnectionHandler {
 public:
  RawClient(ClientRuntime runtime, std::string_view address);

  // Returns the first frame with a Welcome or a disconnect.
  v1::ServerFrame log_in(const v1::Login& login);
  void send_requests(const std::vector<v1::Request>& requests);
  v1::Reply call(const v1::Request& request);
  // Returns the server's stated reason, if any.
  v1::Error wait_until_closed();

  Connection& get_connection() { return *connection_; }
  bool is_closed() const { return is_closed_; }
  // All frames so far, merged.
  const v1::ServerFrame& get_received() const { return received_; }

 private:
  void on_frame(std::string_view bytes) override;
  void on_close(const Status& /*reason*/) override { is_closed_ = true; }

  ClientRuntime runtime_;
  std::unique_ptr<Connection> connection_;
  v1::ServerFrame received_;
  bool is_closed_ = false;
};

// The clients of one test, on a real or a simulated cluster.
class EndToEndTest : public testing::Test {
 protected:
  virtual ClientRuntime get_runtime() = 0;
  virtual ClientOptions make_client_options(const Identity& identity) = 0;
  void TearDown() override { clients_.clear(); }

  // An audited client of a player. Does not wait for the login.
  BlockingClient& create_client(ClientOptions options);
  BlockingClient& connect_player(uint64_t player_id, const v1::Focus& focus = {});
  // Creates the account on `day` and logs in. Players of the same day share a subspace.
  BlockingClient& create_player(uint64_t player_id, int64_t day = 0, const v1::Focus& focus = {});
  BlockingClient& get_operator();

  template <typename... Arguments>
  Result<v1::OperatorResult> call_operator(fmt::format_string<Arguments...> format,
                                           Arguments&&... arguments) {
    return get_operator().call_operator(
        format_message<v1::OperatorRequest>(format, std::forward<Arguments>(arguments)...));
  }
  std::vector<VesselId> import_vessels(const std::vector<v1::NewVessel>& vessels,
                                       UniverseTime stamp = {});
  std::vector<v1::VesselVersion> list_versions(VesselId vessel);

  v1::Login make_login(uint64_t player_id);
  std::unique_ptr<RawClient> open_raw_connection();
  // Repeated calls for one player use the same client_id.
  std::unique_ptr<RawClient> connect_raw_player(uint64_t player_id);
  std::unique_ptr<RawClient> connect_raw_operator();

  [[nodiscard]] bool wait_until(Callback<bool()> predicate, Duration timeout = 30s);
  // For a predicate that makes blocking calls.
  [[nodiscard]] bool poll_until(Callback<bool()> predicate, Duration timeout = 30s);
  void run_for(Duration duration);

 private:
  std::deque<FrameAuditor> auditors_;
  std::deque<BlockingClient> clients_;
  BlockingClient* operator_ = nullptr;
};

}  // namespace subspace
