#include "checker/chat_check.h"

#include <algorithm>

#include "checker/stated_clock.h"

namespace subspace::checker {
namespace {

bool can_be_redacted(const Run& run, const Channel& channel, uint64_t sequence) {
  return channel.redaction_requests.contains(sequence) || !run.erased_player_ids.empty();
}

bool matches_send(const ChatDigest& message, const SentRequest& sent) {
  return message.is_redacted || (message.sender_id == sent.player_id &&
                                 message.text_hash == hash_text(sent.content.send_chat().text()));
}

bool can_have_expired(const Run& run, const SentRequest& sent) {
  return run.settings.chat_retention_ms() >= 0 &&
         run.get_max_cluster_ms(run.read_back_end - sent.sent_at) >=
             run.settings.chat_retention_ms();
}

// A player counts as a member of every group that an operator ever asked to add them to.
bool can_be_reader(const Run& run, const Channel& channel, uint64_t player_id) {
  if (player_id == 0 || channel.sends.empty()) return true;
  const v1::Channel& id = channel.sends.front()->content.send_chat().channel();
  if (id.has_player_id()) return id.player_id() == player_id;
  return !id.has_group_id() || !run.options.is_record_complete ||
         run.group_memberships.contains({player_id, id.group_id()});
}

// Returns the acknowledged sends by sequence.
std::map<uint64_t, const SentRequest*> check_acknowledged_sends(const Run& run,
                                                                const Channel& channel,
                                                                Findings& findings) {
  std::map<uint64_t, const SentRequest*> sends;
  for (const SentRequest* sent : channel.sends) {
    if (!sent->is_acknowledged()) continue;
    const uint64_t sequence = sent->reply.chat().sequence();
    const auto stored = channel.messages.find(sequence);
    const bool is_valid = stored != channel.messages.end() ? matches_send(stored->second, *sent)
                                                           : sequence <= channel.expired_sequence &&
                                                                 can_have_expired(run, *sent);
    if (!sends.emplace(sequence, sent).second || !is_valid) {
      findings.report(kChatOrder, "{} does not read back as message {} of its channel",
                      describe(*sent), sequence);
    }
  }
  const SentRequest* latest = nullptr;
  for (const auto& [sequence, sent] : sends) {
    if (latest != nullptr && sent->acknowledged_at < latest->sent_at) {
      findings.report(kChatOrder, "{} is ordered after {}", describe(*sent), describe(*latest));
    }
    if (latest == nullptr || sent->sent_at > latest->sent_at) latest = sent;
  }
  return sends;
}

}  // namespace

void check_channel(const Run& run, const Channel& channel, Findings& findings) {
  findings.add_count("chat_messages", channel.newest_sequence);
  const auto acknowledged = check_acknowledged_sends(run, channel, findings);
  std::vector<const SentRequest*> unknown;
  std::ranges::copy_if(channel.sends, std::back_inserter(unknown), &Outcome::is_unknown);
  uint64_t unexpired_count = 0;
  for (const auto& [sequence, message] : channel.messages) {
    if (sequence > channel.expired_sequence) ++unexpired_count;
    if (message.is_redacted && !can_be_redacted(run, channel, sequence)) {
      findings.report(kChatOrder, "no request redacted message {} of {}", sequence, channel.name);
    }
    if (message.is_redacted || acknowledged.contains(sequence)) continue;
    const auto found = std::ranges::find_if(
        unknown, [&](const SentRequest* sent) { return matches_send(message, *sent); });
    if (found != unknown.end()) {
      unknown.erase(found);
    } else if (run.options.is_record_complete) {
      findings.report(kChatOrder,
                      "message {} of {} from player {} is a duplicate, refused or never sent",
                      sequence, channel.name, message.sender_id);
    }
  }
  if (channel.expired_sequence + unexpired_count != channel.newest_sequence) {
    findings.report(kChatOrder, "{} has {} messages after sequence {}, but its newest is {}",
                    channel.name, unexpired_count, channel.expired_sequence,
                    channel.newest_sequence);
  }
}

void ChatReaderCheck::on_join_sent(uint64_t request_id, const v1::JoinChannel& join) {
  Subscription& subscription = subscriptions_[hash_channel(join.channel())];
  ++subscription.unanswered_join_count;
  subscription.join_request_id = request_id;
  subscription.joined_at = kNever;
  if (join.has_after_sequence()) subscription.start_sequences.push_back(join.after_sequence());
}

void ChatReaderCheck::on_leave_sent(const v1::LeaveChannel& leave) {
  Subscription& subscription = subscriptions_[hash_channel(leave.channel())];
  subscription.join_request_id = 0;
  subscription.joined_at = kNever;
}

void ChatReaderCheck::on_result(const SentRequest& sent, const v1::ChatResult& result,
                                MonotonicTime received_at) {
  if (sent.content.has_read_chat()) check_page(sent, result);
  if (!sent.content.has_join_channel()) return;
  const v1::JoinChannel& join = sent.content.join_channel();
  Subscription& subscription = subscriptions_[hash_channel(join.channel())];
  --subscription.unanswered_join_count;
  subscription.answered_at = received_at;
  if (subscription.join_request_id == sent.content.request_id() &&
      !run_.group_removals.contains({player_id_, join.channel().group_id()})) {
    subscription.joined_at = received_at;
    subscription.position =
        std::max(subscription.position,
                 join.has_after_sequence() ? join.after_sequence() : result.sequence());
  }
  std::vector<uint64_t>& starts = subscription.start_sequences;
  if (!join.has_after_sequence() || join.after_sequence() > result.sequence()) {
    starts.push_back(result.sequence());
  } else if (join.after_sequence() < result.expired_sequence()) {
    starts.push_back(result.expired_sequence());
  }
}

void ChatReaderCheck::on_message(const ChatDigest& message, MonotonicTime received_at) {
  check_content(message);
  Subscription& subscription = subscriptions_[message.channel_hash];
  subscription.position = std::max(subscription.position, message.sequence);
  check_order(subscription, message);
  // Only up to the frame of its reply can a message precede the restart that a join causes.
  if (subscription.unanswered_join_count == 0 && received_at > subscription.answered_at) {
    subscription.start_sequences.clear();
  }
}

void ChatReaderCheck::check_order(Subscription& subscription, const ChatDigest& message) {
  std::vector<uint64_t>& starts = subscription.start_sequences;
  const std::optional<uint64_t> previous =
      std::exchange(subscription.last_sequence, message.sequence);
  if (previous == message.sequence - 1) return;
  if (const auto start = std::ranges::find(starts, message.sequence - 1); start != starts.end()) {
    starts.erase(start);
  } else if (run_.channels.contains(message.channel_hash)) {
    findings_.report(kChatOrder, "player {} received message {} of {} after message {}", player_id_,
                     message.sequence, run_.channels.at(message.channel_hash).name,
                     previous.value_or(0));
  }
}

void ChatReaderCheck::check_content(const ChatDigest& message) {
  findings_.add_count("chat_deliveries");
  const auto found = run_.channels.find(message.channel_hash);
  if (found == run_.channels.end()) {
    findings_.report(kChatOrder, "player {} received a message of a channel that nobody joined",
                     player_id_);
    return;
  }
  const Channel& channel = found->second;
  if (!can_be_reader(run_, channel, player_id_)) {
    findings_.report(kChatOrder, "player {} received message {} of {}, which is private to others",
                     player_id_, message.sequence, channel.name);
  }
  bool is_valid = message.sequence <= channel.expired_sequence;
  if (message.is_redacted) {
    is_valid = can_be_redacted(run_, channel, message.sequence);
  } else if (const auto stored = channel.messages.find(message.sequence);
             stored != channel.messages.end()) {
    is_valid = stored->second.is_redacted || (stored->second.sender_id == message.sender_id &&
                                              stored->second.text_hash == message.text_hash);
  }
  if (!is_valid) {
    findings_.report(kChatOrder, "message {} of {} does not read back as player {} received it",
                     message.sequence, channel.name, player_id_);
  }
}

void ChatReaderCheck::check_lag(MonotonicTime real_time) {
  const MonotonicTime barrier = real_time - run_.options.max_delivery_delay - kMaxLag;
  for (const auto& [hash, subscription] : subscriptions_) {
    if (subscription.joined_at >= barrier) continue;
    findings_.add_count("chat_subscriptions");
    const Channel& channel = run_.channels.at(hash);
    const auto next = channel.acknowledgement_times.find(
        std::max(subscription.position, channel.expired_sequence) + 1);
    if (next != channel.acknowledgement_times.end() && next->second < barrier) {
      findings_.report(
          kChatOrder, "player {} lacks message {} of {} at {}; it was acknowledged at {}",
          player_id_, next->first, channel.name, describe(real_time), describe(next->second));
    }
  }
}

void ChatReaderCheck::check_page(const SentRequest& sent, const v1::ChatResult& result) {
  const v1::ReadChat& read = sent.content.read_chat();
  uint64_t sequence = std::max(read.after_sequence(), result.expired_sequence());
  for (const v1::ChatMessage& message : result.messages()) {
    check_content(make_digest(message));
    if (message.sequence() != ++sequence) {
      findings_.report(kChatOrder, "{} returned message {} in the position of {}", describe(sent),
                       message.sequence(), sequence);
      return;
    }
  }
  for (const SentRequest* send : run_.channels.at(hash_channel(read.channel())).sends) {
    if (send->acknowledged_at < sent.sent_at && send->reply.chat().sequence() > result.sequence()) {
      findings_.report(kChatOrder, "{} does not reflect {}", describe(sent), describe(*send));
      return;
    }
  }
}

}  // namespace subspace::checker
