#include <fmt/format.h>

#include "cli/admin_session.h"
#include "cli/json_lines.h"
#include "cli/text_table.h"
#include "cli/vessel_text.h"
#include "model/validation.h"

namespace subspace {
namespace {

Status show_offers(const AdminSession& session) {
  SUBSPACE_ASSIGN_OR_RETURN(v1::OperatorResult result, session.read_vessel());
  v1::OperatorRequest request;
  request.mutable_change_settings();
  SUBSPACE_ASSIGN_OR_RETURN(const v1::OperatorResult current, session.send_request(request));
  *result.mutable_settings()->mutable_suspended_offers() = current.settings().suspended_offers();
  TextTable table({"offer", "gives", "takes", "player", "status"});
  for (const v1::Offer& offer :
       result.vessels().vessels(0).version().attributes().vendor_offers()) {
    const bool is_suspended =
        is_offer_suspended(current.settings(), VesselId(session.vessel_id), offer.offer_id());
    table.add_row(offer.offer_id(), format_goods(offer.gives()), format_goods(offer.takes()),
                  offer.player_id() != 0 ? std::to_string(offer.player_id()) : "any",
                  is_suspended ? "suspended" : "open");
  }
  return session.print_result(result, table.format());
}

v1::OperatorRequest make_clearing_request(uint64_t station_id) {
  v1::OperatorRequest request;
  request.mutable_set_vendor_offers()->set_vessel_id(station_id);
  return request;
}

Status set_offers(const AdminSession& session) {
  v1::OperatorRequest request = make_clearing_request(session.vessel_id);
  auto& offers = *request.mutable_set_vendor_offers()->mutable_offers();
  SUBSPACE_RETURN_IF_ERROR(read_json_lines(
      session.file, [&](const std::string& line) { return decode_json(line, *offers.Add()); }));
  if (offers.empty()) {
    return absl::InvalidArgumentError(session.file +
                                      ": the file has no offers; `vendor clear` removes all");
  }
  return session.run_request(request);
}

Status clear_offers(const AdminSession& session) {
  return session.run_request(make_clearing_request(session.vessel_id));
}

// A mistyped id would otherwise report success and leave the offer open.
Status check_station(const AdminSession& session) {
  v1::OperatorRequest request;
  request.mutable_list_versions()->set_vessel_id(session.vessel_id);
  request.mutable_list_versions()->set_limit(1);
  SUBSPACE_ASSIGN_OR_RETURN(const v1::OperatorResult result, session.send_request(request));
  if (!result.versions().empty() &&
      result.versions(0).attributes().kind() == v1::VESSEL_KIND_STATION) {
    return absl::OkStatus();
  }
  return absl::NotFoundError(fmt::format("--station {} is not a station", session.vessel_id));
}

Status suspend_offer(const AdminSession& session) {
  if (session.selects_all_stations == (session.vessel_id != 0))
    return absl::InvalidArgumentError("pass exactly one of --station and --all-stations");
  if (!session.is_undo && !session.selects_all_stations)
    SUBSPACE_RETURN_IF_ERROR(check_station(session));
  v1::OperatorRequest request;
  v1::ChangeSettings& change = *request.mutable_change_settings();
  v1::SuspendedOffer& entry =
      session.is_undo ? *change.add_remove_suspended_offers() : *change.add_add_suspended_offers();
  entry.set_station_id(session.vessel_id);
  entry.set_offer_id(session.offer_id);
  return session.run_request(request);
}

}  // namespace

void add_vendor_commands(CommandLine& admin) {
  CommandLine vendor = admin.add_group("vendor", "Show, set and suspend vendor offers");
  add_admin_command(vendor, "show", "List a station's vendor offers", show_offers)
      .add_vessel()
      .add_read_time();
  AdminCommand set =
      add_admin_command(vendor, "set", "Replace a station's vendor offers", set_offers);
  set.add_vessel().add_option("file", set.arguments.file, "One Offer per line, as JSON",
                              Presence::kRequired);
  add_admin_command(vendor, "clear", "Remove a station's vendor offers", clear_offers).add_vessel();

  AdminCommand suspend = add_admin_command(
      vendor, "suspend", "Refuse purchases of an offer at every universe time", suspend_offer);
  suspend.add_option("offer", suspend.arguments.offer_id, {0, UINT32_MAX}, "The offer id",
                     Presence::kRequired);
  suspend.add_option("--station", suspend.arguments.vessel_id, {1}, "The station's vessel id");
  suspend.add_flag("--all-stations", suspend.arguments.selects_all_stations,
                   "Suspend that offer id at every station");
  suspend.add_flag("--undo", suspend.arguments.is_undo, "End the suspension");
}

}  // namespace subspace
