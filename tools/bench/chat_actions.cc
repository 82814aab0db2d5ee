#include "bench/chat_actions.h"

#include <charconv>

namespace subspace::bench {
namespace {

constexpr char kGlobalChannelName[] = "global";

v1::Channel get_channel(const Plan& plan, ChannelKind kind, size_t bot_index) {
  if (kind == ChannelKind::kGlobal) return make_channel(kGlobalChannelName);
  if (kind == ChannelKind::kGroup) return make_channel(plan.get_chat_group(bot_index));
  if (kind == ChannelKind::kDirect) return make_channel(plan.get_player_id(bot_index));
  return make_channel(
      fmt::format("region-{}", bot_index % plan.scenario.chat.regional_channel_count));
}

Wait get_wait(const v1::Channel& channel) {
  return channel.name() == kGlobalChannelName ? Wait::kChatBroadcast : Wait::kChat;
}

}  // namespace

void join_channels(Session& session) {
  for (const ChannelKind kind : list_enumerators<ChannelKind>()) {
    v1::JoinChannel request;
    *request.mutable_channel() = get_channel(session.get_plan(), kind, session.get_bot().index);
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
  *request.mutable_channel() = get_channel(plan, kind, reader_index);
  request.set_text(fmt::format("{} requesting a rendezvous with vessel {:x}",
                               scheduled_time.time_since_epoch().count(), random.draw_bits()));
  const Wait wait = get_wait(request.channel());
  session.send_request(std::move(request), scheduled_time,
                       [&session, wait](const v1::Reply& reply) {
                         if (is_server_failure(reply))
                           session.get_meter().record_infinite_wait(wait);
                       });
}

void measure_chat_message(Session& session, const v1::ChatMessage& message) {
  const std::string& text = message.text();
  int64_t send_time_ns = 0;
  std::from_chars(text.data(), text.data() + text.size(), send_time_ns);
  if (send_time_ns <= 0) return;
  session.get_meter().record_wait(get_wait(message.channel()),
                                  session.get_time() - MonotonicTime(Duration(send_time_ns)));
}

}  // namespace subspace::bench
