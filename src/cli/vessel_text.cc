#include "cli/vessel_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include "cli/admin_session.h"
#include "cli/text_table.h"
#include "cli/time_text.h"
#include "model/version.h"

namespace subspace {
namespace {

std::string format_enum_name(const std::string& name, const char* prefix) {
  return absl::AsciiStrToLower(absl::StripPrefix(name, prefix));
}

std::string format_optional_id(uint64_t id) { return id != 0 ? std::to_string(id) : "-"; }

}  // namespace

std::string format_write_kind(const v1::VesselVersion& version) {
  return format_enum_name(v1::WriteKind_Name(version.write_kind()), "WRITE_KIND_");
}

std::string format_actor(const v1::VesselVersion& event) {
  return event.actor_id() != 0 ? std::to_string(event.actor_id()) : "operator";
}

std::string format_versions(const v1::OperatorResult& result) {
  TextTable table({"sequence", "write", "actor", "stamp", "real time", "partner", "name"});
  for (const v1::VesselVersion& version : result.versions()) {
    const bool is_event = !is_update_kind(version.write_kind());
    table.add_row(
        version.sequence(), format_write_kind(version), is_event ? format_actor(version) : "-",
        format_time(version.stamp()), format_real_time(version.real_time_ms()),
        format_optional_id(version.partner_id()), escape_text(version.attributes().name()));
  }
  return table.format();
}

std::string format_vessels(const v1::OperatorResult& result) {
  TextTable table({"vessel", "kind", "owner", "status", "host", "stamp", "cargo", "name"});
  for (const v1::VesselRecord& vessel : result.vessels().vessels()) {
    const v1::VesselAttributes& attributes = vessel.version().attributes();
    table.add_row(vessel.version().vessel_id(),
                  format_enum_name(v1::VesselKind_Name(attributes.kind()), "VESSEL_KIND_"),
                  format_optional_id(attributes.owner_id()),
                  format_enum_name(v1::VesselStatus_Name(vessel.status()), "VESSEL_STATUS_"),
                  format_optional_id(attributes.host_id()), format_time(vessel.version().stamp()),
                  format_goods(attributes.cargo()), escape_text(attributes.name()));
  }
  return table.format();
}

std::string format_modules(const v1::OperatorResult& result) {
  const auto& modules = result.vessels().vessels(0).version().attributes().modules();
  TextTable table({"module", "kind", "owner", "port", "name"});
  for (const v1::Module& module : modules) {
    table.add_row(module.module_id(),
                  format_enum_name(v1::VesselKind_Name(module.kind()), "VESSEL_KIND_"),
                  format_optional_id(module.owner_id()), module.port(), escape_text(module.name()));
  }
  return modules.empty() ? "" : "\n" + table.format();
}

std::string format_goods(const google::protobuf::RepeatedPtrField<v1::Goods>& list) {
  std::vector<std::string> entries;
  for (const v1::Goods& goods : list) {
    entries.push_back(fmt::format("{}={}", goods.good_id(), goods.quantity()));
  }
  return entries.empty() ? "-" : fmt::format("{}", fmt::join(entries, ","));
}

}  // namespace subspace
