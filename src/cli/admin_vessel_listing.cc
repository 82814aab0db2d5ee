#include <algorithm>
#include <map>
#include <optional>

#include <absl/strings/match.h>
#include <fmt/core.h>

#include "cli/admin_session.h"
#include "cli/time_text.h"
#include "cli/vessel_reads.h"
#include "cli/vessel_text.h"
#include "subspace/internal/admin.pb.h"

namespace subspace {
namespace {

StatusOr<uint32_t> find_body_id(const AdminSession& session) {
  SUBSPACE_ASSIGN_OR_RETURN(const internal::BodyList list, list_bodies(session));
  for (const internal::BodySummary& body : list.bodies()) {
    if (absl::EqualsIgnoreCase(body.name(), session.name)) return body.body_id();
  }
  return absl::InvalidArgumentError(
      fmt::format("--body \"{}\" is not in the universe", session.name));
}

StatusOr<v1::ListVesselsAtTime> make_listing(const AdminSession& session) {
  if (session.name.empty() == (session.player_id == 0)) {
    return absl::InvalidArgumentError("pass one of --body and --owner");
  }
  v1::ListVesselsAtTime request;
  SUBSPACE_ASSIGN_OR_RETURN(const int64_t time, session.parse_read_time());
  request.set_time(time);
  if (session.name.empty()) {
    request.mutable_listing()->set_owner_id(session.player_id);
  } else {
    SUBSPACE_ASSIGN_OR_RETURN(const uint32_t body_id, find_body_id(session));
    request.mutable_listing()->set_body_id(body_id);
  }
  return request;
}

// Nothing if a player launched the vessel, or cleanup has erased its first version.
StatusOr<std::optional<v1::VesselVersion>> find_imported_version(const AdminSession& session,
                                                                 v1::VesselVersion version) {
  if (version.attributes().launcher_id() != 0) return std::nullopt;
  if (version.sequence() != 1) {
    v1::OperatorRequest request;
    request.mutable_list_versions()->set_vessel_id(version.vessel_id());
    request.mutable_list_versions()->set_limit(1);
    request.mutable_list_versions()->set_events_only(true);
    SUBSPACE_ASSIGN_OR_RETURN(const v1::OperatorResult result, session.send_request(request));
    if (!result.versions().empty()) version = result.versions(0);
  }
  if (version.sequence() != 1 || version.actor_id() != 0) return std::nullopt;
  return version;
}

std::string encode_imported_content(v1::VesselVersion version) {
  version.clear_vessel_id();
  version.clear_cluster_time();
  // These depend on the cluster time of the import.
  version.mutable_attributes()->clear_owner_subspace_id();
  for (v1::Offer& offer : *version.mutable_attributes()->mutable_offers())
    offer.clear_subspace_id();
  return version.SerializeAsString();
}

// The imported vessels that nobody has written to, and that equal one which was imported earlier.
// The filter applies to the imported versions, because a vessel may have any body or owner later.
StatusOr<v1::VesselPage> list_duplicates(const AdminSession& session,
                                         const v1::ListVesselsAtTime& filter) {
  struct Import {
    std::pair<int64_t, uint64_t> time_and_id;
    std::string content;
    // Absent if the vessel was written to.
    std::optional<v1::VesselRecord> record;
  };
  std::vector<Import> imports;
  const auto add_import = [&](v1::VesselRecord& vessel) {
    SUBSPACE_ASSIGN_OR_RETURN(const auto first, find_imported_version(session, vessel.version()));
    if (!first) return absl::OkStatus();
    const v1::ListVessels& listing = filter.listing();
    if (listing.has_owner_id() ? first->attributes().owner_id() == listing.owner_id()
                               : first->state().motion().body_id() == listing.body_id()) {
      Import& import = imports.emplace_back(
          Import{{first->cluster_time(), first->vessel_id()}, encode_imported_content(*first)});
      if (vessel.version().sequence() == 1) import.record = std::move(vessel);
    }
    return absl::OkStatus();
  };
  v1::ListVesselsAtTime listing;
  listing.set_time(filter.time());
  SUBSPACE_RETURN_IF_ERROR(visit_vessels_of_all_bodies(session, listing, add_import));

  std::ranges::sort(imports, {}, &Import::time_and_id);
  v1::VesselPage duplicates;
  std::map<std::string_view, uint64_t> original_ids;
  for (Import& import : imports) {
    // A vessel that changes its body meanwhile is listed twice, and is no copy of itself.
    const uint64_t id = import.time_and_id.second;
    if (original_ids.emplace(import.content, id).first->second != id && import.record) {
      *duplicates.add_vessels() = *std::move(import.record);
    }
  }
  return duplicates;
}

Status list_vessels(const AdminSession& session) {
  SUBSPACE_ASSIGN_OR_RETURN(const v1::ListVesselsAtTime listing, make_listing(session));
  v1::OperatorResult result;
  v1::VesselPage& vessels = *result.mutable_vessels();
  if (session.selects_duplicates) {
    SUBSPACE_ASSIGN_OR_RETURN(vessels, list_duplicates(session, listing));
  } else {
    SUBSPACE_RETURN_IF_ERROR(visit_vessels(session, listing, [&](v1::VesselRecord& vessel) {
      *vessels.add_vessels() = std::move(vessel);
      return absl::OkStatus();
    }));
  }
  if (!session.prints_ids) return session.print_result(result, format_vessels(result));
  std::string ids;
  for (const v1::VesselRecord& vessel : vessels.vessels()) {
    ids += fmt::format("{}\n", vessel.version().vessel_id());
  }
  return session.print_result(result, ids);
}

}  // namespace

void add_vessel_listing_command(CommandLine& vessel) {
  AdminCommand list =
      add_admin_command(vessel, "list", "List the vessels of a body or an owner", list_vessels);
  list.add_option("--body", list.arguments.name, "The central body, such as Earth");
  list.add_option("--owner", list.arguments.player_id, {1}, "The owner's player id");
  list.add_read_time();
  list.add_flag(
      "--duplicates", list.arguments.selects_duplicates,
      "Only unchanged imports that equal an earlier one, by their imported body or owner");
  list.add_flag("--ids", list.arguments.prints_ids, "Print only the ids, one per line");
}

}  // namespace subspace
