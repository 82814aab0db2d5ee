#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include "cli/admin_session.h"
#include "cli/text_table.h"
#include "cli/time_text.h"

namespace subspace {
namespace {

std::string format_versions(const v1::OperatorResult& result) {
  TextTable table({"sequence", "write", "actor", "stamp", "cluster time", "partner", "name"});
  for (const v1::VesselVersion& version : result.versions()) {
    const bool is_event = version.write_kind() != v1::WRITE_KIND_UPDATE;
    const std::string actor =
        version.actor_id() != 0 ? std::to_string(version.actor_id()) : "operator";
    table.add_row(version.sequence(),
                  absl::AsciiStrToLower(
                      absl::StripPrefix(v1::WriteKind_Name(version.write_kind()), "WRITE_KIND_")),
                  is_event ? actor : "-", format_time(version.stamp()),
                  is_event ? format_time(version.cluster_time()) : "-",
                  version.partner_id() != 0 ? std::to_string(version.partner_id()) : "-",
                  escape_text(version.attributes().name()));
  }
  return table.format();
}

Status list_events(const AdminSession& session) {
  v1::OperatorRequest request;
  v1::ListVersions& listing = *request.mutable_list_versions();
  listing.set_vessel_id(session.vessel_id);
  listing.set_after_sequence(session.sequence);
  listing.set_events_only(!session.includes_updates);
  v1::OperatorResult result;
  while (true) {
    SUBSPACE_ASSIGN_OR_RETURN(const v1::OperatorResult page, session.send_request(request));
    result.mutable_versions()->MergeFrom(page.versions());
    if (!page.has_more_versions() || page.versions().empty()) break;
    listing.set_after_sequence(page.versions().rbegin()->sequence());
  }
  return session.print_result(
      result, result.versions().empty()
                  ? fmt::format("no such version of vessel {} is retained\n", session.vessel_id)
                  : format_versions(result));
}

Status relaunch_vessel(const AdminSession& session) {
  v1::OperatorRequest request;
  request.mutable_relaunch()->set_vessel_id(session.vessel_id);
  request.mutable_relaunch()->set_sequence(session.sequence);
  return session.run_request(request, [](const v1::OperatorResult& result) {
    return fmt::format("launched vessel {}\n", fmt::join(result.vessel_ids(), ","));
  });
}

Status grant_goods(const AdminSession& session) {
  v1::OperatorRequest request;
  request.mutable_grant_goods()->set_vessel_id(session.vessel_id);
  v1::Goods& goods = *request.mutable_grant_goods()->add_goods();
  goods.set_good_id(session.good_id);
  goods.set_quantity(session.quantity);
  return session.run_request(request);
}

Status set_lead_limit(const AdminSession& session) {
  v1::OperatorRequest request;
  v1::SetLeadLimit& change = *request.mutable_set_lead_limit();
  change.set_vessel_id(session.vessel_id);
  if (session.duration == "none") {
    change.set_lead_limit_ms(-1);
  } else if (session.duration != "default") {
    SUBSPACE_ASSIGN_OR_RETURN(const int64_t limit, parse_time("limit", session.duration));
    change.set_lead_limit_ms(limit);
  }
  return session.run_request(request);
}

}  // namespace

void add_vessel_commands(CommandLine& admin) {
  CommandLine vessel = admin.add_group("vessel", "Inspect, restore and supply vessels");
  AdminCommand events =
      add_admin_command(vessel, "events", "List a vessel's events", list_events).add_vessel();
  events.add_option("--after", events.arguments.sequence, {}, "Start after this sequence");
  events.add_flag("--updates", events.arguments.includes_updates, "Include retained updates");

  AdminCommand relaunch = add_admin_command(
      vessel, "relaunch", "Launch a retained version under a new id", relaunch_vessel);
  relaunch.add_vessel().add_option("sequence", relaunch.arguments.sequence, {1}, "The version",
                                   Presence::kRequired);

  AdminCommand grant =
      add_admin_command(vessel, "grant", "Add goods to a vessel's cargo", grant_goods).add_vessel();
  grant.add_option("--good", grant.arguments.good_id, {0, UINT32_MAX}, "The good id",
                   Presence::kRequired);
  grant.add_option("--quantity", grant.arguments.quantity, {1}, "Units to add",
                   Presence::kRequired);

  AdminCommand limit = add_admin_command(
      vessel, "lead-limit", "Set how far ahead of the owner others may write", set_lead_limit);
  limit.add_vessel().add_option("limit", limit.arguments.duration,
                                "A duration such as 30d, none or default", Presence::kRequired);
}

}  // namespace subspace
