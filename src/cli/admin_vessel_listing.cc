#include <algorithm>
#include <set>

#include <absl/strings/match.h>
#include <fmt/core.h>

#include "cli/admin_session.h"
#include "cli/time_text.h"
#include "cli/vessel_text.h"
#include "subspace/internal/admin.pb.h"

namespace subspace {
namespace {

StatusOr<uint32_t> find_body_id(const AdminSession& session) {
  SUBSPACE_ASSIGN_OR_RETURN(const auto list,
                            session.client.get_message<internal::BodyList>("/v1/bodies"));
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

// The imported vessels that nobody has written to, and that equal one which was imported earlier.
v1::VesselPage select_duplicates(v1::VesselPage page) {
  auto& vessels = *page.mutable_vessels();
  std::stable_sort(vessels.pointer_begin(), vessels.pointer_end(),
                   [](const v1::VesselRecord* left, const v1::VesselRecord* right) {
                     return left->version().cluster_time() < right->version().cluster_time();
                   });
  v1::VesselPage duplicates;
  std::set<std::string> contents;
  for (v1::VesselRecord& vessel : vessels) {
    v1::VesselVersion content = vessel.version();
    if (content.sequence() != 1 || content.actor_id() != 0) continue;
    content.clear_vessel_id();
    content.clear_cluster_time();
    // These depend on the cluster time of the import.
    content.mutable_attributes()->clear_owner_subspace_id();
    for (v1::Offer& offer : *content.mutable_attributes()->mutable_offers())
      offer.clear_subspace_id();
    if (!contents.insert(content.SerializeAsString()).second) {
      *duplicates.add_vessels() = std::move(vessel);
    }
  }
  return duplicates;
}

Status list_vessels(const AdminSession& session) {
  v1::OperatorRequest request;
  SUBSPACE_ASSIGN_OR_RETURN(*request.mutable_list_vessels(), make_listing(session));
  v1::ListVessels& listing = *request.mutable_list_vessels()->mutable_listing();
  v1::OperatorResult result;
  v1::VesselPage& vessels = *result.mutable_vessels();
  do {
    SUBSPACE_ASSIGN_OR_RETURN(const v1::OperatorResult page, session.send_request(request));
    vessels.mutable_vessels()->MergeFrom(page.vessels().vessels());
    listing.set_after_vessel_id(page.vessels().next_after_vessel_id());
  } while (listing.after_vessel_id() != 0);
  if (session.selects_duplicates) vessels = select_duplicates(std::move(vessels));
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
  list.add_flag("--duplicates", list.arguments.selects_duplicates,
                "Only unchanged imports that equal an earlier one");
  list.add_flag("--ids", list.arguments.prints_ids, "Print only the ids, one per line");
}

}  // namespace subspace
