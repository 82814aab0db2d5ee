#include "shard/chat/chat_service.h"

#include "shard/chat/channel_key.h"
#include "shard/requests/replies.h"

namespace subspace {
namespace {

constexpr size_t kMaxRecentRedactionCount = 256;
// In messages of one channel.
constexpr uint64_t kSlowModeSweepInterval = 256;
// A limited channel takes this much of its rate at once.
constexpr Milliseconds kBroadcastBurst = 5s;

}  // namespace

v1::ChatMessage make_redaction_notice(const v1::Channel& channel, uint64_t sequence) {
  v1::ChatMessage message;
  *message.mutable_channel() = channel;
  message.set_sequence(sequence);
  message.set_is_redacted(true);
  return message;
}

ChatService::ChatService(const ShardContext& context, RecordSet& records,
                         const PlayerTables& players, Mailboxes& mailboxes)
    : context_(context),
      players_(players),
      mailboxes_(mailboxes),
      channels_(records, RecordKind::kChannel),
      counters_(records, RecordKind::kChatCounters),
      archive_(context) {}

void ChatService::accept_request(const ChatRequest& message) {
  const PlayerId sender = message.address.player;
  Refusal refusal = check_recipient(message.request.channel(), sender);
  if (!refusal) refusal = check_slow_mode(get_channel(message.request.channel()), sender);
  if (!refusal) refusal = admit_public_channel(message.request.channel());
  if (!refusal) refusal = admit_broadcast(message.request.channel());
  v1::Reply reply;
  if (refusal) {
    reply = make_error_reply(*std::move(refusal));
  } else {
    reply.mutable_chat()->set_sequence(append_message(message.request, sender));
    if (context_.rules.charges_public_channels && message.request.channel().has_name() &&
        reply.chat().sequence() == 1) {
      mailboxes_.send(context_.get_shard(get_slot(sender)), ChannelCharge{sender});
    }
  }
  mailboxes_.send_answer(message.address, std::move(reply));
}

Refusal ChatService::check_recipient(const v1::Channel& channel, PlayerId sender) const {
  if (!channel.has_player_id()) return std::nullopt;
  const PlayerId recipient(channel.player_id());
  const Account* account = players_.accounts.find(recipient);
  if (account == nullptr) return make_unknown_player_error(recipient);
  if (!account->get_lists().blocked_players.contains(sender)) return std::nullopt;
  return make_error(v1::PERMISSION_DENIED, "player_id {} has blocked player_id {}", recipient,
                    sender);
}

Refusal ChatService::check_slow_mode(const ChannelState& channel, PlayerId sender) const {
  const auto last_send = channel.last_send_times.find(sender);
  if (last_send == channel.last_send_times.end()) return std::nullopt;
  const Milliseconds interval = context_.now - last_send->second;
  if (interval >= Milliseconds(channel.slow_mode_ms)) return std::nullopt;
  return make_error(v1::RATE_LIMITED, "{} ms since the previous message is below slow_mode_ms {}",
                    interval.count(), channel.slow_mode_ms);
}

Refusal ChatService::admit_broadcast(const v1::Channel& channel) {
  const ChannelState& state = get_channel(channel);
  if (state.max_messages_per_second == 0) return std::nullopt;
  // Whole milliseconds, which add up to one second over any `rate` consecutive messages.
  const uint64_t rate = state.max_messages_per_second;
  const Milliseconds interval((1000 + state.newest_sequence % rate * 1000 % rate) / rate);
  const ClusterTime refill_time = std::max(state.refill_time, context_.now) + interval;
  const Milliseconds excess = refill_time - context_.now - kBroadcastBurst;
  if (excess <= 0ms) {
    channels_.get_mutable(make_channel_key(channel)).refill_time = refill_time;
    return std::nullopt;
  }
  v1::Error error = make_error(v1::RATE_LIMITED,
                               "the channel's messages exceed chat.max_broadcasts_per_second {}",
                               state.max_messages_per_second);
  error.set_retry_after_ms(excess.count());
  return error;
}

Refusal ChatService::admit_public_channel(const v1::Channel& channel) {
  if (!context_.rules.limits_public_channels || !channel.has_name() ||
      channels_.find(make_channel_key(channel)) != nullptr) {
    return std::nullopt;
  }
  const v1::Settings& settings = context_.settings;
  const uint64_t count = counters_.get().public_channel_count;
  if (count * settings.shard_count() >= settings.max_public_channels()) {
    return make_error(v1::LIMIT_EXCEEDED,
                      "{} public channels in one of {} shards exceed max_public_channels {}",
                      count + 1, settings.shard_count(), settings.max_public_channels());
  }
  ++counters_.get_mutable().public_channel_count;
  return std::nullopt;
}

uint64_t ChatService::append_message(const v1::SendChat& request, PlayerId sender) {
  ChannelState& channel = channels_.get_mutable(make_channel_key(request.channel()));
  if (++channel.newest_sequence % kSlowModeSweepInterval == 0) {
    std::erase_if(channel.last_send_times, [&](const auto& entry) {
      return context_.now - entry.second >= Milliseconds(channel.slow_mode_ms);
    });
  }
  if (channel.slow_mode_ms != 0) channel.last_send_times[sender] = context_.now;

  v1::ChatMessage message;
  *message.mutable_channel() = request.channel();
  message.set_sequence(channel.newest_sequence);
  message.set_sender_id(sender.value);
  message.set_text(request.text());
  message.set_cluster_time(context_.now.value);
  if (context_.listener != nullptr) context_.listener->on_chat_message(message);
  archive_.append_message({++counters_.get_mutable().newest_serial, std::move(message)});
  return channel.newest_sequence;
}

void ChatService::configure_channel(const v1::ConfigureChannel& request) {
  channels_.get_mutable(make_channel_key(request.channel())).slow_mode_ms = request.slow_mode_ms();
}

void ChatService::limit_channel(const v1::Channel& channel, uint32_t max_messages_per_second) {
  channels_.get_mutable(make_channel_key(channel)).max_messages_per_second =
      max_messages_per_second;
}

Refusal ChatService::append_announcement(const v1::Announce& request, v1::ChatResult& result) {
  SUBSPACE_RETURN_IF_REFUSED(check_recipient(request.channel(), PlayerId()));
  v1::SendChat message;
  *message.mutable_channel() = request.channel();
  message.set_text(request.text());
  result.set_sequence(append_message(message, PlayerId()));
  return std::nullopt;
}

Refusal ChatService::redact_message(const v1::RedactChat& request) {
  const uint64_t sequence = request.sequence();
  const uint64_t newest_sequence = get_channel(request.channel()).newest_sequence;
  if (sequence == 0 || sequence > newest_sequence) {
    return make_error(v1::NOT_FOUND, "sequence {} does not exist; the channel's newest is {}",
                      sequence, newest_sequence);
  }
  const std::string key = make_channel_key(request.channel());
  apply_redaction({key, sequence, sequence});
  auto& notices = channels_.get_mutable(key).recent_redactions;
  if (notices.size() == kMaxRecentRedactionCount) notices.erase(notices.begin());
  notices.push_back({sequence, context_.now});
  if (context_.listener != nullptr) {
    context_.listener->on_chat_message(make_redaction_notice(request.channel(), sequence));
  }
  return std::nullopt;
}

void ChatService::redact_player(PlayerId player) {
  apply_redaction({.sender = player, .last_serial = counters_.get().newest_serial});
  v1::Channel inbox;
  inbox.set_player_id(player.value);
  if (const uint64_t newest_sequence = get_channel(inbox).newest_sequence) {
    apply_redaction({make_channel_key(inbox), 1, newest_sequence});
  }
  if (context_.rules.records_erased_senders) {
    std::vector<SenderRedaction>& recent = counters_.get_mutable().recent_sender_redactions;
    if (recent.size() == kMaxRecentRedactionCount) recent.erase(recent.begin());
    recent.push_back({player, context_.now});
  }
  if (context_.listener != nullptr) context_.listener->on_sender_redacted(player);
}

void ChatService::apply_redaction(Redaction redaction) {
  ++counters_.get_mutable().redaction_count;
  archive_.apply_redaction(std::move(redaction));
}

const ChannelState& ChatService::get_channel(const v1::Channel& channel) const {
  static const ChannelState kUnusedChannel;
  const ChannelState* state = channels_.find(make_channel_key(channel));
  return state != nullptr ? *state : kUnusedChannel;
}

ChannelRead ChatService::prepare_channel_read(const v1::ReadChat& request) const {
  return archive_.prepare_channel_read(request, get_channel(request.channel()).newest_sequence);
}

SenderRead ChatService::prepare_sender_read(PlayerId sender, uint64_t after_serial) const {
  return archive_.prepare_sender_read(sender, after_serial, counters_.get().newest_serial);
}

}  // namespace subspace
