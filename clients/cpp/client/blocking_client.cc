#include "client/blocking_client.h"

#include "model/reply.h"

namespace subspace {
namespace {

ClientOptions enable_view_mirror(ClientOptions options) {
  options.mirrors_view = true;
  return options;
}

Result<> extract_acknowledgement(const v1::Reply& reply) {
  if (reply.has_error()) return reply.error();
  return {};
}

Result<VesselId> extract_vessel_id(const v1::Reply& reply) {
  if (reply.has_error()) return reply.error();
  return VesselId(reply.write().vessel_id());
}

void retain_message(const v1::ChatMessage& message, std::deque<v1::ChatMessage>& messages) {
  if (messages.size() == BlockingClient::kMaxRetainedMessages) messages.pop_front();
  messages.push_back(message);
}

}  // namespace

BlockingClient::BlockingClient(ClientRuntime runtime, ClientOptions options,
                               ClientListener* listener)
    : runtime_(std::move(runtime)),
      request_timeout_(options.request_timeout),
      listener_(listener != nullptr ? *listener : null_listener_),
      client_(runtime_.loop, runtime_.network, enable_view_mirror(std::move(options)), this) {}

bool BlockingClient::wait_until(Callback<bool()> predicate, Duration timeout) {
  return runtime_.run_until(std::move(predicate), timeout);
}

void BlockingClient::run_for(Duration duration) {
  runtime_.run_until([] { return false; }, duration);
}

v1::Reply BlockingClient::call_request(v1::Request request) {
  // Shared, because the handler outlives this call if the client's loop is not running.
  const auto outcome = std::make_shared<std::optional<v1::Reply>>();
  client_.send_in_place(request, [outcome](const v1::Reply& reply) { *outcome = reply; });
  const bool is_bulk_transfer = request.has_get_definition() ||
                                request.has_get_view_definitions() ||
                                encode_request_field(request).size() > kMaxRequestBatchBytes;
  // The Client ends every request sooner. The settings may arrive or change during the wait.
  const auto get_max_wait = [&]() -> Duration {
    const Milliseconds retention(client_.get_settings().request_retention_ms());
    return request_timeout_ + (is_bulk_transfer ? retention : request_timeout_);
  };
  for (Duration waited = 0s; waited < get_max_wait();) {
    const Duration timeout = get_max_wait() - waited;
    if (wait_until([&] { return outcome->has_value(); }, timeout)) return std::move(**outcome);
    waited += timeout;
  }
  return make_error_reply(make_error(v1::OUTCOME_UNKNOWN, "the client's event loop did not run"));
}

Result<v1::Welcome> BlockingClient::log_in() {
  runtime_.run_until([this] { return client_.is_connected() || client_.is_closed(); },
                     request_timeout_);
  if (client_.is_connected()) return client_.get_welcome();
  if (client_.get_last_error().code() != v1::ERROR_CODE_UNSPECIFIED)
    return client_.get_last_error();
  if (client_.is_closed()) return make_error(v1::UNAVAILABLE, "the client is closed");
  return make_error(v1::UNAVAILABLE, "no Welcome within request_timeout {} ms",
                    request_timeout_ / 1ms);
}

Client& BlockingClient::wait_for_first_welcome() {
  if (client_.get_welcome().protocol_version() == 0) std::ignore = log_in();
  return client_;
}

PlayerId BlockingClient::get_player_id() { return wait_for_first_welcome().get_player_id(); }

UniverseTime BlockingClient::get_time() { return wait_for_first_welcome().get_time(); }

UniverseTime BlockingClient::get_stamp() { return wait_for_first_welcome().get_stamp(); }

void BlockingClient::on_chat_message(const v1::ChatMessage& message) {
  retain_message(message, chat_messages_);
  listener_.on_chat_message(message);
}

void BlockingClient::on_chat_redaction(const v1::ChatMessage& message) {
  retain_message(message, chat_redactions_);
  listener_.on_chat_redaction(message);
}

void BlockingClient::on_channel_error(const v1::Channel& channel, const v1::Error& error) {
  if (channel_errors_.size() < kMaxRetainedMessages) channel_errors_.push_back(error);
  listener_.on_channel_error(channel, error);
}

Result<v1::ChatMessage> BlockingClient::receive_chat(Duration timeout) {
  const auto has_outcome = [this] {
    return !chat_messages_.empty() || !channel_errors_.empty() || client_.is_closed();
  };
  if (!wait_until(has_outcome, timeout)) {
    return make_error(v1::UNAVAILABLE, "no chat message within timeout {} ms", timeout / 1ms);
  }
  if (!channel_errors_.empty()) {
    v1::Error error = std::move(channel_errors_.front());
    channel_errors_.pop_front();
    return error;
  }
  // The client is closed, so log_in() returns the reason at once.
  if (chat_messages_.empty()) return log_in().error();
  v1::ChatMessage message = std::move(chat_messages_.front());
  chat_messages_.pop_front();
  return message;
}

Result<v1::ClockResult> BlockingClient::warp_to(UniverseTime stop_time, uint32_t rate) {
  Result<v1::ClockResult> granted = warp(rate, stop_time);
  if (!granted.ok()) return granted;
  const auto has_landed = [this] {
    return !client_.is_warping() &&
           (get_view().is_complete() || get_view().get_status() == v1::VIEW_STATUS_NO_FOCUS);
  };
  const Milliseconds warp_duration = (stop_time - UniverseTime(granted->time())) / int64_t{rate};
  const Duration timeout = std::min(warp_duration, 365 * kDay) + request_timeout_;
  runtime_.run_until([&] { return has_landed() || client_.is_closed(); }, timeout);
  if (has_landed()) return granted;
  return make_error(v1::OUTCOME_UNKNOWN,
                    "the warp to stop_time {} was granted, but no landing view arrived", stop_time);
}

Result<> BlockingClient::log_out() { return extract_acknowledgement(call(v1::Logout())); }

Result<v1::ClockResult> BlockingClient::stop_warp() {
  return extract_result(call(v1::StopWarp()), &v1::Reply::clock);
}

Result<VesselId> BlockingClient::launch(const v1::NewVessel& vessel,
                                        std::optional<UniverseTime> stamp) {
  v1::Launch request;
  request.set_stamp((stamp ? *stamp : get_stamp()).value);
  *request.mutable_vessel() = vessel;
  return extract_vessel_id(call(std::move(request)));
}

Result<v1::WriteResult> BlockingClient::update(VesselId vessel, const v1::VesselState& state,
                                               std::optional<UniverseTime> stamp) {
  v1::Update request;
  request.set_vessel_id(vessel.value);
  request.set_stamp((stamp ? *stamp : get_stamp()).value);
  *request.mutable_state() = state;
  return extract_result(call(request), &v1::Reply::write);
}

Result<VesselId> BlockingClient::separate(VesselId vessel, const v1::VesselState& state,
                                          const v1::NewVessel& part,
                                          std::optional<UniverseTime> stamp) {
  v1::Separate request;
  request.set_vessel_id(vessel.value);
  request.set_stamp((stamp ? *stamp : get_stamp()).value);
  *request.mutable_state() = state;
  *request.mutable_part() = part;
  return extract_vessel_id(call(std::move(request)));
}

Result<v1::WriteResult> BlockingClient::change_definition(VesselId vessel, std::string definition) {
  v1::ChangeDefinition request;
  request.set_vessel_id(vessel.value);
  request.set_definition(std::move(definition));
  return extract_result(call(request), &v1::Reply::write);
}

Result<v1::WriteResult> BlockingClient::remove(VesselId vessel) {
  v1::Remove request;
  request.set_vessel_id(vessel.value);
  return extract_result(call(request), &v1::Reply::write);
}

Result<v1::WriteResult> BlockingClient::dock(VesselId visitor, VesselId host,
                                             std::optional<uint32_t> port) {
  v1::Dock request;
  request.set_visitor_id(visitor.value);
  request.set_host_id(host.value);
  if (port) request.set_port(*port);
  return extract_result(call(request), &v1::Reply::write);
}

Result<v1::WriteResult> BlockingClient::undock(VesselId visitor, VesselId host) {
  v1::Undock request;
  request.set_visitor_id(visitor.value);
  request.set_host_id(host.value);
  return extract_result(call(request), &v1::Reply::write);
}

Result<v1::WriteResult> BlockingClient::detach(VesselId visitor) {
  v1::Detach request;
  request.set_visitor_id(visitor.value);
  return extract_result(call(request), &v1::Reply::write);
}

Result<v1::WriteResult> BlockingClient::set_offers(VesselId vessel,
                                                   const std::vector<v1::Offer>& offers) {
  v1::SetOffers request;
  request.set_vessel_id(vessel.value);
  request.mutable_offers()->Add(offers.begin(), offers.end());
  return extract_result(call(request), &v1::Reply::write);
}

Result<v1::WriteResult> BlockingClient::trade(VesselId visitor, VesselId host,
                                              const v1::Offer& offer, uint32_t lot_count) {
  v1::Trade request;
  request.set_visitor_id(visitor.value);
  request.set_host_id(host.value);
  *request.mutable_offer() = offer;
  request.set_lot_count(lot_count);
  return extract_result(call(request), &v1::Reply::write);
}

Result<v1::WriteResult> BlockingClient::set_docked_state(VesselId vessel, const v1::Pose& pose,
                                                         std::string payload) {
  v1::SetDockedState request;
  request.set_vessel_id(vessel.value);
  *request.mutable_pose() = pose;
  request.set_payload(std::move(payload));
  return extract_result(call(request), &v1::Reply::write);
}

Result<v1::WriteResult> BlockingClient::merge(VesselId visitor, VesselId host,
                                              std::optional<std::string> definition) {
  v1::Merge request;
  request.set_visitor_id(visitor.value);
  request.set_host_id(host.value);
  if (definition) request.set_definition(*std::move(definition));
  return extract_result(call(std::move(request)), &v1::Reply::write);
}

Result<VesselId> BlockingClient::split(VesselId vessel, VesselId module, std::string definition) {
  v1::Split request;
  request.set_vessel_id(vessel.value);
  request.set_module_id(module.value);
  request.set_definition(std::move(definition));
  return extract_vessel_id(call(std::move(request)));
}

Result<v1::WriteResult> BlockingClient::purchase(VesselId vessel, VesselId station,
                                                 const v1::Offer& offer, uint32_t lot_count) {
  v1::Purchase request;
  request.set_vessel_id(vessel.value);
  request.set_station_id(station.value);
  *request.mutable_offer() = offer;
  request.set_lot_count(lot_count);
  return extract_result(call(request), &v1::Reply::write);
}

Result<v1::WriteResult> BlockingClient::transfer_ownership(VesselId vessel, PlayerId new_owner) {
  v1::TransferOwnership request;
  request.set_vessel_id(vessel.value);
  request.set_new_owner_id(new_owner.value);
  return extract_result(call(request), &v1::Reply::write);
}

Result<v1::WriteResult> BlockingClient::set_access(VesselId vessel,
                                                   const v1::AccessPolicy& access) {
  v1::SetAccess request;
  request.set_vessel_id(vessel.value);
  *request.mutable_access() = access;
  return extract_result(call(request), &v1::Reply::write);
}

Result<v1::WriteResult> BlockingClient::rename(VesselId vessel, std::string name) {
  v1::Rename request;
  request.set_vessel_id(vessel.value);
  request.set_name(std::move(name));
  return extract_result(call(request), &v1::Reply::write);
}

Result<v1::WriteResult> BlockingClient::discard_cargo(VesselId vessel,
                                                      const std::vector<v1::Goods>& goods) {
  v1::DiscardCargo request;
  request.set_vessel_id(vessel.value);
  request.mutable_goods()->Add(goods.begin(), goods.end());
  return extract_result(call(request), &v1::Reply::write);
}

Result<> BlockingClient::take_control(VesselId vessel) {
  v1::TakeControl request;
  request.set_vessel_id(vessel.value);
  return extract_acknowledgement(call(request));
}

Result<> BlockingClient::release_control(VesselId vessel) {
  v1::ReleaseControl request;
  request.set_vessel_id(vessel.value);
  return extract_acknowledgement(call(request));
}

Result<v1::ClockResult> BlockingClient::warp(uint32_t rate, std::optional<UniverseTime> stop_time,
                                             Milliseconds start_delay) {
  v1::Warp request;
  request.set_rate(rate);
  if (stop_time) request.set_stop_time(stop_time->value);
  request.set_start_delay_ms(start_delay.count());
  return extract_result(call(request), &v1::Reply::clock);
}

Result<v1::ClockResult> BlockingClient::sync(const v1::Sync& request) {
  return extract_result(call(request), &v1::Reply::clock);
}

Result<v1::ClockResult> BlockingClient::sync_to_player(PlayerId player) {
  v1::Sync request;
  request.set_player_id(player.value);
  return sync(request);
}

Result<v1::ClockResult> BlockingClient::sync_to_subspace(SubspaceId subspace) {
  v1::Sync request;
  request.set_subspace_id(subspace.value);
  return sync(request);
}

Result<v1::ClockResult> BlockingClient::sync_to_latest() {
  v1::Sync request;
  request.set_latest(true);
  return sync(request);
}

Result<> BlockingClient::set_offline_clock(bool stops_offline) {
  v1::SetOfflineClock request;
  request.set_stops_offline(stops_offline);
  return extract_acknowledgement(call(request));
}

Result<v1::ClockResult> BlockingClient::get_player_clock(PlayerId player) {
  v1::GetPlayerClock request;
  request.set_player_id(player.value);
  return extract_result(call(request), &v1::Reply::clock);
}

Result<v1::SubspacePage> BlockingClient::list_subspaces(const v1::ListSubspaces& request) {
  return extract_result(call(request), &v1::Reply::subspaces);
}

Result<> BlockingClient::set_focus(const v1::Focus& focus) {
  v1::SetFocus request;
  *request.mutable_focus() = focus;
  return extract_acknowledgement(call(request));
}

Result<> BlockingClient::track(const std::vector<VesselId>& vessels) {
  v1::Track request;
  for (const VesselId vessel : vessels) request.add_vessel_ids(vessel.value);
  return extract_acknowledgement(call(request));
}

Result<v1::VesselRecord> BlockingClient::get_vessel(VesselId vessel) {
  v1::GetVessel request;
  request.set_vessel_id(vessel.value);
  return extract_result(call(request), &v1::Reply::vessel);
}

Result<v1::VesselPage> BlockingClient::list_vessels(const v1::ListVessels& request) {
  return extract_result(call(request), &v1::Reply::vessels);
}

Result<v1::ApproachList> BlockingClient::find_approaches(const v1::FindApproaches& request) {
  return extract_result(call(request), &v1::Reply::approaches);
}

Result<v1::Definition> BlockingClient::get_definition(VesselId vessel) {
  v1::GetDefinition request;
  request.set_vessel_id(vessel.value);
  return extract_result(call(request), &v1::Reply::definition);
}

Result<v1::ChatResult> BlockingClient::send_chat(const v1::Channel& channel, std::string text) {
  v1::SendChat request;
  *request.mutable_channel() = channel;
  request.set_text(std::move(text));
  return extract_result(call(request), &v1::Reply::chat);
}

Result<v1::ChatResult> BlockingClient::join_channel(const v1::Channel& channel,
                                                    std::optional<uint64_t> after_sequence) {
  v1::JoinChannel request;
  *request.mutable_channel() = channel;
  if (after_sequence) request.set_after_sequence(*after_sequence);
  return extract_result(call(request), &v1::Reply::chat);
}

Result<> BlockingClient::leave_channel(const v1::Channel& channel) {
  v1::LeaveChannel request;
  *request.mutable_channel() = channel;
  return extract_acknowledgement(call(request));
}

Result<v1::ChatResult> BlockingClient::read_chat(const v1::Channel& channel,
                                                 uint64_t after_sequence, uint32_t limit) {
  v1::ReadChat request;
  *request.mutable_channel() = channel;
  request.set_after_sequence(after_sequence);
  request.set_limit(limit);
  return extract_result(call(request), &v1::Reply::chat);
}

Result<> BlockingClient::block_player(PlayerId player, bool is_blocked) {
  v1::BlockPlayer request;
  request.set_player_id(player.value);
  request.set_is_blocked(is_blocked);
  return extract_acknowledgement(call(request));
}

}  // namespace subspace
