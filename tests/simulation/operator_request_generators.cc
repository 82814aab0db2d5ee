#include "orbit/solar_system.h"
#include "simulation/request_generators.h"

namespace subspace {
namespace {

// Close to the time of some player.
UniverseTime generate_time(const RequestSource& source) {
  return std::max(source.other_client.get_time(), source.config.start_time) +
         Milliseconds(generate_between(source.random, -2'000, 6'000));
}

template <typename Request>
Request make_account_request(const RequestSource& source) {
  Request request;
  request.set_player_id(source.world.choose_player().value);
  return request;
}

template <typename Request>
Request make_vessel_request(const RequestSource& source) {
  Request request;
  request.set_vessel_id(source.world.choose_vessel().id.value);
  return request;
}

template <typename Request>
v1::Request generate_account_request(const RequestSource& source) {
  return make_request(make_account_request<Request>(source));
}

v1::Request generate_create_accounts(const RequestSource& source) {
  v1::CreateAccounts request;
  for (const uint64_t id_offset : {0, 1'000'000}) {
    v1::NewAccount& account = *request.add_accounts();
    account.set_player_id(source.world.choose_player().value + id_offset);
    account.set_time(generate_time(source).value);
  }
  return make_request(request);
}

// The floor may overtake one of the two new accounts while the request is in flight.
v1::Request generate_accounts_near_floor(const RequestSource& source) {
  // Half of the requests refresh the floor instead. An account at time zero would stop cleanup.
  if (source.world.get_cleanup_floor() == UniverseTime() || source.random.generate_bool(0.5))
    return make_request(v1::GetUniverseStatus());
  const Milliseconds margin(generate_between(source.random, 0, 2'000));
  v1::CreateAccounts request;
  for (const UniverseTime time :
       {source.world.get_cleanup_floor() + margin, generate_time(source)}) {
    v1::NewAccount& account = *request.add_accounts();
    account.set_player_id(generate_between(source.random, 2'000'000, 3'000'000));
    account.set_time(time.value);
  }
  return make_request(request);
}

v1::Request generate_create_vessels(const RequestSource& source) {
  v1::CreateVessels request;
  for (int count = source.world.is_crowded() ? 1 : 3; count > 0; --count) {
    v1::ImportedVessel& vessel = *request.add_vessels();
    const UniverseTime stamp = generate_time(source);
    vessel.set_stamp(stamp.value);
    if (source.random.generate_bool(0.7)) vessel.set_owner_id(source.world.choose_player().value);
    *vessel.mutable_vessel() = source.world.generate_vessel(source.world.choose_site(), stamp);
  }
  return make_request(request);
}

template <typename Request>
v1::Request generate_cargo_change(const RequestSource& source) {
  auto request = make_vessel_request<Request>(source);
  *request.add_goods() = make_goods(generate_between(source.random, 1, kGoodCount), 10);
  return make_request(request);
}

v1::Request generate_rename_vessel(const RequestSource& source) {
  auto request = make_vessel_request<v1::RenameVessel>(source);
  request.set_name(source.world.generate_name());
  return make_request(request);
}

v1::Request generate_rename_module(const RequestSource& source) {
  const World::Vessel& station = source.world.choose_vessel(
      [](const World::Vessel& vessel) { return !vessel.attributes.modules().empty(); });
  const auto& modules = station.attributes.modules();
  v1::RenameVessel request;
  request.set_vessel_id(station.id.value);
  request.set_module_id(modules.empty() ? 1 : source.random.choose_element(modules).module_id());
  request.set_name(source.world.generate_name());
  return make_request(request);
}

v1::Request generate_remove_vessel(const RequestSource& source) {
  return make_request(make_vessel_request<v1::RemoveVessel>(source));
}

v1::Request generate_undock_vessel(const RequestSource& source) {
  const World::Vessel& visitor = source.world.choose_vessel(
      [](const World::Vessel& vessel) { return vessel.attributes.host_id() != 0; });
  const uint64_t host_id = visitor.attributes.host_id();
  v1::UndockVessel request;
  request.set_visitor_id(visitor.id.value);
  request.set_host_id(host_id != 0 ? host_id : source.world.choose_vessel().id.value);
  return make_request(request);
}

v1::Request generate_get_vessel_at_time(const RequestSource& source) {
  auto request = make_vessel_request<v1::GetVesselAtTime>(source);
  request.set_time(generate_time(source).value);
  return make_request(request);
}

v1::Request generate_announce(const RequestSource& source) {
  v1::Announce request;
  if (source.random.generate_bool(0.5)) *request.mutable_channel() = source.world.choose_channel();
  request.set_text(source.world.generate_name());
  return make_request(request);
}

v1::Request generate_set_lead_limit(const RequestSource& source) {
  auto request = make_vessel_request<v1::SetLeadLimit>(source);
  if (source.random.generate_bool(0.8))
    request.set_lead_limit_ms(choose_value(source.random, {-1, 0, 3'000}));
  return make_request(request);
}

v1::Request generate_set_vendor_offers(const RequestSource& source) {
  const World::Vessel& station = source.world.choose_vessel([](const World::Vessel& vessel) {
    return vessel.attributes.kind() == v1::VESSEL_KIND_STATION;
  });
  v1::SetVendorOffers request;
  request.set_vessel_id(station.id.value);
  source.world.add_vendor_offers(*request.mutable_offers());
  return make_request(request);
}

// Most requests end a suspension, so that most purchases succeed.
v1::Request generate_offer_suspension(const RequestSource& source) {
  SeededRandom& random = source.random;
  v1::ChangeSettings request;
  if (random.generate_bool(0.4)) {
    request.add_reset_names("suspended_offers");
    return make_request(request);
  }
  const World::Vessel& station = source.world.choose_vessel(
      [](const World::Vessel& vessel) { return !vessel.attributes.vendor_offers().empty(); });
  v1::SuspendedOffer& entry = random.generate_bool(0.6) ? *request.add_add_suspended_offers()
                                                        : *request.add_remove_suspended_offers();
  entry.set_station_id(random.generate_bool(0.5) ? station.id.value : 0);
  entry.set_offer_id(generate_between(random, 1, 2));
  return make_request(request);
}

v1::Request generate_list_versions(const RequestSource& source) {
  auto request = make_vessel_request<v1::ListVersions>(source);
  request.set_after_sequence(source.random.generate_below(5));
  request.set_events_only(source.random.generate_bool(0.3));
  return make_request(request);
}

v1::Request generate_list_vessels(const RequestSource& source) {
  v1::ListVesselsAtTime request;
  request.mutable_listing()->set_body_id(kEarth.value);
  request.set_time(generate_time(source).value);
  return make_request(request);
}

v1::Request generate_relaunch(const RequestSource& source) {
  auto request = make_vessel_request<v1::Relaunch>(source);
  request.set_sequence(generate_between(source.random, 1, 6));
  return make_request(request);
}

v1::Request generate_set_event(const RequestSource& source) {
  v1::SetEvent request;
  request.set_name(source.world.choose_event_name());
  if (source.random.generate_bool(0.2)) return make_request(request);
  if (source.random.generate_bool(0.6)) {
    request.set_time(generate_time(source).value);
  } else {
    request.set_subspace_id(source.other_client.get_subspace().value);
  }
  request.set_is_ceiling(source.random.generate_bool(0.5));
  request.set_is_reference(source.random.generate_bool(0.2));
  return make_request(request);
}

v1::Request generate_change_account(const RequestSource& source) {
  SeededRandom& random = source.random;
  auto request = make_account_request<v1::ChangeAccount>(source);
  switch (random.generate_below(6)) {
    case 0:
      request.add_add_group_ids(generate_between(random, 1, kGroupCount));
      break;
    case 1:
      request.add_remove_group_ids(generate_between(random, 1, kGroupCount));
      break;
    case 2:
      request.set_is_banned(random.generate_bool(0.2));
      if (request.is_banned()) request.set_ban_duration_ms(choose_value(random, {0, 2'000}));
      break;
    case 3:
      request.set_is_muted(random.generate_bool(0.3));
      if (request.is_muted()) request.set_mute_duration_ms(choose_value(random, {0, 2'000}));
      break;
    case 4:
      request.set_kick(true);
      if (random.generate_bool(0.3)) request.set_is_service(random.generate_bool(0.5));
      break;
    default:
      request.set_advance_to_time(generate_time(source).value);
  }
  return make_request(request);
}

v1::Request generate_advance_idle_accounts(const RequestSource& source) {
  v1::AdvanceIdleAccounts request;
  request.set_time(generate_time(source).value);
  request.set_min_idle_ms(choose_value(source.random, {0, 3'000}));
  return make_request(request);
}

v1::Request generate_configure_channel(const RequestSource& source) {
  v1::ConfigureChannel request;
  *request.mutable_channel() = source.world.choose_channel();
  request.set_slow_mode_ms(choose_value(source.random, {0, 1'000}));
  return make_request(request);
}

v1::Request generate_redact_chat(const RequestSource& source) {
  v1::RedactChat request;
  *request.mutable_channel() = source.world.choose_channel();
  request.set_sequence(generate_between(source.random, 1, 8));
  return make_request(request);
}

// The record checker assumes that the settings which it reads are constant.
v1::Request generate_change_settings(const RequestSource& source) {
  SeededRandom& random = source.random;
  v1::ChangeSettings request;
  v1::Settings& settings = *request.mutable_settings();
  settings.set_max_warp_rate(choose_value(random, {3, 100'000, 100'000}));
  settings.set_max_commands_per_second(choose_value(random, {3, 50, 50, 50}));
  settings.set_max_vessels_per_account(choose_value(random, {3, 10'000}));
  settings.set_daily_goods_allowance(choose_value(random, {100, 100'000}));
  if (random.generate_bool(0.2)) {
    settings.set_max_payload_bytes(4);
    settings.set_max_definition_bytes(4);
  }
  return make_request(request);
}

v1::Request generate_other_read(const RequestSource& source) {
  v1::OperatorRequest request;
  switch (source.random.generate_below(3)) {
    case 0:
      *request.mutable_read_chat()->mutable_channel() = source.world.choose_channel();
      break;
    case 1:
      request.mutable_list_subspaces();
      break;
    default:
      request.mutable_get_universe_status();
  }
  return make_request(request);
}

}  // namespace

void add_operator_requests(RequestMix& mix, SeededRandom& random) {
  mix.add_fixed(6, generate_other_read);
  mix.add_varied(random, 2, generate_create_accounts);
  // Such accounts hold the floor back, so few seeds have them.
  if (random.generate_bool(0.15)) mix.add_fixed(30, generate_accounts_near_floor);
  mix.add_varied(random, 2, generate_create_vessels);
  mix.add_varied(random, 4, generate_cargo_change<v1::GrantGoods>);
  mix.add_varied(random, 2, generate_cargo_change<v1::TakeGoods>);
  mix.add_varied(random, 2, generate_rename_vessel);
  mix.add_varied(random, 2, generate_rename_module);
  mix.add_varied(random, 2, generate_remove_vessel);
  mix.add_varied(random, 5, generate_undock_vessel);
  mix.add_varied(random, 1, generate_get_vessel_at_time);
  mix.add_varied(random, 3, generate_announce);
  mix.add_varied(random, 3, generate_set_lead_limit);
  mix.add_varied(random, 4, generate_set_vendor_offers);
  mix.add_varied(random, 3, generate_offer_suspension);
  mix.add_varied(random, 4, generate_list_versions);
  mix.add_varied(random, 2, generate_list_vessels);
  mix.add_varied(random, 2, generate_relaunch);
  mix.add_varied(random, 6, generate_set_event);
  mix.add_varied(random, 2, generate_account_request<v1::GetAccount>);
  mix.add_varied(random, 2, generate_account_request<v1::ExportAccount>);
  mix.add_varied(random, random.generate_below(2), generate_account_request<v1::EraseAccount>);
  mix.add_varied(random, 6, generate_change_account);
  mix.add_varied(random, 3, generate_advance_idle_accounts);
  mix.add_varied(random, 3, generate_change_settings);
  mix.add_varied(random, 2, generate_configure_channel);
  mix.add_varied(random, 3, generate_redact_chat);
}

}  // namespace subspace
