#include "orbit/solar_system.h"
#include "simulation/request_generators.h"

namespace subspace {
namespace {

// Keeps subspaces within seconds of each other, so that players replay each other's flights.
v1::Request generate_short_warp(const RequestSource& source) {
  v1::Warp warp;
  warp.set_rate(choose_value(source.random, {2, 4, 5, 50, 100'000}));
  if (source.random.generate_bool(0.3)) warp.set_start_delay_ms(source.random.generate_below(600));
  const int64_t distance_ms = warp.start_delay_ms() + generate_between(source.random, 0, 2'500);
  warp.set_stop_time(source.session.get_client().get_time().value + distance_ms);
  return make_request(warp);
}

v1::Request generate_long_warp(const RequestSource& source) {
  v1::Warp warp;
  warp.set_rate(choose_value(source.random, {3, 1'000, 100'000, 100'000, 100'001}));
  if (source.random.generate_bool(0.7)) {
    const int64_t distance_ms = warp.rate() * generate_between(source.random, 1, 1'500);
    warp.set_stop_time(source.session.get_client().get_time().value + distance_ms);
  }
  return make_request(warp);
}

v1::Request generate_stop_warp(const RequestSource& /*source*/) {
  return make_request(v1::StopWarp());
}

v1::Request generate_sync(const RequestSource& source) {
  SeededRandom& random = source.random;
  const UniverseTime time = source.session.get_client().get_time();
  v1::Sync sync;
  switch (random.generate_below(8)) {
    case 0:
      sync.set_subspace_id(source.other_client.get_subspace().value);
      break;
    case 1:
      sync.set_subspace_name(source.world.choose_event_name());
      break;
    case 2:
      sync.set_at_or_after_time(time.value + generate_between(random, -500, 3'000));
      break;
    case 3:
    case 4:
      sync.set_latest(true);
      break;
    default:
      sync.set_player_id(source.world.choose_player().value);
      sync.set_follow(random.generate_bool(0.6));
  }
  if (random.generate_bool(0.15))
    sync.set_max_time(time.value + generate_between(random, 0, 4'000));
  if (random.generate_bool(0.4)) *sync.mutable_focus() = source.world.generate_focus();
  return make_request(sync);
}

v1::Request generate_set_offline_clock(const RequestSource& source) {
  v1::SetOfflineClock request;
  request.set_stops_offline(source.random.generate_bool(0.5));
  return make_request(request);
}

v1::Request generate_get_player_clock(const RequestSource& source) {
  v1::GetPlayerClock request;
  request.set_player_id(source.world.choose_player().value);
  return make_request(request);
}

v1::Request generate_list_subspaces(const RequestSource& source) {
  v1::ListSubspaces request;
  request.set_limit(source.random.generate_below(4));
  if (source.random.generate_bool(0.3))
    request.set_before_subspace_id(source.other_client.get_subspace().value);
  return make_request(request);
}

v1::Request generate_set_focus(const RequestSource& source) {
  v1::SetFocus request;
  *request.mutable_focus() = source.world.generate_focus();
  return make_request(request);
}

v1::Request generate_track(const RequestSource& source) {
  std::set<uint64_t> ids;
  for (uint64_t count = source.random.generate_below(5); count > 0; --count) {
    ids.insert(source.world.choose_vessel().id.value);
  }
  v1::Track request;
  request.mutable_vessel_ids()->Add(ids.begin(), ids.end());
  return make_request(request);
}

template <typename Read>
v1::Request generate_vessel_read(const RequestSource& source) {
  Read request;
  request.set_vessel_id(source.world.choose_vessel().id.value);
  return make_request(request);
}

v1::Request generate_get_view_definitions(const RequestSource& source) {
  v1::GetViewDefinitions request;
  request.set_accepts_zstd(source.random.generate_bool(0.5));
  for (uint64_t count = source.random.generate_below(12); count > 0; --count)
    request.add_vessel_ids(source.world.choose_vessel().id.value);
  return make_request(request);
}

v1::VesselKind choose_kind(const RequestSource& source) {
  return static_cast<v1::VesselKind>(source.random.generate_below(v1::VesselKind_ARRAYSIZE));
}

v1::Request generate_list_vessels(const RequestSource& source) {
  v1::ListVessels request;
  if (source.random.generate_bool(0.5)) {
    request.set_body_id(choose_value(source.random, {kSun, kEarth, kEarth, kMoon}).value);
  } else {
    request.set_owner_id(source.world.choose_player().value);
  }
  if (source.random.generate_bool(0.3))
    request.set_after_vessel_id(source.world.choose_vessel().id.value);
  request.set_limit(choose_value(source.random, {0, 0, 2}));
  if (source.random.generate_bool(0.3)) request.add_kinds(choose_kind(source));
  if (source.random.generate_bool(0.2))
    request.mutable_periapsis_altitude_m()->set_min(choose_value(source.random, {50e3, 399.9e3}));
  if (source.random.generate_bool(0.2))
    request.mutable_apoapsis_altitude_m()->set_max(choose_value(source.random, {400.2e3, 1e8}));
  if (source.random.generate_bool(0.1)) request.mutable_inclination_deg()->set_max(60);
  return make_request(request);
}

v1::Request generate_find_approaches(const RequestSource& source) {
  v1::FindApproaches request;
  request.set_vessel_id(source.world.choose_vessel().id.value);
  request.set_duration_ms(choose_value(source.random, {1, 9'000, 9'000, 3'600'000}));
  request.set_max_distance_m(choose_value(source.random, {100, 5'000, 100'000}));
  request.set_limit(choose_value(source.random, {0, 2, 100}));
  if (source.random.generate_bool(0.2)) request.add_kinds(choose_kind(source));
  return make_request(request);
}

v1::Request generate_send_chat(const RequestSource& source) {
  v1::SendChat request;
  *request.mutable_channel() = source.world.choose_channel();
  request.set_text(fmt::format("message {:x}", source.random.generate_bits()));
  return make_request(request);
}

template <typename Request>
Request make_reader_request(const RequestSource& source) {
  Request request;
  const bool is_direct = source.random.generate_bool(0.15);
  *request.mutable_channel() =
      is_direct ? make_channel(source.session.get_player()) : source.world.choose_channel();
  return request;
}

v1::Request generate_join_channel(const RequestSource& source) {
  auto request = make_reader_request<v1::JoinChannel>(source);
  if (source.random.generate_bool(0.5))
    request.set_after_sequence(choose_value(source.random, {0, 0, 3}));
  return make_request(request);
}

v1::Request generate_leave_channel(const RequestSource& source) {
  return make_request(make_reader_request<v1::LeaveChannel>(source));
}

v1::Request generate_read_chat(const RequestSource& source) {
  auto request = make_reader_request<v1::ReadChat>(source);
  request.set_after_sequence(choose_value(source.random, {0, 2, 10}));
  request.set_limit(choose_value(source.random, {0, 3}));
  return make_request(request);
}

v1::Request generate_block_player(const RequestSource& source) {
  v1::BlockPlayer request;
  request.set_player_id(source.world.choose_player().value);
  request.set_is_blocked(source.random.generate_bool(0.5));
  return make_request(request);
}

v1::Request generate_logout(const RequestSource& /*source*/) { return make_request(v1::Logout()); }

}  // namespace

void add_player_requests(RequestMix& mix, SeededRandom& random) {
  mix.add_varied(random, 4, generate_short_warp);
  mix.add_varied(random, 1, generate_long_warp);
  mix.add_fixed(6, generate_stop_warp);
  mix.add_fixed(choose_value(random, {2, 15, 40}), generate_sync);
  mix.add_varied(random, 1, generate_set_offline_clock);
  mix.add_varied(random, 3, generate_get_player_clock);
  mix.add_varied(random, 2, generate_list_subspaces);
  mix.add_fixed(choose_value(random, {2, 10, 30}), generate_set_focus);
  mix.add_varied(random, 3, generate_track);
  mix.add_varied(random, 8, generate_vessel_read<v1::GetVessel>);
  mix.add_varied(random, 3, generate_vessel_read<v1::GetDefinition>);
  mix.add_varied(random, 3, generate_get_view_definitions);
  mix.add_varied(random, 5, generate_list_vessels);
  mix.add_varied(random, 3, generate_find_approaches);
  mix.add_varied(random, 20, generate_send_chat);
  mix.add_varied(random, 6, generate_join_channel);
  mix.add_varied(random, 1, generate_leave_channel);
  mix.add_varied(random, 3, generate_read_chat);
  mix.add_varied(random, 1, generate_block_player);
  mix.add_varied(random, 1, generate_logout);
}

}  // namespace subspace
