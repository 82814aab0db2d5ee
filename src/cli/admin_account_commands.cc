#include <absl/strings/str_join.h>

#include "cli/admin_session.h"
#include "cli/text_table.h"
#include "cli/time_text.h"

namespace subspace {
namespace {

enum class RestrictionKind { kBan, kMute };

using ChangeBuilder = void (*)(const AdminArguments&, v1::ChangeAccount&);

Status show_account(const AdminSession& session) {
  v1::OperatorRequest request;
  request.mutable_get_account()->set_player_id(session.player_id);
  return session.run_request(request, [](const v1::OperatorResult& result) {
    return format_accounts({&result.account(), &result.account() + 1});
  });
}

// Prints a JSON array of the pages, each as it arrives.
Status export_account(const AdminSession& session) {
  v1::OperatorRequest request;
  v1::ExportAccount& page_request = *request.mutable_export_account();
  page_request.set_player_id(session.player_id);
  do {
    SUBSPACE_ASSIGN_OR_RETURN(const v1::OperatorResult page, session.send_request(request));
    SUBSPACE_RETURN_IF_ERROR(
        print_text((page_request.page_token().empty() ? "[" : ",") + encode_json(page)));
    page_request.set_page_token(page.next_page_token());
  } while (!page_request.page_token().empty());
  return print_text("]\n");
}

Status erase_account(const AdminSession& session) {
  if (!session.is_confirmed) {
    return absl::InvalidArgumentError(fmt::format(
        "erasing player {} cannot be undone; pass --yes to confirm", session.player_id));
  }
  v1::OperatorRequest request;
  request.mutable_erase_account()->set_player_id(session.player_id);
  return session.run_request(request, [](const v1::OperatorResult& result) -> std::string {
    return result.account_count() != 0 ? "erased the account\n" : "the player has no account\n";
  });
}

Status advance_accounts(const AdminSession& session) {
  if ((session.player_id == 0) == session.duration.empty()) {
    return absl::InvalidArgumentError("pass one of --player and --idle");
  }
  SUBSPACE_ASSIGN_OR_RETURN(const int64_t time, parse_time("--to", session.time));
  v1::OperatorRequest request;
  if (session.player_id != 0) {
    request.mutable_change_account()->set_player_id(session.player_id);
    request.mutable_change_account()->set_advance_to_time(time);
    return session.run_request(request);
  }
  SUBSPACE_ASSIGN_OR_RETURN(const int64_t idle_ms, parse_time("--idle", session.duration));
  request.mutable_advance_idle_accounts()->set_time(time);
  request.mutable_advance_idle_accounts()->set_min_idle_ms(idle_ms);
  return session.run_request(request, [](const v1::OperatorResult& result) {
    return fmt::format("advanced {} accounts\n", result.account_count());
  });
}

AdminCommand add_change_command(CommandLine& group, const std::string& name,
                                const std::string& description, ChangeBuilder build) {
  const auto change_account = [build](const AdminSession& session) {
    v1::OperatorRequest request;
    request.mutable_change_account()->set_player_id(session.player_id);
    build(session, *request.mutable_change_account());
    return session.run_request(request);
  };
  return add_admin_command(group, name, description, change_account);
}

Status restrict_account(RestrictionKind kind, const AdminSession& session) {
  int64_t duration_ms = 0;
  if (!session.duration.empty()) {
    SUBSPACE_ASSIGN_OR_RETURN(duration_ms, parse_time("--for", session.duration));
    if (duration_ms == 0) return absl::InvalidArgumentError("--for must be longer than 0");
    if (session.is_undo) return absl::InvalidArgumentError("pass only one of --for and --undo");
  }
  v1::OperatorRequest request;
  v1::ChangeAccount& change = *request.mutable_change_account();
  change.set_player_id(session.player_id);
  if (kind == RestrictionKind::kBan) {
    change.set_is_banned(!session.is_undo);
    change.set_ban_duration_ms(duration_ms);
  } else {
    change.set_is_muted(!session.is_undo);
    change.set_mute_duration_ms(duration_ms);
  }
  return session.run_request(request);
}

void add_moderation_commands(CommandLine& account) {
  add_change_command(account, "kick", "End a player's login",
                     [](const auto& /*arguments*/, auto& change) { change.set_kick(true); })
      .add_player();
  for (AdminCommand command :
       {add_admin_command(account, "ban", "End a player's login and refuse new ones",
                          std::bind_front(restrict_account, RestrictionKind::kBan)),
        add_admin_command(account, "mute", "Refuse a player's chat messages",
                          std::bind_front(restrict_account, RestrictionKind::kMute))}) {
    command.add_player().add_flag("--undo", command.arguments.is_undo, "Lift the restriction");
    command.add_option("--for", command.arguments.duration,
                       "A duration such as 7d; by default for ever");
  }
}

void add_group_commands(CommandLine& admin) {
  CommandLine group = admin.add_group("group", "Change group membership");
  const auto add_member = [](const auto& arguments, auto& change) {
    change.add_add_group_ids(arguments.group_id);
  };
  const auto remove_member = [](const auto& arguments, auto& change) {
    change.add_remove_group_ids(arguments.group_id);
  };
  for (AdminCommand command :
       {add_change_command(group, "add", "Add a player to a group", add_member),
        add_change_command(group, "remove", "Remove a player from a group", remove_member)}) {
    command.add_option("group", command.arguments.group_id, {1}, "The group id",
                       Presence::kRequired);
    command.add_player();
  }
}

std::string format_restriction(bool is_active, int64_t remaining_ms) {
  return remaining_ms != 0 ? "for " + format_time(remaining_ms) : fmt::format("{}", is_active);
}

}  // namespace

std::string format_accounts(const google::protobuf::RepeatedPtrField<v1::Account>& accounts) {
  TextTable table(
      {"player", "time", "subspace", "idle", "vessels", "banned", "muted", "service", "groups"});
  for (const v1::Account& account : accounts) {
    const v1::ClockResult& clock = account.clock();
    table.add_row(account.player_id(), format_time(clock.time()), clock.subspace_id(),
                  clock.is_online() ? "online" : format_time(account.idle_ms() / 1000 * 1000),
                  account.vessel_count(),
                  format_restriction(account.is_banned(), account.remaining_ban_ms()),
                  format_restriction(account.is_muted(), account.remaining_mute_ms()),
                  account.is_service(), absl::StrJoin(account.group_ids(), ","));
  }
  return table.format();
}

void add_account_commands(CommandLine& admin) {
  CommandLine account = admin.add_group("account", "Inspect, moderate and erase accounts");
  add_admin_command(account, "show", "Print an account", show_account).add_player();
  add_moderation_commands(account);
  AdminCommand service = add_change_command(
      account, "service", "Give an account the service role, and end its login",
      [](const auto& arguments, auto& change) { change.set_is_service(!arguments.is_undo); });
  service.add_player().add_flag("--undo", service.arguments.is_undo, "Take the role away");
  add_admin_command(account, "export", "Print an account, its vessels and its chat as JSON",
                    export_account)
      .add_player();
  AdminCommand erase =
      add_admin_command(account, "erase", "Delete an account and redact its chat", erase_account);
  erase.add_player().add_flag("--yes", erase.arguments.is_confirmed, "Confirm the erasure");

  AdminCommand advance = add_admin_command(
      account, "advance", "Move offline accounts forward in time", advance_accounts);
  advance.add_option("--to", advance.arguments.time, "A universe time, such as 300d",
                     Presence::kRequired);
  advance.add_option("--player", advance.arguments.player_id, {1}, "Advance this account");
  advance.add_option("--idle", advance.arguments.duration,
                     "Advance every account that has been offline this long, such as 30d");
  add_group_commands(admin);
}

}  // namespace subspace
