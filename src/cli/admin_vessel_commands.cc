#include <atomic>
#include <thread>

#include <fmt/format.h>

#include "cli/admin_session.h"
#include "cli/time_text.h"
#include "cli/vessel_text.h"
#include "deployment/cluster_calls.h"

namespace subspace {
namespace {

constexpr size_t kConcurrentRemovalCount = 16;

Status list_events(const AdminSession& session) {
  v1::OperatorRequest request;
  v1::ListVersions& listing = *request.mutable_list_versions();
  listing.set_vessel_id(session.vessel_id);
  listing.set_after_sequence(session.sequence);
  listing.set_events_only(!session.includes_updates);
  listing.set_includes_real_time(true);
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

// `select_kind` is that of GrantGoods or of TakeGoods.
template <auto select_kind>
Status change_cargo(const AdminSession& session) {
  v1::OperatorRequest request;
  auto& change = *(request.*select_kind)();
  change.set_vessel_id(session.vessel_id);
  v1::Goods& goods = *change.add_goods();
  goods.set_good_id(session.good_id);
  goods.set_quantity(session.quantity);
  return session.run_request(request);
}

Status show_vessel(const AdminSession& session) {
  SUBSPACE_ASSIGN_OR_RETURN(const v1::OperatorResult result, session.read_vessel());
  return session.print_result(result, format_vessels(result) + format_modules(result));
}

Status rename_vessel(const AdminSession& session) {
  v1::OperatorRequest request;
  request.mutable_rename_vessel()->set_vessel_id(session.vessel_id);
  request.mutable_rename_vessel()->set_name(session.name);
  request.mutable_rename_vessel()->set_module_id(session.module_id);
  return session.run_request(request);
}

Status undock_vessel(const AdminSession& session) {
  SUBSPACE_ASSIGN_OR_RETURN(const v1::OperatorResult result, session.read_vessel());
  const v1::VesselAttributes& attributes = result.vessels().vessels(0).version().attributes();
  const auto undock_pair = [&](uint64_t visitor_id, uint64_t host_id) {
    v1::OperatorRequest request;
    request.mutable_undock_vessel()->set_visitor_id(visitor_id);
    request.mutable_undock_vessel()->set_host_id(host_id);
    return session.send_request(request).status();
  };
  v1::OperatorResult undocked;
  if (attributes.host_id() != 0) {
    SUBSPACE_RETURN_IF_ERROR(undock_pair(session.vessel_id, attributes.host_id()));
    undocked.add_vessel_ids(session.vessel_id);
  }
  for (const v1::OccupiedPort& port : attributes.occupied_ports()) {
    const Status status = undock_pair(port.visitor_id(), session.vessel_id);
    // A host lists a detached visitor until its next event.
    if (absl::IsFailedPrecondition(status) || absl::IsNotFound(status)) continue;
    SUBSPACE_RETURN_IF_ERROR(status);
    undocked.add_vessel_ids(port.visitor_id());
  }
  return session.print_result(undocked,
                              fmt::format("undocked {} visitors\n", undocked.vessel_ids_size()));
}

// A refusal does not stop the other removals, but an unavailable cluster does.
Status remove_vessels(const AdminSession& session) {
  const std::vector<uint64_t>& ids = session.vessel_ids;
  std::vector<Status> statuses(ids.size(), absl::CancelledError());
  std::atomic<size_t> next_index = 0;
  const auto remove_remaining = [&](const AdminSession& thread_session) {
    for (size_t index = next_index++; index < ids.size(); index = next_index++) {
      v1::OperatorRequest request;
      request.mutable_remove_vessel()->set_vessel_id(ids[index]);
      statuses[index] = thread_session.send_request(request).status();
      if (is_transient_failure(statuses[index])) return;
    }
  };
  std::vector<std::jthread> threads;
  while (threads.size() < kConcurrentRemovalCount) threads.emplace_back(remove_remaining, session);
  threads.clear();

  v1::OperatorResult removed;
  for (size_t index = 0; index < ids.size(); ++index) {
    if (statuses[index].ok()) {
      removed.add_vessel_ids(ids[index]);
    } else if (!absl::IsCancelled(statuses[index])) {
      fmt::print(stderr, "{}\n", std::string(statuses[index].message()));
    }
  }
  const size_t removed_count = removed.vessel_ids_size();
  SUBSPACE_RETURN_IF_ERROR(
      session.print_result(removed, fmt::format("removed {} vessels\n", removed_count)));
  if (removed_count == ids.size()) return absl::OkStatus();
  return absl::AbortedError(
      fmt::format("{} of {} removals failed", ids.size() - removed_count, ids.size()));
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
  CommandLine vessel = admin.add_group("vessel", "Inspect and repair vessels");
  add_admin_command(vessel, "show", "Print a vessel", show_vessel).add_vessel().add_read_time();
  add_vessel_listing_command(vessel);
  AdminCommand events =
      add_admin_command(vessel, "events", "List a vessel's events", list_events).add_vessel();
  events.add_option("--after", events.arguments.sequence, {}, "Start after this sequence");
  events.add_flag("--updates", events.arguments.includes_updates, "Include retained updates");

  AdminCommand relaunch = add_admin_command(
      vessel, "relaunch", "Launch a retained version under a new id", relaunch_vessel);
  relaunch.add_vessel().add_option("sequence", relaunch.arguments.sequence, {1}, "The version",
                                   Presence::kRequired);

  for (AdminCommand command :
       {add_admin_command(vessel, "grant", "Add goods to a vessel's cargo",
                          change_cargo<&v1::OperatorRequest::mutable_grant_goods>),
        add_admin_command(vessel, "take", "Remove goods from a vessel's cargo",
                          change_cargo<&v1::OperatorRequest::mutable_take_goods>)}) {
    command.add_vessel().add_option("--good", command.arguments.good_id, {0, UINT32_MAX},
                                    "The good id", Presence::kRequired);
    command.add_option("--quantity", command.arguments.quantity, {1}, "The number of units",
                       Presence::kRequired);
  }

  AdminCommand rename = add_admin_command(vessel, "rename", "Rename a vessel", rename_vessel);
  rename.add_vessel().add_option("name", rename.arguments.name, "The new name",
                                 Presence::kRequired);
  rename.add_option("--module", rename.arguments.module_id, {1},
                    "Rename this module of the vessel instead");
  add_admin_command(vessel, "undock", "Undock a visitor, or all visitors of a host", undock_vessel)
      .add_vessel();
  AdminCommand remove = add_admin_command(vessel, "remove", "Remove vessels", remove_vessels);
  remove.add_option("vessels", remove.arguments.vessel_ids, {1}, "The vessel ids",
                    Presence::kRequired);

  AdminCommand limit = add_admin_command(
      vessel, "lead-limit", "Set how far ahead of the owner others may write", set_lead_limit);
  limit.add_vessel().add_option("limit", limit.arguments.duration,
                                "A duration such as 30d, none or default", Presence::kRequired);
}

}  // namespace subspace
