#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "client/client.h"
#include "client/client_runtime.h"
#include "client/result.h"

namespace subspace {

// A Client with a mirrored view, for tools and tests: each call runs the loop until its outcome is
// known. The loop runs only during calls, so a login ends if no client of the runtime is called for
// login_timeout_ms. Use it on one thread, and never from a task of the loop.
class BlockingClient final : private ClientListener {
 public:
  // The oldest chat messages and redactions are dropped beyond this many of each.
  static constexpr size_t kMaxRetainedMessages = 100'000;

  // `listener` gets every event of the Client. It must outlive this object, and make no blocking
  // call.
  BlockingClient(ClientRuntime runtime, ClientOptions options, ClientListener* listener = nullptr);

  // Waits until the client is connected. Other calls do so too.
  Result<v1::Welcome> log_in();
  Result<> log_out();

  // Any request that Client::send() accepts.
  template <typename Message>
  v1::Reply call(Message message) {
    return call_request(make_request(std::move(message)));
  }
  template <typename Message>
  Result<v1::OperatorResult> call_operator(Message message) {
    return extract_result(call(std::move(message)), &v1::Reply::operator_result);
  }

  // Without `stamp`, these three use get_stamp().
  Result<VesselId> launch(const v1::NewVessel& vessel, std::optional<UniverseTime> stamp = {});
  Result<v1::WriteResult> update(VesselId vessel, const v1::VesselState& state,
                                 std::optional<UniverseTime> stamp = {});
  Result<VesselId> separate(VesselId vessel, const v1::VesselState& state,
                            const v1::NewVessel& part, std::optional<UniverseTime> stamp = {});
  Result<v1::WriteResult> change_definition(VesselId vessel, std::string definition);
  Result<v1::WriteResult> remove(VesselId vessel);
  Result<v1::WriteResult> dock(VesselId visitor, VesselId host, std::optional<uint32_t> port = {});
  Result<v1::WriteResult> undock(VesselId visitor, VesselId host);
  // Leaves a host that refuses undock().
  Result<v1::WriteResult> detach(VesselId visitor);
  Result<v1::WriteResult> set_offers(VesselId vessel, const std::vector<v1::Offer>& offers);
  Result<v1::WriteResult> trade(VesselId visitor, VesselId host, const v1::Offer& offer,
                                uint32_t lot_count = 1);
  Result<v1::WriteResult> transfer_ownership(VesselId vessel, PlayerId new_owner);
  Result<v1::WriteResult> set_access(VesselId vessel, const v1::AccessPolicy& access);
  Result<v1::WriteResult> rename(VesselId vessel, std::string name);
  Result<v1::WriteResult> discard_cargo(VesselId vessel, const std::vector<v1::Goods>& goods);
  Result<v1::WriteResult> set_docked_state(VesselId vessel, const v1::Pose& pose,
                                           std::string payload);
  // `definition` replaces the host's.
  Result<v1::WriteResult> merge(VesselId visitor, VesselId host,
                                std::optional<std::string> definition = {});
  // Returns the new vessel's id. A zero `module` splits off a part that is no module.
  Result<VesselId> split(VesselId vessel, VesselId module, std::string definition = {});
  Result<v1::WriteResult> purchase(VesselId vessel, VesselId station, const v1::Offer& offer,
                                   uint32_t lot_count = 1);
  Result<> take_control(VesselId vessel);
  Result<> release_control(VesselId vessel);

  // Returns when the warp is granted.
  Result<v1::ClockResult> warp(uint32_t rate, std::optional<UniverseTime> stop_time = {},
                               Milliseconds start_delay = 0ms);
  // Returns when the warp has ended and the view is back.
  Result<v1::ClockResult> warp_to(UniverseTime stop_time, uint32_t rate = 100'000);
  Result<v1::ClockResult> stop_warp();
  Result<v1::ClockResult> sync(const v1::Sync& request);
  Result<v1::ClockResult> sync_to_player(PlayerId player);
  Result<v1::ClockResult> sync_to_subspace(SubspaceId subspace);
  Result<v1::ClockResult> sync_to_latest();
  Result<> set_offline_clock(bool stops_offline);
  Result<v1::ClockResult> get_player_clock(PlayerId player);
  Result<v1::SubspacePage> list_subspaces(const v1::ListSubspaces& request = {});

  Result<> set_focus(const v1::Focus& focus);
  Result<> set_focus(VesselId vessel) { return set_focus(make_focus(vessel)); }
  Result<> track(const std::vector<VesselId>& vessels);
  Result<v1::VesselRecord> get_vessel(VesselId vessel);
  Result<v1::VesselPage> list_vessels(const v1::ListVessels& request);
  Result<v1::ApproachList> find_approaches(const v1::FindApproaches& request);
  Result<v1::Definition> get_definition(VesselId vessel);

  Result<v1::ChatResult> send_chat(const v1::Channel& channel, std::string text);
  Result<v1::ChatResult> join_channel(const v1::Channel& channel,
                                      std::optional<uint64_t> after_sequence = {});
  Result<> leave_channel(const v1::Channel& channel);
  Result<v1::ChatResult> read_chat(const v1::Channel& channel, uint64_t after_sequence = 0,
                                   uint32_t limit = 0);
  Result<> block_player(PlayerId player, bool is_blocked = true);
  // Removes the oldest message from get_chat_messages(), waiting for one if necessary. It fails
  // once with the error of on_channel_error(), and instead of waiting if the client is closed.
  Result<v1::ChatMessage> receive_chat(Duration timeout = 30s);
  const std::deque<v1::ChatMessage>& get_chat_messages() const { return chat_messages_; }
  const std::deque<v1::ChatMessage>& get_chat_redactions() const { return chat_redactions_; }

  // False if `timeout` passes first.
  [[nodiscard]] bool wait_until(Callback<bool()> predicate, Duration timeout = 30s);
  void run_for(Duration duration);

  Client& get_client() { return client_; }
  const ViewMirror& get_view() const { return client_.get_view(); }
  // These three wait for the first Welcome, and return zero if the login fails.
  PlayerId get_player_id();
  UniverseTime get_time();
  UniverseTime get_stamp();

 private:
  template <typename Value>
  static Result<Value> extract_result(const v1::Reply& reply,
                                      const Value& (v1::Reply::*get_value)() const) {
    if (reply.has_error()) return reply.error();
    return (reply.*get_value)();
  }

  void on_welcome(const v1::Welcome& welcome) override { listener_.on_welcome(welcome); }
  void on_epoch_change() override { listener_.on_epoch_change(); }
  void on_settings_change(const v1::Settings& settings) override {
    listener_.on_settings_change(settings);
  }
  void on_clock_change(const Clock& clock) override { listener_.on_clock_change(clock); }
  void on_view_update(const v1::ViewUpdate& update) override { listener_.on_view_update(update); }
  void on_tracked_version(const v1::VesselVersion& version) override {
    listener_.on_tracked_version(version);
  }
  void on_channel_error(const v1::Channel& channel, const v1::Error& error) override;
  void on_tracking_error(const v1::Error& error) override { listener_.on_tracking_error(error); }
  void on_connection_lost(const v1::Error& reason) override {
    listener_.on_connection_lost(reason);
  }
  void on_close(const v1::Error& reason) override { listener_.on_close(reason); }
  void on_chat_message(const v1::ChatMessage& message) override;
  void on_chat_redaction(const v1::ChatMessage& message) override;
  v1::Reply call_request(v1::Request request);
  Client& wait_for_first_welcome();

  ClientRuntime runtime_;
  Duration request_timeout_;
  ClientListener null_listener_;
  ClientListener& listener_;
  // Those that receive_chat() has not returned.
  std::deque<v1::Error> channel_errors_;
  std::deque<v1::ChatMessage> chat_messages_;
  std::deque<v1::ChatMessage> chat_redactions_;
  Client client_;
};

}  // namespace subspace
