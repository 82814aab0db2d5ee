#include <absl/strings/numbers.h>

#include "cli/admin_session.h"
#include "cli/text_table.h"
#include "cli/time_text.h"
#include "deployment/cluster_directory.h"
#include "subspace/internal/admin.pb.h"

namespace subspace {
namespace {

enum class SubspaceFilter { kAll, kEvents };

Status sign_with_directory_key(const AdminSession& session, const Identity& identity) {
  SUBSPACE_ASSIGN_OR_RETURN(const auto cluster,
                            ClusterDirectory::open(session.connection.directory));
  internal::IssuedToken issued;
  issued.set_token(
      cluster.sign_token(identity, session.lifetime_s != 0 ? session.lifetime_s * 1s : 24h));
  return session.print_result(issued, issued.token() + "\n");
}

Status issue_token(const AdminSession& session) {
  if (session.role.count_roles() != 1) {
    return absl::InvalidArgumentError(
        "pass one of --player, --operator, --moderator and --monitor");
  }
  const Identity identity = session.role.make_identity();
  // Nodes hold only the public half of the directory's operator key.
  if (!identity.is_player() && !session.client.token_key_file.empty()) {
    return sign_with_directory_key(session, identity);
  }
  internal::IssueToken request;
  request.set_player_id(identity.player.value);
  request.set_is_operator(identity.is_operator);
  request.set_is_moderator(identity.is_moderator);
  request.set_is_monitor(identity.is_monitor);
  request.set_subject(identity.subject);
  request.set_start_beside(identity.start_beside.value);
  request.set_lifetime_s(session.lifetime_s);
  SUBSPACE_ASSIGN_OR_RETURN(
      const auto issued, session.client.post_message<internal::IssuedToken>("/v1/tokens", request));
  return session.print_result(issued, issued.token() + "\n");
}

std::string format_storage(const internal::HistoryStatus& history) {
  const uint64_t period_ms = history.growth_period_ms();
  const std::string period =
      period_ms == 0 ? "measuring" : fmt::format("over {}m", period_ms / 60'000);
  const auto format_growth = [&](int64_t bytes) {
    return period_ms == 0 ? "-" : format_byte_count(bytes);
  };
  TextTable table({"kind", "size", fmt::format("growth per hour ({})", period)});
  const auto* reflection = internal::StorageBytes::GetReflection();
  int64_t total_size = 0;
  int64_t total_growth = 0;
  for (int index = 0; index < internal::StorageBytes::descriptor()->field_count(); ++index) {
    const auto* kind = internal::StorageBytes::descriptor()->field(index);
    const int64_t size = reflection->GetInt64(history.disk_bytes(), kind);
    const int64_t growth = reflection->GetInt64(history.growth_bytes_per_hour(), kind);
    table.add_row(kind->name(), format_byte_count(size), format_growth(growth));
    total_size += size;
    total_growth += growth;
  }
  table.add_row("all replicas", format_byte_count(total_size), format_growth(total_growth));
  if (history.unreachable_node_count() == 0) return table.format();
  return fmt::format("{}{} unreachable nodes are not counted\n", table.format(),
                     history.unreachable_node_count());
}

Status show_history(const AdminSession& session) {
  SUBSPACE_ASSIGN_OR_RETURN(const auto history,
                            session.client.get_message<internal::HistoryStatus>("/v1/history"));
  const v1::UniverseStatus& universe = history.universe();
  return session.print_result(
      history,
      fmt::format("{} vessels, {} accounts, {} online\n\n{}\nreference time: {}\ncleanup floor: "
                  "{}\nearliest accounts:\n{}",
                  universe.vessel_count(), universe.account_count(), universe.online_count(),
                  format_storage(history), format_time(universe.reference_time()),
                  format_time(universe.cleanup_floor()),
                  format_accounts(universe.floor_holders())));
}

Status list_subspaces(SubspaceFilter filter, const AdminSession& session) {
  v1::OperatorRequest request;
  v1::ListSubspaces& listing = *request.mutable_list_subspaces();
  v1::SubspacePage selected;
  TextTable table({"subspace", "time", "online", "ceiling", "reference", "event"});
  for (bool has_more = true; has_more;) {
    SUBSPACE_ASSIGN_OR_RETURN(const v1::OperatorResult page, session.send_request(request));
    for (const v1::Subspace& subspace : page.subspaces().subspaces()) {
      listing.set_before_subspace_id(subspace.subspace_id());
      if (filter == SubspaceFilter::kEvents && subspace.name().empty()) continue;
      *selected.add_subspaces() = subspace;
      table.add_row(subspace.subspace_id(), format_time(subspace.time()), subspace.online_count(),
                    subspace.is_ceiling(), subspace.is_reference(), escape_text(subspace.name()));
    }
    has_more = page.subspaces().has_more();
  }
  selected.set_total_count(selected.subspaces_size());
  return session.print_result(selected, table.format());
}

Status set_event(const AdminSession& session) {
  if (session.time.empty() == session.subspace_id.empty()) {
    return absl::InvalidArgumentError("pass one of --time and --subspace");
  }
  v1::OperatorRequest request;
  v1::SetEvent& event = *request.mutable_set_event();
  event.set_name(session.name);
  event.set_is_ceiling(session.is_ceiling);
  event.set_is_reference(session.is_reference);
  if (int64_t id = 0; absl::SimpleAtoi(session.subspace_id, &id)) {
    event.set_subspace_id(id);
  } else if (session.time.empty()) {
    return absl::InvalidArgumentError(
        fmt::format("--subspace \"{}\" is not a 64-bit integer", session.subspace_id));
  } else {
    SUBSPACE_ASSIGN_OR_RETURN(const int64_t time, parse_time("--time", session.time));
    event.set_time(time);
  }
  return session.run_request(request);
}

Status delete_event(const AdminSession& session) {
  v1::OperatorRequest request;
  request.mutable_set_event()->set_name(session.name);
  return session.run_request(request);
}

void add_event_commands(CommandLine& admin) {
  CommandLine event = admin.add_group("event", "Manage named subspaces");
  add_admin_command(event, "list", "List the events",
                    std::bind_front(list_subspaces, SubspaceFilter::kEvents));
  AdminCommand set = add_admin_command(event, "set", "Create or move an event", set_event);
  set.add_option("--time", set.arguments.time, "Its universe time now, such as 300d");
  set.add_option("--subspace", set.arguments.subspace_id, "Its subspace id");
  set.add_flag("--ceiling", set.arguments.is_ceiling, "Let no new warp or sync pass it");
  set.add_flag("--reference", set.arguments.is_reference, "Pin the reference time to it");
  for (AdminCommand command :
       {set, add_admin_command(event, "delete", "Delete an event", delete_event)}) {
    command.add_option("name", command.arguments.name, "The event's name", Presence::kRequired);
  }
}

}  // namespace

void add_universe_commands(CommandLine& admin) {
  add_admin_command(admin, "history",
                    "Print storage by kind, its growth, and who holds the cleanup floor",
                    show_history);
  add_admin_command(admin, "subspaces", "List the subspaces, latest first",
                    std::bind_front(list_subspaces, SubspaceFilter::kAll));
  AdminCommand token = add_admin_command(admin, "token", "Have a node sign a token", issue_token);
  token.arguments.role.add_options(token);
  token.add_option("--lifetime", token.arguments.lifetime_s, {1, UINT32_MAX},
                   "Seconds until it expires; by default one day");
  add_event_commands(admin);
}

}  // namespace subspace
