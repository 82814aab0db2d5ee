#include "cli/admin_session.h"

#include <cstdio>

#include <absl/strings/escaping.h>

#include "auth/token.h"
#include "cli/commands.h"
#include "cli/time_text.h"
#include "deployment/cluster_calls.h"
#include "operations/operator_reads.h"

namespace subspace {
namespace {

constexpr Duration kRetryTimeout = 30s;

struct Invocation {
  ConnectionArguments connection;
  AdminArguments arguments;
  std::function<Status(const AdminSession&)> action;
};

Status run_invocation(const Invocation& invocation) {
  SUBSPACE_ASSIGN_OR_RETURN(const AdminClient client, invocation.connection.find_member());
  return invocation.action(
      {invocation.arguments, invocation.connection, client, invocation.connection.prints_json});
}

}  // namespace

StatusOr<v1::OperatorResult> AdminSession::send_request(const v1::OperatorRequest& request) const {
  const auto* kind = v1::OperatorRequest::descriptor()->FindFieldByNumber(request.kind_case());
  const auto& body = v1::OperatorRequest::GetReflection()->GetMessage(request, kind);
  const auto post_request = [&, key = TokenKey::generate_secret()] {
    AdminClient keyed_client = client;
    keyed_client.idempotency_key = key;
    return keyed_client.post_message<v1::OperatorResult>("/v1/operator/" + kind->name(), body);
  };
  StatusOr<v1::OperatorResult> result;
  bool has_unanswered_attempt = false;
  const Status status = retry_until_available(kRetryTimeout, [&] {
    result = post_request();
    has_unanswered_attempt |= is_transient_failure(result.status());
    // A new client also has a new token, unless the user passed one.
    if (is_transient_failure(result.status()) || absl::IsUnauthenticated(result.status())) {
      if (const StatusOr<AdminClient> member = connection.find_member(); member.ok()) {
        client = *member;
        result = post_request();
      }
    }
    return result.status();
  });
  // Only a shard's refusal also speaks for the earlier attempts.
  if (has_unanswered_attempt && !OperatorReads::is_read(request) &&
      (is_transient_failure(status) || absl::IsUnauthenticated(status))) {
    return Status(status.code(),
                  "the outcome is unknown, so check whether it took effect before you repeat it: " +
                      std::string(status.message()));
  }
  return result;
}

Status AdminSession::run_request(const v1::OperatorRequest& request, ResultFormatter format) const {
  SUBSPACE_ASSIGN_OR_RETURN(const v1::OperatorResult result, send_request(request));
  return print_result(result, format != nullptr ? format(result) : "done\n");
}

Status AdminSession::print_result(const google::protobuf::Message& message,
                                  const std::string& text) const {
  return print_text(prints_json ? encode_json(message) : text);
}

StatusOr<int64_t> AdminSession::parse_read_time() const {
  return time.empty() ? kMaxUniverseTime.value : parse_time("--time", time);
}

Status print_text(const std::string& text) {
  if (std::fputs(text.c_str(), stdout) >= 0 && std::fflush(stdout) == 0) return absl::OkStatus();
  return absl::ErrnoToStatus(errno, "cannot write to standard output");
}

StatusOr<v1::OperatorResult> AdminSession::read_vessel() const {
  SUBSPACE_ASSIGN_OR_RETURN(const int64_t read_time, parse_read_time());
  v1::OperatorRequest request;
  request.mutable_get_vessel()->set_vessel_id(vessel_id);
  request.mutable_get_vessel()->set_time(read_time);
  return send_request(request);
}

AdminCommand& AdminCommand::add_player() {
  add_option("player", arguments.player_id, {1}, "The player id", Presence::kRequired);
  return *this;
}

AdminCommand& AdminCommand::add_vessel() {
  add_option("vessel", arguments.vessel_id, {1}, "The vessel id", Presence::kRequired);
  return *this;
}

AdminCommand& AdminCommand::add_read_time() {
  add_option("--time", arguments.time,
             "A universe time such as 300d; by default the latest possible");
  return *this;
}

AdminCommand add_admin_command(CommandLine& group, const std::string& name,
                               const std::string& description,
                               std::function<Status(const AdminSession&)> action) {
  CommandLine command = group.add_command(name, description);
  Invocation& invocation = command.set_action(run_invocation);
  invocation.action = std::move(action);
  invocation.connection.add_options(command);
  return {command, invocation.arguments};
}

std::string escape_text(const std::string& text) {
  std::string escaped = absl::Utf8SafeCEscape(text);
  // That leaves the C1 controls, U+0080 to U+009F.
  for (size_t index = 0; index + 1 < escaped.size(); ++index) {
    const auto next = static_cast<uint8_t>(escaped[index + 1]);
    if (escaped[index] == '\xC2' && next < 0xA0)
      escaped.replace(index, 2, fmt::format("\\u{:04x}", next));
  }
  return escaped;
}

void add_admin_commands(CommandLine& program) {
  CommandLine admin = program.add_group("admin", "Manage accounts, vessels, events and chat");
  add_universe_commands(admin);
  add_settings_commands(admin);
  add_account_commands(admin);
  add_vessel_commands(admin);
  add_vendor_commands(admin);
  add_event_stream_command(admin);
  add_chat_commands(admin);
  add_import_commands(admin);
}

}  // namespace subspace
