#include "simulation/request_generators.h"

namespace subspace {
namespace {

using Vessel = World::Vessel;

const Vessel& choose_owned_vessel(const RequestSource& source) {
  return source.world.choose_vessel([&](const Vessel& vessel) {
    return vessel.attributes.owner_id() == source.session.get_player().value;
  });
}

const Vessel& choose_piloted_vessel(const RequestSource& source) {
  return source.world.choose_vessel([&](const Vessel& vessel) {
    return source.session.get_piloted_vessels().contains(vessel.id) &&
           vessel.attributes.host_id() == 0;
  });
}

const Vessel& choose_neighbor(const RequestSource& source, const Vessel& vessel) {
  return source.world.choose_vessel([&](const Vessel& other) {
    return other.site_index == vessel.site_index && other.id != vessel.id;
  });
}

UniverseTime generate_stamp(const RequestSource& source) {
  const UniverseTime stamp = source.session.get_client().get_stamp();
  if (source.random.generate_bool(0.95)) return stamp;
  return stamp + choose_value<Milliseconds>(source.random, {-20s, -900ms, -100ms, -1ms, 30ms, 1h});
}

uint64_t generate_expected_sequence(const RequestSource& source, const Vessel& vessel) {
  return source.random.generate_bool(0.1) ? vessel.sequence : 0;
}

template <typename Write>
Write make_write(const RequestSource& source, const Vessel& vessel) {
  Write write;
  write.set_vessel_id(vessel.id.value);
  write.set_expected_sequence(generate_expected_sequence(source, vessel));
  return write;
}

template <typename Write>
Write make_pair_write(const RequestSource& source, const Vessel& visitor, const Vessel& host) {
  Write write;
  write.set_visitor_id(visitor.id.value);
  write.set_host_id(host.id.value);
  write.set_expected_visitor_sequence(generate_expected_sequence(source, visitor));
  write.set_expected_host_sequence(generate_expected_sequence(source, host));
  return write;
}

template <typename Write>
Write make_state_write(const RequestSource& source, const Vessel& vessel) {
  auto write = make_write<Write>(source, vessel);
  const UniverseTime stamp = generate_stamp(source);
  write.set_stamp(stamp.value);
  *write.mutable_state() = source.world.generate_state(vessel.site_index, stamp);
  source.world.add_flight_plan(vessel.site_index, stamp, write);
  return write;
}

v1::Request generate_take_control(const RequestSource& source) {
  v1::TakeControl request;
  const bool is_owned = source.random.generate_bool(0.5);
  request.set_vessel_id(
      (is_owned ? choose_owned_vessel(source) : source.world.choose_vessel()).id.value);
  return make_request(request);
}

v1::Request generate_release_control(const RequestSource& source) {
  v1::ReleaseControl request;
  const bool is_owned = source.random.generate_bool(0.3);
  request.set_vessel_id(
      (is_owned ? choose_owned_vessel(source) : choose_piloted_vessel(source)).id.value);
  return make_request(request);
}

v1::Request generate_launch(const RequestSource& source) {
  if (source.world.is_crowded() && source.random.generate_bool(0.95))
    return generate_take_control(source);
  v1::Launch launch;
  const UniverseTime stamp = generate_stamp(source);
  launch.set_stamp(stamp.value);
  *launch.mutable_vessel() = source.world.generate_vessel(source.world.choose_site(), stamp);
  return make_request(launch);
}

v1::Request generate_update(const RequestSource& source) {
  if (source.session.get_piloted_vessels().empty() && source.random.generate_bool(0.9)) {
    return generate_launch(source);
  }
  const Vessel& vessel = choose_piloted_vessel(source);
  // Random states are rarely within a low acceleration limit.
  if (source.config.cluster.settings.max_acceleration_m_s2() > 0 &&
      source.random.generate_bool(0.5)) {
    if (const auto update = source.world.generate_coasting_update(vessel, generate_stamp(source)))
      return make_request(*update);
  }
  return make_request(make_state_write<v1::Update>(source, vessel));
}

v1::Request generate_separate(const RequestSource& source) {
  if (source.world.is_crowded() && source.random.generate_bool(0.8)) return generate_update(source);
  const Vessel& parent = choose_piloted_vessel(source);
  auto separate = make_state_write<v1::Separate>(source, parent);
  v1::NewVessel& part = *separate.mutable_part();
  part = source.world.generate_vessel(parent.site_index, UniverseTime(separate.stamp()));
  part.clear_cargo();
  if (source.random.generate_bool(0.6))
    *part.add_cargo() = make_goods(generate_between(source.random, 1, kGoodCount), 2);
  if (source.random.generate_bool(0.7)) {
    part.clear_access();
    part.clear_offers();
  }
  return make_request(separate);
}

v1::Request generate_change_definition(const RequestSource& source) {
  auto change = make_write<v1::ChangeDefinition>(source, source.world.choose_vessel());
  change.set_definition(source.world.generate_definition());
  return make_request(change);
}

v1::Request generate_remove(const RequestSource& source) {
  return make_request(make_write<v1::Remove>(source, choose_owned_vessel(source)));
}

v1::Request generate_dock(const RequestSource& source) {
  const bool is_piloted = source.random.generate_bool(0.5);
  const Vessel& visitor = is_piloted ? choose_piloted_vessel(source) : source.world.choose_vessel();
  auto dock = make_pair_write<v1::Dock>(source, visitor, choose_neighbor(source, visitor));
  if (source.random.generate_bool(0.2)) dock.set_port(source.random.generate_below(2));
  if (source.random.generate_bool(0.5)) *dock.mutable_pose() = source.world.generate_pose();
  return make_request(dock);
}

v1::Request generate_undock(const RequestSource& source) {
  const Vessel& visitor = source.world.choose_vessel(
      [](const Vessel& vessel) { return vessel.attributes.host_id() != 0; });
  const VesselId host_id(visitor.attributes.host_id());
  const Vessel& host =
      host_id.value != 0 ? source.world.get_vessel(host_id) : choose_neighbor(source, visitor);
  return make_request(make_pair_write<v1::Undock>(source, visitor, host));
}

const Vessel& choose_owned_visitor(const RequestSource& source) {
  return source.world.choose_vessel([&](const Vessel& vessel) {
    return vessel.attributes.host_id() != 0 &&
           vessel.attributes.owner_id() == source.session.get_player().value;
  });
}

v1::Request generate_detach(const RequestSource& source) {
  v1::Detach detach;
  detach.set_visitor_id(choose_owned_visitor(source).id.value);
  return make_request(detach);
}

v1::Request generate_set_docked_state(const RequestSource& source) {
  auto request = make_write<v1::SetDockedState>(source, choose_owned_visitor(source));
  if (source.random.generate_bool(0.8)) *request.mutable_pose() = source.world.generate_pose();
  request.set_payload(source.world.generate_name());
  return make_request(request);
}

v1::Request generate_merge(const RequestSource& source) {
  const Vessel& visitor = choose_owned_visitor(source);
  const VesselId host_id(visitor.attributes.host_id());
  if (host_id.value == 0 && source.random.generate_bool(0.8)) {
    const Vessel& owned = choose_owned_vessel(source);
    return make_request(make_pair_write<v1::Dock>(source, owned, choose_neighbor(source, owned)));
  }
  auto merge = make_pair_write<v1::Merge>(
      source, visitor,
      host_id.value != 0 ? source.world.get_vessel(host_id) : choose_neighbor(source, visitor));
  if (source.random.generate_bool(0.3)) merge.set_definition(source.world.generate_definition());
  return make_request(merge);
}

v1::Request generate_split(const RequestSource& source) {
  const bool seeks_module = source.world.is_crowded() || source.random.generate_bool(0.7);
  const Vessel& vessel = source.world.choose_vessel([&](const Vessel& candidate) {
    return seeks_module ? !candidate.attributes.modules().empty()
                        : candidate.attributes.host_id() != 0;
  });
  auto split = make_write<v1::Split>(source, vessel);
  if (!vessel.attributes.modules().empty() && seeks_module) {
    split.set_module_id(source.random.choose_element(vessel.attributes.modules()).module_id());
  } else if (seeks_module) {
    return generate_merge(source);
  }
  // Unique, so that a part identifies the request that created it.
  split.set_payload(source.world.generate_name());
  if (source.random.generate_bool(0.5)) split.set_name(source.world.generate_name());
  if (source.random.generate_bool(0.5)) split.set_definition(source.world.generate_definition());
  if (source.random.generate_bool(0.4))
    *split.add_cargo() = make_goods(generate_between(source.random, 1, kGoodCount), 2);
  return make_request(split);
}

v1::Request generate_purchase(const RequestSource& source) {
  const Vessel& buyer =
      source.random.generate_bool(0.7) ? choose_owned_vessel(source) : source.world.choose_vessel();
  const Vessel& station = source.world.choose_vessel([&](const Vessel& vessel) {
    return !vessel.attributes.vendor_offers().empty() && vessel.site_index == buyer.site_index &&
           vessel.id != buyer.id;
  });
  const auto& offers = station.attributes.vendor_offers();
  auto purchase = make_write<v1::Purchase>(source, buyer);
  purchase.set_station_id(station.id.value);
  *purchase.mutable_offer() =
      offers.empty() ? source.world.generate_offer(1, true) : source.random.choose_element(offers);
  purchase.set_lot_count(choose_value(source.random, {1, 1, 2, 6}));
  return make_request(purchase);
}

v1::Request generate_set_offers(const RequestSource& source) {
  const Vessel& vessel = choose_owned_vessel(source);
  auto request = make_write<v1::SetOffers>(source, vessel);
  for (uint32_t offer_id = source.random.generate_below(4); offer_id > 0; --offer_id) {
    *request.add_offers() =
        source.world.generate_offer(offer_id, vessel.attributes.kind() == v1::VESSEL_KIND_STATION);
  }
  return make_request(request);
}

v1::Request generate_trade(const RequestSource& source) {
  // Few policies let a player pay with another player's cargo.
  const Vessel& visitor =
      source.random.generate_bool(0.7) ? choose_owned_vessel(source) : source.world.choose_vessel();
  const Vessel& host = source.world.choose_vessel([&](const Vessel& vessel) {
    return !vessel.attributes.offers().empty() && vessel.site_index == visitor.site_index &&
           vessel.id != visitor.id;
  });
  if (host.attributes.offers().empty()) return generate_set_offers(source);
  auto trade = make_pair_write<v1::Trade>(source, visitor, host);
  *trade.mutable_offer() = source.random.choose_element(host.attributes.offers());
  trade.set_lot_count(trade.offer().is_standing() ? choose_value(source.random, {1, 1, 2, 6}) : 1);
  return make_request(trade);
}

v1::Request generate_transfer(const RequestSource& source) {
  auto transfer = make_write<v1::TransferOwnership>(source, choose_owned_vessel(source));
  transfer.set_new_owner_id(source.world.choose_player().value);
  return make_request(transfer);
}

v1::Request generate_rename(const RequestSource& source) {
  auto request = make_write<v1::Rename>(source, choose_owned_vessel(source));
  request.set_name(source.world.generate_name());
  return make_request(request);
}

v1::Request generate_discard_cargo(const RequestSource& source) {
  auto request = make_write<v1::DiscardCargo>(source, source.world.choose_vessel());
  *request.add_goods() = make_goods(generate_between(source.random, 1, kGoodCount), 3);
  return make_request(request);
}

v1::Request generate_set_access(const RequestSource& source) {
  auto request = make_write<v1::SetAccess>(source, choose_owned_vessel(source));
  *request.mutable_access() = source.world.generate_access();
  return make_request(request);
}

}  // namespace

void add_vessel_writes(RequestMix& mix, SeededRandom& random) {
  mix.add_fixed(choose_value(random, {60, 200, 600}), generate_update);
  mix.add_fixed(6, generate_launch);
  mix.add_varied(random, 6, generate_separate);
  mix.add_varied(random, 4, generate_change_definition);
  mix.add_varied(random, 3, generate_remove);
  mix.add_varied(random, 25, generate_dock);
  mix.add_varied(random, 20, generate_undock);
  mix.add_varied(random, 12, generate_detach);
  mix.add_varied(random, 4, generate_set_docked_state);
  mix.add_varied(random, 20, generate_merge);
  mix.add_varied(random, 12, generate_split);
  mix.add_varied(random, 20, generate_purchase);
  mix.add_varied(random, 6, generate_set_offers);
  mix.add_varied(random, 25, generate_trade);
  mix.add_varied(random, 4, generate_transfer);
  mix.add_varied(random, 4, generate_set_access);
  mix.add_varied(random, 2, generate_rename);
  mix.add_varied(random, 3, generate_discard_cargo);
  mix.add_varied(random, 10, generate_take_control);
  mix.add_varied(random, 12, generate_release_control);
}

}  // namespace subspace
