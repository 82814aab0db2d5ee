#include <algorithm>
#include <set>

#include "checker/checks.h"

namespace subspace::checker {
namespace {

// Who occupies which port, in terms that no renumbering changes.
struct Link {
  auto operator<=>(const Link&) const = default;

  uint64_t occupant_id = 0;
  // The module or vessel that contributes the port, and the port's index among its own.
  uint64_t contributor_id = 0;
  uint32_t port_index = 0;
  // The encoded v1::Module without its port numbers; empty for a visitor.
  std::string module;
};

using Links = std::multiset<Link>;

uint32_t count_own_ports(const v1::VesselAttributes& attributes) {
  return attributes.modules().empty() ? attributes.port_count()
                                      : attributes.modules(0).first_port();
}

std::string encode_module(v1::Module module) {
  module.clear_port();
  module.clear_first_port();
  return module.SerializeAsString();
}

// `vessel_id` stands for the vessel's own ports.
Link make_link(const v1::VesselAttributes& attributes, uint64_t vessel_id, uint64_t occupant_id,
               uint32_t port, std::string module) {
  Link link{occupant_id, vessel_id, port, std::move(module)};
  for (const v1::Module& contributor : attributes.modules()) {
    if (port < contributor.first_port() || contributor.port_count() == 0) continue;
    link.contributor_id = contributor.module_id();
    link.port_index = port - contributor.first_port();
  }
  return link;
}

Link make_module_link(const v1::VesselAttributes& attributes, uint64_t vessel_id,
                      const v1::Module& module) {
  return make_link(attributes, vessel_id, module.module_id(), module.port(), encode_module(module));
}

Links list_links(const v1::VesselAttributes& attributes, uint64_t vessel_id) {
  Links links;
  for (const v1::OccupiedPort& port : attributes.occupied_ports())
    links.insert(make_link(attributes, vessel_id, port.visitor_id(), port.port(), {}));
  for (const v1::Module& module : attributes.modules())
    links.insert(make_module_link(attributes, vessel_id, module));
  return links;
}

bool has_valid_ports(const v1::VesselAttributes& attributes) {
  std::set<uint32_t> ports;
  uint32_t port_count = count_own_ports(attributes);
  for (const v1::Module& module : attributes.modules()) {
    if (module.first_port() != port_count || module.port() >= port_count ||
        !ports.insert(module.port()).second) {
      return false;
    }
    port_count += module.port_count();
  }
  return port_count == attributes.port_count() &&
         std::ranges::all_of(attributes.occupied_ports(), [&](const v1::OccupiedPort& port) {
           return port.port() < port_count && ports.insert(port.port()).second;
         });
}

bool is_valid_merge(const Version& host, const v1::VesselAttributes& before, uint64_t visitor_id,
                    const v1::VesselAttributes& visitor) {
  Links expected = list_links(before, host.vessel_id);
  const auto docked = std::ranges::find_if(expected, [&](const Link& link) {
    return link.occupant_id == visitor_id && link.module.empty();
  });
  if (docked == expected.end()) return false;
  v1::Module module;
  module.set_module_id(visitor_id);
  module.set_name(visitor.name());
  module.set_kind(visitor.kind());
  module.set_owner_id(visitor.owner_id());
  module.set_port_count(count_own_ports(visitor));
  if (visitor.has_pose()) *module.mutable_pose() = visitor.pose();
  auto link = expected.extract(docked);
  link.value().module = encode_module(module);
  expected.insert(std::move(link));
  expected.merge(list_links(visitor, visitor_id));
  return list_links(host.message->attributes(), host.vessel_id) == expected;
}

// `module` is null for a part that was no module.
bool is_valid_split(const Version& parent, const v1::VesselAttributes& before,
                    const v1::Module* module, const v1::VesselAttributes& part) {
  Links links = list_links(parent.message->attributes(), parent.vessel_id);
  if (module == nullptr) {
    if (part.owner_id() != before.owner_id() || part.port_count() != 0) return false;
  } else {
    if (part.owner_id() != module->owner_id() || part.kind() != module->kind() ||
        count_own_ports(part) != module->port_count()) {
      return false;
    }
    links.insert(make_module_link(before, parent.vessel_id, *module));
    links.merge(list_links(part, module->module_id()));
  }
  return links == list_links(before, parent.vessel_id);
}

bool is_requested_split(const Version& parent, const v1::VesselAttributes& before,
                        const v1::VesselAttributes& part) {
  const auto can_be_requested = [&](uint64_t module_id) {
    return parent.write == nullptr || !parent.write->is_acknowledged() ||
           static_cast<const SentRequest*>(parent.write)->content.split().module_id() == module_id;
  };
  return (can_be_requested(0) && is_valid_split(parent, before, nullptr, part)) ||
         std::ranges::any_of(before.modules(), [&](const v1::Module& module) {
           return can_be_requested(module.module_id()) &&
                  is_valid_split(parent, before, &module, part);
         });
}

template <typename Message>
bool are_equal(const Message& first, const Message& second) {
  return first.SerializeAsString() == second.SerializeAsString();
}

template <typename Message>
bool are_lists_equal(const google::protobuf::RepeatedPtrField<Message>& first,
                     const google::protobuf::RepeatedPtrField<Message>& second) {
  return std::ranges::equal(first, second, are_equal<Message>);
}

// An operator's rename changes one name: that of `module_id`, or the vessel's if that is zero.
// Returns whether `after` has the resulting names.
bool apply_module_rename(uint64_t module_id, const v1::VesselAttributes& after,
                         v1::VesselAttributes& before) {
  if (module_id == 0) before.set_name(after.name());
  for (int index = 0; index < std::min(before.modules_size(), after.modules_size()); ++index) {
    v1::Module& module = *before.mutable_modules(index);
    if (module.module_id() == module_id) module.set_name(after.modules(index).name());
  }
  return before.name() == after.name() && std::ranges::equal(before.modules(), after.modules(), {},
                                                             &v1::Module::name, &v1::Module::name);
}

// The requested module_id. Without a recorded request, that of the first name that differs.
uint64_t get_rename_target(const Version& event, const v1::VesselAttributes& before) {
  if (event.write != nullptr) {
    const v1::Request& request = static_cast<const SentRequest*>(event.write)->content;
    return request.operator_request().rename_vessel().module_id();
  }
  const auto module = std::ranges::mismatch(before.modules(), event.message->attributes().modules(),
                                            {}, &v1::Module::name, &v1::Module::name)
                          .in1;
  return module == before.modules().end() ? 0 : module->module_id();
}

bool has_expected_modules(const Version& event, v1::VesselAttributes before) {
  const v1::VesselAttributes& after = event.message->attributes();
  if (event.kind == v1::WRITE_KIND_MERGE || event.kind == v1::WRITE_KIND_SPLIT) return true;
  if (event.kind == v1::WRITE_KIND_RENAME && event.message->actor_id() == 0 &&
      !apply_module_rename(get_rename_target(event, before), after, before)) {
    return false;
  }
  for (v1::Module& module : *before.mutable_modules()) {
    if (module.owner_id() == before.owner_id()) {
      module.set_owner_id(after.owner_id());
    } else if (event.is_removal() && !event.is_merged_visitor() && event.message->actor_id() != 0) {
      return false;
    }
  }
  return event.is_removal() || are_lists_equal(before.modules(), after.modules());
}

}  // namespace

bool keeps_other_names(const Version& event, v1::VesselAttributes before,
                       const v1::Request& request) {
  return !request.operator_request().has_rename_vessel() ||
         apply_module_rename(request.operator_request().rename_vessel().module_id(),
                             event.message->attributes(), before);
}

bool matches_station_fields(const Version& event, const v1::Request& request) {
  const v1::VesselVersion& message = *event.message;
  const v1::VesselAttributes& attributes = message.attributes();
  switch (request.kind_case()) {
    case v1::Request::kRemove:
      return message.partner_id() == 0;
    case v1::Request::kDock:
      return request.dock().visitor_id() != event.vessel_id ||
             are_equal(attributes.pose(), request.dock().pose());
    case v1::Request::kMerge:
      return event.is_removal() || !request.merge().has_definition() ||
             attributes.definition_hash() == request.merge().definition();
    case v1::Request::kSplit:
      return event.sequence != 1 ||
             (message.partner_id() == request.split().vessel_id() &&
              message.state().payload() == request.split().payload() &&
              attributes.definition_hash() == request.split().definition() &&
              (request.split().name().empty() || attributes.name() == request.split().name()));
    case v1::Request::kSetDockedState:
      return are_equal(attributes.pose(), request.set_docked_state().pose()) &&
             message.state().payload() == request.set_docked_state().payload();
    case v1::Request::kPurchase:
      return message.partner_id() == request.purchase().station_id();
    default:
      return event.kind != v1::WRITE_KIND_SET_VENDOR_OFFERS ||
             std::ranges::equal(attributes.vendor_offers(),
                                request.operator_request().set_vendor_offers().offers(),
                                have_equal_terms);
  }
}

void check_station_fields(const Version& event, const v1::VesselAttributes& before,
                          Findings& findings) {
  const v1::VesselAttributes& after = event.message->attributes();
  if (!has_valid_ports(after)) {
    findings.report(kConservation, "{} has modules and visitors that do not fit its ports: {{{}}}",
                    describe(event), after.ShortDebugString());
  }
  if (event.sequence == 1) return;
  const bool sets_state = event.kind == v1::WRITE_KIND_SET_DOCKED_STATE;
  const bool is_pose_valid = after.host_id() == 0
                                 ? !after.has_pose() && !sets_state
                                 : sets_state || event.kind == v1::WRITE_KIND_DOCK ||
                                       are_equal(before.pose(), after.pose());
  const bool are_offers_valid = event.is_removal() ||
                                event.kind == v1::WRITE_KIND_SET_VENDOR_OFFERS ||
                                are_lists_equal(before.vendor_offers(), after.vendor_offers());
  if (!is_pose_valid || !are_offers_valid || !has_expected_modules(event, before)) {
    findings.report(
        kWriteRules,
        "{} makes an invalid change of the modules, pose or vendor offers, from {{{}}} to {{{}}}",
        describe(event), before.ShortDebugString(), after.ShortDebugString());
  }
}

void check_module_move(const Run& run, const Version& event, const v1::VesselAttributes& before,
                       const Version& other, const v1::VesselAttributes& other_before,
                       Findings& findings) {
  const bool is_merge = event.kind == v1::WRITE_KIND_MERGE;
  const v1::VesselAttributes& after = event.message->attributes();
  findings.add_count(is_merge ? "merges" : "splits");
  const bool is_valid = count_own_ports(before) == count_own_ports(after) &&
                        (is_merge ? is_valid_merge(event, before, other.vessel_id, other_before)
                                  : is_requested_split(event, before, other.message->attributes()));
  if (!is_valid) {
    findings.report(
        kConservation, "{} and {} do not conserve the modules and ports, from {{{}}} to {{{}}}",
        describe(event), describe(other), before.ShortDebugString(), after.ShortDebugString());
  }
  if (is_merge) return;
  if (const v1::AccessPolicy& access = other.message->attributes().access();
      access.hides_cargo() != before.access().hides_cargo() ||
      access.is_unlisted() != before.access().is_unlisted()) {
    findings.report(kWriteRules, "{} differs from {} in hides_cargo or is_unlisted",
                    describe(other), describe(event));
  }
  if (before.modules_size() != after.modules_size()) findings.add_count("splits_of_modules");
  check_detach_position(run, other, event.host_id != 0 ? event.host_id : event.vessel_id, findings);
}

}  // namespace subspace::checker
