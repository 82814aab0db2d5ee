#include <algorithm>

#include "checker/checks.h"

namespace subspace::checker {
namespace {

// Quantities by good id, without zeros. Differences wrap around.
using Cargo = std::map<uint32_t, uint64_t>;
using GoodsList = google::protobuf::RepeatedPtrField<v1::Goods>;
// Visitor ids by port.
using Ports = std::map<uint32_t, uint64_t>;

Cargo add_goods(Cargo cargo, const GoodsList& goods, int64_t factor = 1) {
  for (const v1::Goods& entry : goods) {
    cargo[entry.good_id()] += entry.quantity() * static_cast<uint64_t>(factor);
  }
  std::erase_if(cargo, [](const auto& entry) { return entry.second == 0; });
  return cargo;
}

Ports get_ports(const v1::VesselAttributes& attributes) {
  Ports ports;
  for (const auto& port : attributes.occupied_ports()) ports[port.port()] = port.visitor_id();
  return ports;
}

Cargo get_cargo_change(const v1::VesselAttributes& before, const v1::VesselAttributes& after) {
  return add_goods(add_goods({}, after.cargo()), before.cargo(), -1);
}

// The change of cargo that `request` asks of a vessel that already exists.
Cargo get_requested_change(const v1::Request& request, uint64_t vessel_id) {
  if (request.has_separate()) return add_goods({}, request.separate().part().cargo(), -1);
  if (request.has_trade()) {
    const v1::Trade& trade = request.trade();
    const int64_t lots = int64_t{trade.lot_count()} * (trade.visitor_id() == vessel_id ? 1 : -1);
    return add_goods(add_goods({}, trade.offer().gives(), lots), trade.offer().takes(), -lots);
  }
  if (request.has_purchase()) {
    const v1::Offer& offer = request.purchase().offer();
    const int64_t lots = request.purchase().lot_count();
    return add_goods(add_goods({}, offer.gives(), lots), offer.takes(), -lots);
  }
  if (request.has_split()) return add_goods({}, request.split().cargo(), -1);
  if (request.has_discard_cargo()) return add_goods({}, request.discard_cargo().goods(), -1);
  const v1::OperatorRequest& operation = request.operator_request();
  return add_goods(add_goods({}, operation.grant_goods().goods()), operation.take_goods().goods(),
                   -1);
}

void check_cargo(const Vessel& vessel, const Version& event, const v1::VesselAttributes& before,
                 Findings& findings) {
  // check_partner() compares the gain of a merge with the cargo of the visitor.
  if (event.is_removal() || event.kind == v1::WRITE_KIND_MERGE) return;
  const v1::VesselAttributes& after = event.message->attributes();
  const Cargo change = get_cargo_change(before, after);
  const auto requests_change = [&](const SentRequest* sent) {
    return !sent->is_refused && get_write_kind(sent->content) == event.kind &&
           get_requested_change(sent->content, vessel.id) == change;
  };
  bool is_valid = change.empty();
  if (event.sequence == 1) {
    is_valid = vessel.initial == nullptr || change == add_goods({}, vessel.initial->cargo());
  } else if (event.kind == v1::WRITE_KIND_TRADE || event.kind == v1::WRITE_KIND_SEPARATE ||
             event.kind == v1::WRITE_KIND_GRANT_GOODS || event.kind == v1::WRITE_KIND_TAKE_GOODS ||
             event.kind == v1::WRITE_KIND_DISCARD_CARGO || event.kind == v1::WRITE_KIND_SPLIT ||
             event.kind == v1::WRITE_KIND_PURCHASE) {
    is_valid = event.write == nullptr ||
               (event.write->is_acknowledged()
                    ? requests_change(static_cast<const SentRequest*>(event.write))
                    : std::ranges::any_of(vessel.requests, requests_change));
  }
  // A quantity that went below zero has wrapped around.
  constexpr uint64_t kMaxQuantity = ~uint64_t{0} << 48;
  is_valid &= event.sequence == 1 || std::ranges::none_of(after.cargo(), [&](const auto& goods) {
                return goods.quantity() > kMaxQuantity && change.contains(goods.good_id());
              });
  if (!is_valid) {
    findings.report(kConservation,
                    "{} changes the cargo as no request asked, from {{{}}} to {{{}}}",
                    describe(event), before.ShortDebugString(), after.ShortDebugString());
  }
}

// Whether `docked` is `undocked` with one more link, to `partner_id`.
bool differs_by_one_link(const v1::VesselAttributes& undocked, const v1::VesselAttributes& docked,
                         uint64_t partner_id) {
  if (undocked.host_id() != 0) return false;
  Ports ports = get_ports(docked);
  if (docked.host_id() != 0) {
    return docked.host_id() == partner_id && ports.empty() && undocked.occupied_ports().empty();
  }
  return std::ssize(ports) == docked.occupied_ports_size() && !ports.empty() &&
         ports.rbegin()->first < docked.port_count() &&
         std::erase_if(
             ports, [&](const auto& port) { return port.second == partner_id; }) == 1 &&
         ports == get_ports(undocked);
}

bool moves_modules(const Version& event) {
  return event.kind == v1::WRITE_KIND_MERGE ||
         (event.kind == v1::WRITE_KIND_SPLIT && event.sequence != 1);
}

void check_ports(const Version& event, const v1::VesselAttributes& before, Findings& findings) {
  const v1::VesselAttributes& after = event.message->attributes();
  const uint64_t partner_id = event.message->partner_id();
  bool is_valid = before.host_id() == after.host_id() && get_ports(before) == get_ports(after);
  if (event.kind == v1::WRITE_KIND_DOCK) is_valid = differs_by_one_link(before, after, partner_id);
  if (event.kind == v1::WRITE_KIND_UNDOCK)
    is_valid = differs_by_one_link(after, before, partner_id);
  if (event.kind == v1::WRITE_KIND_DETACH) is_valid = before.host_id() != 0 && after.host_id() == 0;
  if (event.is_removal())
    is_valid = before.host_id() == partner_id && before.occupied_ports().empty();
  // check_module_move() compares the ports.
  if (moves_modules(event)) is_valid = before.host_id() == after.host_id();
  if (!is_valid) {
    findings.report(kConservation, "{} makes an invalid change of ports, from {{{}}} to {{{}}}",
                    describe(event), before.ShortDebugString(), after.ShortDebugString());
  }
}

bool repeats_state(const Version& previous, const Version& event) {
  if (event.kind != v1::WRITE_KIND_SET_DOCKED_STATE) return previous.state_hash == event.state_hash;
  return previous.motion == nullptr || *previous.motion == *event.motion;
}

bool is_operator_undock(const Version& event) {
  return event.kind == v1::WRITE_KIND_UNDOCK && event.message->actor_id() == 0;
}

// The visitor of an operator's undock keeps the legs of its host that start later.
void check_inherited_legs(const Version& visitor, const Version& host, Findings& findings) {
  v1::FlightPlan later;
  for (const v1::Leg& leg : host.message->attributes().flight_plan().legs()) {
    if (leg.start_time() > visitor.stamp) *later.add_legs() = leg;
  }
  if (!later.legs().empty()) findings.add_count("operator_undocks_with_legs");
  if (!are_plans_equal(visitor.plan, later.legs().empty() ? nullptr : &later))
    findings.report(kWriteRules, "{} lacks the later legs of its host", describe(visitor));
}

void check_unchanged_fields(const Vessel& vessel, const Version& event,
                            const v1::VesselAttributes& before, Findings& findings) {
  if (event.sequence == 1 || event.is_removal()) return;
  const v1::VesselAttributes& after = event.message->attributes();
  const Version* previous = vessel.find_version(event.sequence - 1);
  const bool has_state = event.kind == v1::WRITE_KIND_SEPARATE ||
                         event.kind == v1::WRITE_KIND_DETACH ||
                         (event.kind == v1::WRITE_KIND_UNDOCK && before.host_id() != 0);
  if (!has_state && previous != nullptr &&
      (!repeats_state(*previous, event) || previous->state_time != event.state_time ||
       !are_plans_equal(previous->plan, event.plan))) {
    findings.report(kDurable, "{} does not repeat the previous state", describe(event));
  }
  if (has_state && event.kind != v1::WRITE_KIND_SEPARATE && !is_operator_undock(event) &&
      event.plan != nullptr)
    findings.report(kWriteRules, "{} leaves its host with a flight plan", describe(event));
  if ((before.name() != after.name() && event.kind != v1::WRITE_KIND_RENAME) ||
      (before.port_count() != after.port_count() && !moves_modules(event)) ||
      (before.owner_id() != after.owner_id() && event.kind != v1::WRITE_KIND_TRANSFER_OWNERSHIP) ||
      (before.definition_hash() != after.definition_hash() &&
       event.kind != v1::WRITE_KIND_CHANGE_DEFINITION && event.kind != v1::WRITE_KIND_MERGE)) {
    findings.report(kDurable, "{} changes unrelated attributes, from {{{}}} to {{{}}}",
                    describe(event), before.ShortDebugString(), after.ShortDebugString());
  }
}

void check_plan_update(const Run& run, const Vessel& vessel, const Version& update,
                       Findings& findings) {
  const v1::VesselAttributes* before = run.find_previous_attributes(vessel, update);
  if (before == nullptr) return;
  findings.add_count("plan_updates");
  const auto encode_without_plan = [](v1::VesselAttributes attributes) {
    attributes.clear_flight_plan();
    return attributes.SerializeAsString();
  };
  if (encode_without_plan(*before) != encode_without_plan(update.message->attributes()))
    findings.report(kDurable, "{} changes more attributes than the flight plan", describe(update));
}

// An operator's write has the latest of the newest stamps of the vessels that it names.
void check_operator_stamp(const Run& run, const Vessel& vessel, const Version& event,
                          const v1::VesselAttributes& before, Findings& findings) {
  // The removal of a host also follows the visitors that have detached.
  if (event.message->actor_id() != 0 || (event.is_removal() && !before.occupied_ports().empty()))
    return;
  const Version* previous = vessel.find_version(event.sequence - 1);
  const Version* other = previous;
  if (const Vessel* partner =
          event.is_paired() ? run.find_vessel(event.message->partner_id()) : nullptr) {
    other = partner->find_version(event.message->partner_sequence() - 1);
  }
  if (previous == nullptr || other == nullptr) return;
  findings.add_count("operator_stamps");
  if (event.stamp != std::max(previous->stamp, other->stamp)) {
    findings.report(kWriteRules, "{} is an operator's write after {} and {}", describe(event),
                    describe(*previous), describe(*other));
  }
}

void check_partner(const Run& run, const Vessel& vessel, const Version& event, Findings& findings) {
  const v1::VesselVersion& message = *event.message;
  const Vessel* partner = run.find_vessel(message.partner_id());
  const Version* other =
      partner == nullptr ? nullptr : partner->find_version(message.partner_sequence());
  const bool is_retained = other != nullptr && other->is_retained;
  if (!is_retained && event.stamp <= run.cleanup_floor) return;
  findings.add_count("paired_versions");
  const v1::WriteKind other_kind = event.is_removal()                   ? v1::WRITE_KIND_MERGE
                                   : event.kind == v1::WRITE_KIND_MERGE ? v1::WRITE_KIND_REMOVE
                                                                        : event.kind;
  if (!is_retained || other->kind != other_kind || other->stamp != event.stamp ||
      other->message->partner_id() != vessel.id ||
      other->message->partner_sequence() != event.sequence) {
    findings.report(kDurable, "{} is half of a write: vessel {} has no matching sequence {}",
                    describe(event), message.partner_id(), message.partner_sequence());
    return;
  }
  check_range(run, event, *other, findings);
  const v1::VesselAttributes* before = run.find_previous_attributes(vessel, event);
  const v1::VesselAttributes* other_before = run.find_previous_attributes(*partner, *other);
  if (before == nullptr || other_before == nullptr) return;
  if (is_operator_undock(event) && before->host_id() != 0)
    check_inherited_legs(event, *other, findings);
  if (moves_modules(event)) {
    check_module_move(run, event, free_detached_ports(run, vessel, event, *before), *other,
                      *other_before, findings);
  }
  const auto get_holdings = [](const Version& version) -> const v1::VesselAttributes& {
    return version.is_removal() ? v1::VesselAttributes::default_instance()
                                : version.message->attributes();
  };
  if (get_cargo_change(*before, get_holdings(event)) !=
      get_cargo_change(get_holdings(*other), *other_before)) {
    findings.report(kConservation, "the cargo changes of {} and {} do not add up to zero",
                    describe(event), describe(*other));
  }
}

}  // namespace

void check_events(const Run& run, const Vessel& vessel, Findings& findings) {
  const Version* last_whole = nullptr;
  for (const Version& version : vessel.versions) {
    if (!version.is_retained || version.message == nullptr) continue;
    if (version.message->sequence() == version.sequence) last_whole = &version;
    if (last_whole != nullptr && version.attributes_hash != last_whole->attributes_hash) {
      findings.report(kDurable, "{} changes the attributes of sequence {}", describe(version),
                      last_whole->sequence);
    }
    if (last_whole == &version && version.message->write_kind() == v1::WRITE_KIND_PLAN_UPDATE)
      check_plan_update(run, vessel, version, findings);
    if (!version.is_event()) continue;
    if (version.is_paired()) check_partner(run, vessel, version, findings);
    if (version.kind == v1::WRITE_KIND_PURCHASE) check_purchase(run, version, findings);
    if (const v1::VesselAttributes* before = run.find_previous_attributes(vessel, version)) {
      findings.add_count("events");
      check_cargo(vessel, version, *before, findings);
      check_ports(version, free_detached_ports(run, vessel, version, *before), findings);
      if (version.kind == v1::WRITE_KIND_DETACH)
        check_detach_position(run, version, before->host_id(), findings);
      check_unchanged_fields(vessel, version, *before, findings);
      check_station_fields(version, *before, findings);
      check_operator_stamp(run, vessel, version, *before, findings);
    }
  }
}

}  // namespace subspace::checker
