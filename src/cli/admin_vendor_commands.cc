#include <algorithm>
#include <vector>

#include <fmt/format.h>

#include "cli/admin_session.h"
#include "cli/json_lines.h"
#include "cli/text_table.h"
#include "cli/vessel_reads.h"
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

bool has_offer(const v1::VesselVersion& version, uint64_t offer_id) {
  return std::ranges::count(version.attributes().vendor_offers(), offer_id, &v1::Offer::offer_id) >
         0;
}

// Players in the past can still purchase an offer that the newest version lacks.
StatusOr<bool> has_retained_offer(const AdminSession& session, uint64_t station_id) {
  v1::OperatorRequest request;
  v1::ListVersions& listing = *request.mutable_list_versions();
  listing.set_vessel_id(station_id);
  // The oldest version may be an update. Only events change the offers after it.
  listing.set_limit(1);
  while (true) {
    SUBSPACE_ASSIGN_OR_RETURN(const v1::OperatorResult page, session.send_request(request));
    for (const v1::VesselVersion& version : page.versions()) {
      if (has_offer(version, session.offer_id)) return true;
      listing.set_after_sequence(version.sequence());
    }
    if (!page.has_more_versions()) return false;
    listing.clear_limit();
    listing.set_events_only(true);
  }
}

Status check_station_offer(const AdminSession& session) {
  SUBSPACE_ASSIGN_OR_RETURN(const bool is_found, has_retained_offer(session, session.vessel_id));
  if (is_found) return absl::OkStatus();
  return absl::NotFoundError(
      fmt::format("--station {} is not a station that has or had a vendor offer with offer_id {}",
                  session.vessel_id, session.offer_id));
}

Status check_offer_of_any_station(const AdminSession& session) {
  v1::ListVesselsAtTime listing;
  listing.set_time(kMaxUniverseTime.value);
  listing.mutable_listing()->add_kinds(v1::VESSEL_KIND_STATION);
  bool is_found = false;
  std::vector<uint64_t> station_ids;
  SUBSPACE_RETURN_IF_ERROR(
      visit_vessels_of_all_bodies(session, listing, [&](const v1::VesselRecord& station) {
        is_found |= has_offer(station.version(), session.offer_id);
        station_ids.push_back(station.version().vessel_id());
        return absl::OkStatus();
      }));
  for (size_t index = 0; index < station_ids.size() && !is_found; ++index) {
    SUBSPACE_ASSIGN_OR_RETURN(is_found, has_retained_offer(session, station_ids[index]));
  }
  if (is_found) return absl::OkStatus();
  return absl::NotFoundError(
      fmt::format("none of the {} stations has or had a vendor offer with offer_id {}; a removed "
                  "station needs --station",
                  station_ids.size(), session.offer_id));
}

Status suspend_offer(const AdminSession& session) {
  if (session.selects_all_stations == (session.vessel_id != 0))
    return absl::InvalidArgumentError("pass exactly one of --station and --all-stations");
  // A mistyped id would otherwise report success and leave the offer open.
  if (!session.is_undo) {
    SUBSPACE_RETURN_IF_ERROR(session.selects_all_stations ? check_offer_of_any_station(session)
                                                          : check_station_offer(session));
  }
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
