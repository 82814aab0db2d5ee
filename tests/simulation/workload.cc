#include "simulation/workload.h"

namespace subspace {
namespace {

// Bounds the burst that follows an outage.
constexpr size_t kMaxUnansweredRequests = 12;

bool is_multi_step(const v1::Request& request) {
  return request.has_dock() || request.has_undock() || request.has_trade() || request.has_warp() ||
         request.has_sync() || request.has_logout() || request.has_transfer_ownership() ||
         request.has_merge() || request.has_split() || request.has_purchase() ||
         request.has_operator_request();
}

}  // namespace

Workload::Workload(RunContext& context, RunRecord& record, FaultInjector& faults)
    : context_(context),
      record_(record),
      faults_(faults),
      random_(context.get_random()),
      world_(context.config, random_),
      double_login_probability_(choose_value(random_, {0.0, 0.02, 0.15})) {
  add_vessel_writes(player_mix_, random_);
  add_player_requests(player_mix_, random_);
  add_operator_requests(operator_mix_, random_);
  open_session(PlayerId());
}

void Workload::populate_universe() {
  for (const v1::Request& request :
       {make_request(generate_accounts()), make_request(generate_vessels())}) {
    const v1::Reply reply = call_request(get_operator_session(), request);
    if (reply.has_error()) context_.add_failure("setup: " + reply.error().ShortDebugString());
  }
}

void Workload::start_requests() {
  const RunConfig& config = context_.config;
  is_active_ = true;
  for (uint64_t id = 1; id <= config.player_count; ++id) open_session(PlayerId(id));
  repeat_action(config.mean_action_interval / config.player_count, &Workload::send_player_requests);
  repeat_action(choose_value<Duration>(random_, {200ms, 1s}), &Workload::send_operator_request);
  repeat_action(choose_value<Duration>(random_, {300ms, 3s}), &Workload::send_contending_docks);
  repeat_action(30s, &Workload::send_focus_jumps);
  repeat_action(150ms, &Workload::log_in_player);
}

ClientSession& Workload::open_session(PlayerId player) {
  const bool is_operator = player == PlayerId();
  ClientOptions options = context_.make_client_options(player);
  options.observer = &record_.create_observer(player);
  if (!is_operator) {
    options.focus = world_.generate_focus();
    options.mirrors_view = true;
    options.accepts_differences = random_.generate_bool(0.8);
    options.accepts_degraded_views = random_.generate_bool(0.8);
    options.follows_redirects = random_.generate_bool(0.7);
    if (is_active_ && random_.generate_bool(0.2)) options.request_timeout = 1s;
  }
  SimulatedMachine& machine = random_.choose_element(context_.client_machines);
  ClientSession& session =
      sessions_.emplace_back(context_, world_, player, machine, std::move(options));
  if (!is_operator) player_sessions_.push_back(&session);
  return session;
}

const std::vector<ClientSession*>& Workload::list_player_sessions() {
  std::erase_if(player_sessions_,
                [](ClientSession* session) { return session->get_client().is_closed(); });
  return player_sessions_;
}

v1::Reply Workload::call_request(ClientSession& session, v1::Request request) {
  std::optional<v1::Reply> result;
  session.send_request(std::move(request), [&result](const v1::Reply& reply) { result = reply; });
  // The SDK answers every request within its request_timeout.
  SUBSPACE_CHECK(context_.simulation.run_until([&result] { return result.has_value(); }, 10min));
  return *result;
}

// The last player has no account, and gets one at the first login.
v1::CreateAccounts Workload::generate_accounts() {
  const RunConfig& config = context_.config;
  const int64_t subspace_count = generate_between(random_, 1, 4);
  const auto spacing = choose_value<Milliseconds>(random_, {1ms, 300ms, 4s});
  v1::CreateAccounts request;
  for (uint64_t id = 1; id < config.player_count; ++id) {
    v1::NewAccount& account = *request.add_accounts();
    account.set_player_id(id);
    account.set_time(
        (config.start_time + spacing * generate_between(random_, 1, subspace_count)).value);
    account.add_group_ids(generate_between(random_, 1, kGroupCount));
  }
  if (random_.generate_bool(0.5)) {
    v1::NewAccount& sleeper = *request.add_accounts();
    sleeper.set_player_id(world_.get_sleeper().value);
    sleeper.set_time((config.start_time - 300 * kDay).value);
    sleeper.set_stops_offline(true);
  }
  return request;
}

v1::CreateVessels Workload::generate_vessels() {
  const RunConfig& config = context_.config;
  v1::CreateVessels request;
  for (size_t index = 0; index < config.target_vessel_count / 2; ++index) {
    v1::ImportedVessel& vessel = *request.add_vessels();
    const UniverseTime stamp =
        config.start_time - choose_value<Milliseconds>(random_, {0s, 0s, 0s, 5s, 301 * kDay});
    vessel.set_stamp(stamp.value);
    vessel.set_owner_id(random_.generate_below(config.player_count));
    *vessel.mutable_vessel() = world_.generate_vessel(world_.choose_site(), stamp);
    vessel.mutable_vessel()->set_kind(v1::VESSEL_KIND_STATION);
    world_.add_vendor_offers(*vessel.mutable_vendor_offers());
    // An invalid plan would fail the whole import.
    vessel.mutable_vessel()->clear_flight_plan();
  }
  return request;
}

void Workload::repeat_action(Duration mean_interval, void (Workload::*action)()) {
  context_.simulation.schedule(random_.generate_duration({0ms, 2 * mean_interval}), [=, this] {
    if (!is_active_) return;
    (this->*action)();
    repeat_action(mean_interval, action);
  });
}

void Workload::send_from_mix(ClientSession& session, const RequestMix& mix) {
  ClientSession* other_session = choose_ready_session();
  const Client& other_client = (other_session != nullptr ? *other_session : session).get_client();
  const RequestGenerator generate = mix.choose_alternative(random_);
  v1::Request request = generate({context_.config, random_, world_, session, other_client});
  if (is_multi_step(request)) faults_.target_request();
  session.send_request(std::move(request));
}

ClientSession* Workload::choose_ready_session() {
  if (list_player_sessions().empty()) return nullptr;
  ClientSession* session = random_.choose_element(player_sessions_);
  const Client& client = session->get_client();
  const bool has_welcome = client.get_player_id() != PlayerId();
  return has_welcome && client.get_unanswered_count() < kMaxUnansweredRequests ? session : nullptr;
}

void Workload::send_player_requests() {
  ClientSession* session = choose_ready_session();
  if (session == nullptr) return;
  // A burst shares one frame, so its requests are in flight together.
  for (int count = random_.generate_bool(0.1) ? 5 : 1; count > 0; --count)
    send_from_mix(*session, player_mix_);
}

void Workload::send_operator_request() {
  ClientSession& session = get_operator_session();
  if (session.get_client().get_unanswered_count() < kMaxUnansweredRequests)
    send_from_mix(session, operator_mix_);
}

// Several players at once dock vessels in a cycle, or all to one host.
void Workload::send_contending_docks() {
  const size_t site_index = world_.choose_site();
  std::vector<VesselId> vessels;
  for (int64_t count = generate_between(random_, 2, 4); count > 0; --count) {
    const auto is_candidate = [&](const World::Vessel& vessel) {
      return vessel.site_index == site_index && vessel.attributes.host_id() == 0 &&
             std::ranges::count(vessels, vessel.id) == 0;
    };
    vessels.push_back(world_.choose_vessel(is_candidate).id);
  }
  const bool is_cycle = random_.generate_bool(0.6);
  for (size_t index = is_cycle ? 0 : 1; index < vessels.size(); ++index) {
    v1::Dock dock;
    dock.set_visitor_id(vessels[index].value);
    dock.set_host_id(vessels[is_cycle ? (index + 1) % vessels.size() : 0].value);
    if (ClientSession* session = choose_ready_session()) session->send_request(make_request(dock));
  }
  faults_.target_request();
}

// A pilot's focus moves beyond its scene with every update.
void Workload::send_focus_jumps() {
  constexpr int64_t kJumpMm = 100'000'000;
  ClientSession* session = choose_ready_session();
  if (session == nullptr || session->get_piloted_vessels().empty()) return;
  const VesselId vessel = *session->get_piloted_vessels().begin();
  v1::SetFocus set_focus;
  set_focus.mutable_focus()->set_vessel_id(vessel.value);
  session->send_request(make_request(set_focus));
  for (int index = 1; index <= 50; ++index) {
    context_.simulation.schedule(index * 60ms, [=, this] {
      if (!is_active_ || session->get_client().is_closed()) return;
      const UniverseTime stamp = session->get_client().get_stamp();
      v1::Update update;
      update.set_vessel_id(vessel.value);
      update.set_stamp(stamp.value);
      *update.mutable_state() = world_.generate_state(world_.get_vessel(vessel).site_index, stamp);
      v1::Motion& motion = *update.mutable_state()->mutable_motion();
      motion.set_x_mm(motion.x_mm() + index * kJumpMm);
      session->send_request(make_request(update));
    });
  }
}

void Workload::log_in_player() {
  const PlayerId player = world_.choose_player();
  if (std::ranges::count(list_player_sessions(), player, &ClientSession::get_player) > 0) {
    if (!random_.generate_bool(double_login_probability_)) return;
    ++context_.result.counts["client.double_login"];
  }
  open_session(player);
  faults_.target_request();
}

}  // namespace subspace
