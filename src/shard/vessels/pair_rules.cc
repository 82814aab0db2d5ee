#include "shard/vessels/pair_rules.h"

#include <algorithm>
#include <array>

#include "common/check.h"
#include "shard/requests/request_kinds.h"
#include "shard/vessels/module_rules.h"
#include "shard/vessels/position_rules.h"
#include "shard/vessels/trade_rules.h"

namespace subspace {
namespace {

// Keeps occupied_ports sorted by port.
Refusal occupy_port(const v1::Dock& request, v1::VesselAttributes& host) {
  auto& ports = *host.mutable_occupied_ports();
  uint32_t port = request.port();
  int index = 0;
  for (;; ++port) {
    while (index < ports.size() && ports[index].port() < port) ++index;
    const bool has_visitor = index < ports.size() && ports[index].port() == port;
    if (!has_visitor && std::ranges::count(host.modules(), port, &v1::Module::port) == 0) break;
    if (request.has_port()) return make_error(v1::PORT_OCCUPIED, "port {} is occupied", port);
  }
  if (port >= host.port_count()) {
    return request.has_port()
               ? make_error(v1::INVALID_ARGUMENT, "port {} is not below port_count {}", port,
                            host.port_count())
               : make_error(v1::PORT_OCCUPIED, "none of {} ports is free", host.port_count());
  }
  v1::OccupiedPort& occupied = *ports.Add();
  occupied.set_port(port);
  occupied.set_visitor_id(request.visitor_id());
  std::rotate(ports.pointer_begin() + index, ports.pointer_end() - 1, ports.pointer_end());
  return std::nullopt;
}

Refusal decide_dock(const WriteContext& write, const v1::Dock& request,
                    const VesselSnapshot& visitor, const VesselSnapshot& host,
                    PairDecision& decision) {
  SUBSPACE_RETURN_IF_REFUSED(check_not_docked(visitor));
  SUBSPACE_RETURN_IF_REFUSED(check_no_visitors(visitor.id, decision.visitor.attributes));
  SUBSPACE_RETURN_IF_REFUSED(check_not_docked(host));
  const RangeLimit limit{"dock_distance_m", static_cast<double>(write.settings.dock_distance_m()),
                         static_cast<double>(write.settings.dock_speed_m_s())};
  SUBSPACE_RETURN_IF_REFUSED(check_range(write, get_vessel_motion(*visitor.head, write.stamp),
                                         get_vessel_motion(*host.head, write.stamp), limit));
  decision.visitor.attributes.set_host_id(host.id.value);
  if (write.rules.supports_modules && request.has_pose()) decision.visitor.set_pose(request.pose());
  return attribute_refusal(host.id, occupy_port(request, decision.host.attributes));
}

void decide_undock(const WriteContext& write, const Version& host, PairDecision& decision) {
  decision.host.free_port(decision.visitor.version.vessel);
  // An operator's stamp may precede legs that players have already seen the visitor follow.
  if (write.actor.is_operator() && write.rules.keeps_legs_in_operator_undocks)
    return decision.visitor.leave_host_with_legs(write.solar_system, host.get_path());
  decision.visitor.leave_host(write.solar_system, host.get_path().get_motion(write.stamp));
}

// An undocked vessel is its own carrier.
VesselId get_carrier(const VesselSnapshot& vessel) {
  return vessel.head->attributes->is_docked() ? vessel.head->attributes->get_host() : vessel.id;
}

// Null unless the carrier has been read, and had a position of its own then.
const VesselSnapshot* find_carrier(const DecisionRequest& message, const VesselSnapshot& vessel) {
  if (!vessel.head->attributes->is_docked()) return &vessel;
  for (const VesselSnapshot& carrier : message.carriers) {
    if (carrier.id == get_carrier(vessel) && carrier.head && !carrier.head->attributes->is_docked())
      return &carrier;
  }
  return nullptr;
}

Refusal check_trade_range(const WriteContext& write, const DecisionRequest& message,
                          const VesselSnapshot& host) {
  if (get_carrier(message.visitor) == get_carrier(host)) return std::nullopt;
  const VesselSnapshot* first = find_carrier(message, message.visitor);
  const VesselSnapshot* second = find_carrier(message, host);
  SUBSPACE_CHECK(first != nullptr && second != nullptr);
  // A shard decides from heads alone, and one in the actor's future must not affect the outcome.
  SUBSPACE_RETURN_IF_REFUSED(check_paradox(write, *first));
  SUBSPACE_RETURN_IF_REFUSED(check_paradox(write, *second));
  return check_range(write, get_vessel_motion(*first->head, write.stamp),
                     get_vessel_motion(*second->head, write.stamp),
                     get_trade_range(write.settings));
}

Refusal check_host_permission(const Actor& actor, const v1::Request& request,
                              const PairDecision& decision) {
  const VesselId host = decision.host.version.vessel;
  const v1::VesselAttributes& attributes = decision.host.attributes;
  if (request.has_dock()) return check_right(actor, host, attributes, Right::kDocking);
  if (request.has_merge()) return check_right(actor, host, attributes, Right::kMerging);
  if (request.has_trade()) return check_offer_permission(actor, request.trade(), attributes);
  if (has_right(actor, decision.visitor.attributes, Right::kPiloting)) return std::nullopt;
  return check_right(actor, host, attributes, Right::kOwnership);
}

}  // namespace

Refusal check_visitor(const WriteContext& write, const VesselSnapshot& visitor,
                      const v1::Request& request) {
  const NamedVessels named = get_named_vessels(request);
  SUBSPACE_RETURN_IF_REFUSED(check_history(write, visitor, named.vessel.expected_sequence));
  if (request.has_merge()) {
    SUBSPACE_RETURN_IF_REFUSED(check_right(write.actor, visitor.id,
                                           visitor.head->attributes->decode(), Right::kOwnership));
  } else if (!request.has_undock()) {
    const Right paying = write.rules.requires_paying_right ? Right::kPaying : Right::kTrading;
    return check_right(write.actor, visitor.id, visitor.head->attributes->decode(),
                       request.has_dock() ? Right::kPiloting : paying);
  }
  if (visitor.head->attributes->get_host() == named.host.id) return std::nullopt;
  return refuse_vessel(visitor.id, v1::NOT_DOCKED, "not docked to host_id {}", named.host.id);
}

std::optional<VesselId> find_missing_carrier(const DecisionRequest& message,
                                             const VesselSnapshot& host) {
  if (!message.write.request.has_trade() || message.visitor_refusal || host.head == nullptr ||
      get_carrier(message.visitor) == get_carrier(host)) {
    return std::nullopt;
  }
  std::array vessels = {&message.visitor, &host};
  // Locks are taken in ascending order of id, in which a trade may wait for them.
  if (message.locks_carriers && get_carrier(host) < get_carrier(message.visitor))
    std::ranges::reverse(vessels);
  for (const VesselSnapshot* vessel : vessels) {
    if (find_carrier(message, *vessel) == nullptr) return get_carrier(*vessel);
  }
  return std::nullopt;
}

Refusal decide_pair_write(const WriteContext& write, const DecisionRequest& message,
                          const VesselSnapshot& host, PairDecision& decision) {
  const v1::Request& request = message.write.request;
  const VesselSnapshot& visitor = message.visitor;
  SUBSPACE_RETURN_IF_REFUSED(check_paradox(write, host));
  SUBSPACE_RETURN_IF_REFUSED(message.visitor_refusal);
  SUBSPACE_RETURN_IF_REFUSED(
      check_history(write, host, get_named_vessels(request).host.expected_sequence));

  const v1::WriteKind kind = request.has_dock()     ? v1::WRITE_KIND_DOCK
                             : request.has_undock() ? v1::WRITE_KIND_UNDOCK
                             : request.has_merge()  ? v1::WRITE_KIND_MERGE
                                                    : v1::WRITE_KIND_TRADE;
  decision = {EventDraft::follow_head(write, visitor, kind),
              EventDraft::follow_head(write, host, kind)};
  pair_drafts(decision.visitor, decision.host);
  if (!write.actor.is_operator()) {
    SUBSPACE_RETURN_IF_REFUSED(check_host_permission(write.actor, request, decision));
    SUBSPACE_RETURN_IF_REFUSED(check_subspace(write, visitor, decision.visitor.attributes));
    SUBSPACE_RETURN_IF_REFUSED(check_subspace(write, host, decision.host.attributes));
  }

  if (request.has_dock()) return decide_dock(write, request.dock(), visitor, host, decision);
  if (request.has_merge())
    return decide_merge(write, request.merge(), decision.visitor, decision.host);
  if (request.has_undock()) {
    decide_undock(write, *host.head, decision);
    return std::nullopt;
  }
  SUBSPACE_RETURN_IF_REFUSED(check_offer(write, request.trade(), decision.host.attributes));
  SUBSPACE_RETURN_IF_REFUSED(check_trade_range(write, message, host));
  return exchange_goods(write, request.trade(), decision.visitor.attributes,
                        decision.host.attributes);
}

}  // namespace subspace
