#include "bench/chat_actions.h"

#include <charconv>

namespace subspace::bench {
namespace {

constexpr char kGlobalChannelName[] = "global";
constexpr size_t kMaxChatReaderCount = 5000;

v1::Channel get_channel(const Session& session, ChannelKind kind, size_t bot_index) {
  const Plan& plan = session.get_plan();
  if (kind == ChannelKind::kGlobal) return make_channel(kGlobalChannelName);
  if (kind == ChannelKind::kGroup) return make_channel(plan.get_chat_group(bot_index));
  if (kind == ChannelKind::kDirect) return make_channel(session.get_player_id(bot_index));
  return make_channel(
      fmt::format("region-{}", bot_index % plan.scenario.chat.regional_channel_count));
}

size_t estimate_reader_count(const Plan& plan, const v1::Channel& channel) {
  if (channel.has_player_id()) return 1;
  if (channel.name() == kGlobalChannelName) return plan.bots.size();
  if (channel.has_group_id())
    return plan.chat_group_sizes.at(channel.group_id() - plan.first_player_id);
  return plan.bots.size() / plan.scenario.chat.regional_channel_count;
}

// A small global channel counts for both waits, so that a scaled-down run has samples of each.
void record_chat_wait(const Session& session, const v1::Channel& channel, Duration duration) {
  const bool is_large = estimate_reader_count(session.get_plan(), channel) > kMaxChatReaderCount;
  if (!is_large) session.get_meter().record_wait(Wait::kChat, duration);
  if (is_large || channel.name() == kGlobalChannelName) {
    session.get_meter().record_wait(Wait::kChatBroadcast, duration);
  }
}

}  // namespace

void join_channels(Session& session) {
  for (const ChannelKind kind : list_enumerators<ChannelKind>()) {
    v1::JoinChannel request;
    *request.mutable_channel() = get_channel(session, kind, session.get_bot().index);
    session.send_request(std::move(request), session.get_time());
  }
}

void send_chat_message(Session& session, MonotonicTime scheduled_time) {
  const Plan& plan = session.get_plan();
  Random& random = session.get_random();
  const auto kind =
      static_cast<ChannelKind>(random.draw_weighted_index(plan.scenario.chat.shares.values));
  const size_t reader_index =
      kind == ChannelKind::kDirect ? random.draw_index(plan.bots.size()) : session.get_bot().index;
  v1::SendChat request;
  *request.mutable_channel() = get_channel(session, kind, reader_index);
  request.set_text(fmt::format(
      "{} requesting a rendezvous with vessel {:x}",
      (scheduled_time + session.get_environment().clock_offset).time_since_epoch().count(),
      random.draw_bits()));
  session.send_request(request, scheduled_time,
                       [&session, channel = request.channel()](const v1::Reply& reply) {
                         if (is_server_failure(reply))
                           record_chat_wait(session, channel, Duration::max());
                       });
}

void measure_chat_message(Session& session, const v1::ChatMessage& message) {
  const std::string& text = message.text();
  int64_t send_time_ns = 0;
  std::from_chars(text.data(), text.data() + text.size(), send_time_ns);
  if (send_time_ns <= 0) return;
  record_chat_wait(session, message.channel(),
                   session.get_time() + session.get_environment().clock_offset -
                       MonotonicTime(Duration(send_time_ns)));
}

}  // namespace subspace::bench
