#include "shard/vessels/module_rules.h"

#include <algorithm>
#include <vector>

#include "common/check.h"
#include "shard/vessels/goods.h"
#include "shard/vessels/hidden_cargo.h"
#include "shard/vessels/position_rules.h"

namespace subspace {
namespace {

// The ports of the removed modules of a split, and the numbers that all ports have after it.
class PortPartition {
 public:
  // `module` has a higher first_port than those added before.
  void add_module(const v1::Module& module) {
    ranges_.push_back({module.first_port(), module.port_count()});
  }

  bool is_in_part(uint32_t port) const {
    return count_part_ports(port + 1) > count_part_ports(port);
  }

  // Those below `end_port`, which is also the new number of `end_port` if it is in the part.
  uint32_t count_part_ports(uint32_t end_port) const {
    uint32_t count = 0;
    for (const auto& [first_port, port_count] : ranges_) {
      if (first_port < end_port) count += std::min(port_count, end_port - first_port);
    }
    return count;
  }

  uint32_t get_parent_port(uint32_t port) const { return port - count_part_ports(port); }

 private:
  std::vector<std::pair<uint32_t, uint32_t>> ranges_;
};

Refusal check_merged_count(VesselId host, const char* parameter, uint64_t host_count,
                           uint64_t added_count, const char* limit_name, uint32_t limit) {
  if (added_count == 0 || host_count + added_count <= limit) return std::nullopt;
  return refuse_vessel(host, v1::LIMIT_EXCEEDED, "{} {} + {} exceeds {} {}", parameter, host_count,
                       added_count, limit_name, limit);
}

void append_modules(const EventDraft& visitor, uint32_t port, v1::VesselAttributes& host) {
  const v1::VesselAttributes& attributes = visitor.attributes;
  const uint32_t first_port = host.port_count();
  v1::Module& module = *host.add_modules();
  module.set_module_id(visitor.version.vessel.value);
  module.set_name(attributes.name());
  module.set_kind(attributes.kind());
  module.set_owner_id(attributes.owner_id());
  module.set_port(port);
  module.set_first_port(first_port);
  module.set_port_count(attributes.modules().empty() ? attributes.port_count()
                                                     : attributes.modules(0).first_port());
  if (attributes.has_pose()) *module.mutable_pose() = attributes.pose();
  for (const v1::Module& nested : attributes.modules()) {
    v1::Module& copy = *host.add_modules() = nested;
    copy.set_port(first_port + nested.port());
    copy.set_first_port(first_port + nested.first_port());
  }
  host.set_port_count(first_port + attributes.port_count());
}

// Removes parent.modules(root_index), and moves its ports and the modules on them to `part`.
Refusal move_modules(int root_index, EventDraft& parent_draft, v1::VesselAttributes& part) {
  v1::VesselAttributes& parent = parent_draft.attributes;
  const auto modules = std::move(*parent.mutable_modules());
  parent.clear_modules();
  PortPartition ports;
  for (int index = 0; index < modules.size(); ++index) {
    const v1::Module& module = modules[index];
    SUBSPACE_CHECK(module.port() < module.first_port());
    if (index == root_index) {
      ports.add_module(module);
    } else if (ports.is_in_part(module.port())) {
      v1::Module& moved = *part.add_modules() = module;
      moved.set_port(ports.count_part_ports(module.port()));
      moved.set_first_port(ports.count_part_ports(module.first_port()));
      ports.add_module(module);
    } else {
      v1::Module& kept = *parent.add_modules() = module;
      kept.set_port(ports.get_parent_port(module.port()));
      kept.set_first_port(ports.get_parent_port(module.first_port()));
    }
  }
  for (v1::OccupiedPort& occupied : *parent.mutable_occupied_ports()) {
    if (ports.is_in_part(occupied.port())) {
      return refuse_vessel(
          parent_draft.version.vessel, v1::DOCKED,
          "visitor_id {} is docked to port {}, which would leave with module_id {}",
          occupied.visitor_id(), occupied.port(), modules[root_index].module_id());
    }
    occupied.set_port(ports.get_parent_port(occupied.port()));
  }
  part.set_port_count(ports.count_part_ports(parent.port_count()));
  parent.set_port_count(parent.port_count() - part.port_count());
  return std::nullopt;
}

// `module` is null for a split without module_id.
EventDraft create_part(const WriteContext& write, const EventDraft& parent,
                       const v1::Split& request, const v1::Module* module) {
  v1::NewVessel vessel;
  vessel.set_name(request.name());
  vessel.mutable_state()->set_attitude(parent.version.attitude);
  vessel.mutable_state()->set_payload(request.payload());
  *vessel.mutable_cargo() = request.cargo();
  if (module != nullptr) {
    if (request.name().empty()) vessel.set_name(module->name());
    vessel.set_kind(module->kind());
    // A later SetAccess could not hide the first version.
    const v1::AccessPolicy& access = parent.attributes.access();
    if (access.hides_cargo()) vessel.mutable_access()->set_hides_cargo(true);
    if (access.is_unlisted()) vessel.mutable_access()->set_is_unlisted(true);
  } else if (parent.attributes.has_access()) {
    *vessel.mutable_access() = parent.attributes.access();
  }
  const PlayerId owner(module != nullptr ? module->owner_id() : parent.attributes.owner_id());
  EventDraft part = EventDraft::create_vessel(write, vessel, owner, v1::WRITE_KIND_SPLIT);
  part.set_definition(request.definition());
  // The explicit lead limit of an ownerless vessel counts from this subspace.
  if (owner == PlayerId() && parent.attributes.has_owner_subspace_id())
    part.attributes.set_owner_subspace_id(parent.attributes.owner_subspace_id());
  return part;
}

}  // namespace

Refusal decide_merge(const WriteContext& write, const v1::Merge& request, EventDraft& visitor,
                     EventDraft& host) {
  const VesselId host_id = host.version.vessel;
  const v1::Settings& settings = write.settings;
  const auto& ports = host.attributes.occupied_ports();
  const auto port = std::ranges::find(ports, request.visitor_id(), &v1::OccupiedPort::visitor_id);
  if (port == ports.end())
    return refuse_vessel(visitor.version.vessel, v1::NOT_DOCKED, "not docked to host_id {}",
                         host_id);
  SUBSPACE_RETURN_IF_REFUSED(
      check_merged_count(host_id, "module count", host.attributes.modules_size(),
                         visitor.attributes.modules_size() + 1, "max_modules_per_vessel",
                         settings.max_modules_per_vessel()));
  SUBSPACE_RETURN_IF_REFUSED(check_merged_count(host_id, "port_count", host.attributes.port_count(),
                                                visitor.attributes.port_count(), "max_port_count",
                                                settings.max_port_count()));
  SUBSPACE_RETURN_IF_REFUSED(attribute_cargo_refusal(
      write, host_id, host.attributes,
      add_goods(*host.attributes.mutable_cargo(), visitor.attributes.cargo(), 1, settings,
                get_max_goods_count(host.attributes.cargo(), settings, write.rules))));
  append_modules(visitor, port->port(), host.attributes);
  host.free_port(visitor.version.vessel);
  if (request.has_definition()) host.set_definition(request.definition());
  visitor.version.write_kind = v1::WRITE_KIND_REMOVE;
  visitor.attributes.clear_host_id();
  visitor.attributes.clear_pose();
  return std::nullopt;
}

Refusal decide_split(WriteContext write, const VesselSnapshot& vessel, const v1::Split& request,
                     const HostReading& reading, EventDecision& decision) {
  SUBSPACE_RETURN_IF_REFUSED(check_history(write, vessel, request.expected_sequence()));
  const v1::VesselAttributes attributes = vessel.head->attributes->decode();
  const auto& modules = attributes.modules();
  const auto found = std::ranges::find(modules, request.module_id(), &v1::Module::module_id);
  const v1::Module* module = found != modules.end() ? &*found : nullptr;
  if (module == nullptr && request.module_id() != 0)
    return refuse_vessel(vessel.id, v1::NOT_FOUND, "no module has module_id {}",
                         request.module_id());
  if (module == nullptr || module->owner_id() != write.actor.player.value ||
      !request.cargo().empty()) {
    SUBSPACE_RETURN_IF_REFUSED(check_right(write.actor, vessel.id, attributes, Right::kPiloting));
  }
  if (module != nullptr && module->owner_id() != attributes.owner_id() && !request.cargo().empty())
    SUBSPACE_RETURN_IF_REFUSED(check_right(write.actor, vessel.id, attributes, Right::kPaying));
  SUBSPACE_RETURN_IF_REFUSED(check_subspace(write, vessel, attributes));
  if (const VesselId host = vessel.head->attributes->get_host(); host != VesselId())
    SUBSPACE_RETURN_IF_REFUSED(stamp_at_reading(write, vessel, reading, "host_id", host));

  EventDraft& parent = decision.draft;
  parent = EventDraft::follow_head(write, vessel, v1::WRITE_KIND_SPLIT);
  SUBSPACE_RETURN_IF_REFUSED(attribute_cargo_refusal(
      write, vessel.id, attributes,
      remove_goods(*parent.attributes.mutable_cargo(), request.cargo(), 1)));
  decision.part = create_part(write, parent, request, module);
  decision.part->leave_host(write.solar_system, get_carrier_motion(write, vessel, reading).motion);
  if (module == nullptr) return std::nullopt;
  return move_modules(static_cast<int>(found - modules.begin()), parent, decision.part->attributes);
}

Refusal decide_docked_state(const v1::SetDockedState& request, EventDraft& draft) {
  if (draft.attributes.host_id() == 0)
    return refuse_vessel(draft.version.vessel, v1::NOT_DOCKED, "not docked to any host");
  draft.attributes.clear_pose();
  if (request.has_pose()) draft.set_pose(request.pose());
  draft.version.payload = request.payload();
  return std::nullopt;
}

Refusal check_no_foreign_modules(VesselId vessel, const v1::VesselAttributes& attributes) {
  for (const v1::Module& module : attributes.modules()) {
    if (module.owner_id() == attributes.owner_id()) continue;
    return refuse_vessel(vessel, v1::DOCKED,
                         "module_id {} belongs to player_id {}; split it off first",
                         module.module_id(), module.owner_id());
  }
  return std::nullopt;
}

void transfer_modules(v1::VesselAttributes& attributes, PlayerId new_owner) {
  for (v1::Module& module : *attributes.mutable_modules()) {
    if (module.owner_id() == attributes.owner_id()) module.set_owner_id(new_owner.value);
  }
}

}  // namespace subspace
