#pragma once

#include <functional>
#include <string>
#include <vector>

#include "cli/role_arguments.h"
#include "cli/shared_arguments.h"
#include "subspace/v1/operator.pb.h"

// What the subcommands of `subspace admin` share.

namespace subspace {

// Each subcommand binds the fields that it needs.
struct AdminArguments {
  uint64_t player_id = 0;
  uint64_t vessel_id = 0;
  uint64_t module_id = 0;
  uint64_t offer_id = 0;
  uint64_t group_id = 0;
  uint64_t good_id = 0;
  uint64_t quantity = 0;
  uint64_t sequence = 0;
  uint64_t lifetime_s = 0;
  std::vector<uint64_t> vessel_ids;
  std::string name;
  std::string text;
  std::string time;
  std::string duration;
  std::string subspace_id;
  std::string file;
  std::string kind;
  RoleArguments role;
  SettingsArguments settings;
  bool is_undo = false;
  bool is_ceiling = false;
  bool is_reference = false;
  bool is_confirmed = false;
  bool includes_updates = false;
  bool is_following = false;
  bool starts_at_latest = false;
  bool selects_duplicates = false;
  bool selects_announcements = false;
  bool selects_all_stations = false;
  bool prints_ids = false;
};

using ResultFormatter = std::string (*)(const v1::OperatorResult&);

// One run of a subcommand against a member of the cluster.
struct AdminSession : AdminArguments {
  // Repeats the request under one idempotency key while the cluster is unavailable, and moves
  // to another node if its own fails.
  StatusOr<v1::OperatorResult> send_request(const v1::OperatorRequest& request) const;

  // Sends `request` and prints the result, or "done" if `format` is null.
  Status run_request(const v1::OperatorRequest& request, ResultFormatter format = nullptr) const;

  // Prints `message` under --json, and otherwise `text`.
  Status print_result(const google::protobuf::Message& message, const std::string& text) const;

  // --time, or the end of all histories without it.
  StatusOr<int64_t> parse_read_time() const;

  // The vessel `vessel_id` at that time.
  StatusOr<v1::OperatorResult> read_vessel() const;

  const ConnectionArguments& connection;
  mutable AdminClient client;
  bool prints_json = false;
};

// A subcommand, and the arguments that its options write to.
struct AdminCommand : CommandLine {
  AdminCommand& add_player();
  AdminCommand& add_vessel();
  AdminCommand& add_read_time();

  AdminArguments& arguments;
};

AdminCommand add_admin_command(CommandLine& group, const std::string& name,
                               const std::string& description,
                               std::function<Status(const AdminSession&)> action);

Status print_text(const std::string& text);
// Escapes control characters, so that players' text cannot drive the terminal.
std::string escape_text(const std::string& text);
std::string format_accounts(const google::protobuf::RepeatedPtrField<v1::Account>& accounts);

void add_account_commands(CommandLine& admin);
void add_chat_commands(CommandLine& admin);
void add_event_stream_command(CommandLine& admin);
void add_import_commands(CommandLine& admin);
void add_settings_commands(CommandLine& admin);
void add_universe_commands(CommandLine& admin);
void add_vendor_commands(CommandLine& admin);
void add_vessel_commands(CommandLine& admin);
void add_vessel_listing_command(CommandLine& vessel);

}  // namespace subspace
