#include "cli/admin_session.h"
#include "cli/text_table.h"
#include "cli/time_text.h"

namespace subspace {
namespace {

using ChannelAction = Status (*)(const AdminSession&, const v1::Channel&);

std::string format_messages(const v1::ChatResult& chat) {
  TextTable table({"sequence", "cluster time", "sender", "text"});
  for (const v1::ChatMessage& message : chat.messages()) {
    table.add_row(message.sequence(), format_time(message.cluster_time()), message.sender_id(),
                  message.is_redacted() ? "redacted" : '"' + escape_text(message.text()) + '"');
  }
  if (chat.expired_sequence() == 0) return table.format();
  return fmt::format("messages up to {} have expired\n{}", chat.expired_sequence(), table.format());
}

Status read_messages(const AdminSession& session, const v1::Channel& channel) {
  v1::OperatorRequest request;
  *request.mutable_read_chat()->mutable_channel() = channel;
  request.mutable_read_chat()->set_after_sequence(session.sequence);
  v1::OperatorResult result;
  do {
    SUBSPACE_ASSIGN_OR_RETURN(const v1::OperatorResult page, session.send_request(request));
    result.MergeFrom(page);
    if (page.chat().messages().empty()) break;
    request.mutable_read_chat()->set_after_sequence(page.chat().messages().rbegin()->sequence());
  } while (request.read_chat().after_sequence() < result.chat().sequence());
  return session.print_result(result, format_messages(result.chat()));
}

Status redact_message(const AdminSession& session, const v1::Channel& channel) {
  v1::OperatorRequest request;
  *request.mutable_redact_chat()->mutable_channel() = channel;
  request.mutable_redact_chat()->set_sequence(session.sequence);
  return session.run_request(request);
}

Status set_slow_mode(const AdminSession& session, const v1::Channel& channel) {
  SUBSPACE_ASSIGN_OR_RETURN(const int64_t interval, parse_time("interval", session.duration));
  if (interval > UINT32_MAX) {
    return absl::InvalidArgumentError(
        fmt::format("interval {} exceeds the limit {}", session.duration, format_time(UINT32_MAX)));
  }
  v1::OperatorRequest request;
  *request.mutable_configure_channel()->mutable_channel() = channel;
  request.mutable_configure_channel()->set_slow_mode_ms(interval);
  return session.run_request(request);
}

Status send_announcement(const AdminSession& session, const v1::Channel& channel) {
  v1::OperatorRequest request;
  *request.mutable_announce()->mutable_channel() = channel;
  request.mutable_announce()->set_text(session.text);
  return session.run_request(request);
}

AdminCommand add_channel_command(CommandLine& chat, const std::string& name,
                                 const std::string& description, ChannelAction action) {
  const auto select_channel = [action](const AdminSession& session) {
    const int channel_count = !session.name.empty() + (session.group_id != 0) +
                              (session.player_id != 0) + session.selects_announcements;
    if (channel_count > 1 || (channel_count == 0 && action != send_announcement)) {
      return absl::InvalidArgumentError(
          "pass one of --channel, --group, --player and --announcements");
    }
    v1::Channel channel;
    channel.set_announcements(true);
    if (!session.name.empty()) channel.set_name(session.name);
    if (session.group_id != 0) channel.set_group_id(session.group_id);
    if (session.player_id != 0) channel.set_player_id(session.player_id);
    return action(session, channel);
  };
  AdminCommand command = add_admin_command(chat, name, description, select_channel);
  command.add_option("--channel", command.arguments.name, "The public channel with this name");
  command.add_option("--group", command.arguments.group_id, {1}, "This group's channel");
  command.add_option("--player", command.arguments.player_id, {1},
                     "Direct messages to this player");
  command.add_flag("--announcements", command.arguments.selects_announcements,
                   "The announcements channel");
  return command;
}

}  // namespace

void add_chat_commands(CommandLine& admin) {
  AdminCommand announce = add_channel_command(
      admin, "announce", "Send a message as the operator, by default to the announcements channel",
      send_announcement);
  announce.add_option("text", announce.arguments.text, "The message", Presence::kRequired);

  CommandLine chat = admin.add_group("chat", "Moderate chat");
  AdminCommand read =
      add_channel_command(chat, "read", "Print a channel's messages", read_messages);
  read.add_option("--after", read.arguments.sequence, {}, "Start after this sequence");
  AdminCommand redact =
      add_channel_command(chat, "redact", "Remove a message's text", redact_message);
  redact.add_option("sequence", redact.arguments.sequence, {1}, "The message", Presence::kRequired);
  AdminCommand slow_mode =
      add_channel_command(chat, "slow-mode", "Limit each sender's message rate", set_slow_mode);
  slow_mode.add_option("interval", slow_mode.arguments.duration,
                       "A duration such as 10s; 0 turns it off", Presence::kRequired);
}

}  // namespace subspace
