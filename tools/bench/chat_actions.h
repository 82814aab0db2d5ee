#pragma once

#include "bench/session.h"

namespace subspace::bench {

// Joins the global channel and the bot's regional, group and direct channels.
void join_channels(Session& session);
// The text starts with `scheduled_time`, from which each reader times the delivery.
void send_chat_message(Session& session, MonotonicTime scheduled_time);
void measure_chat_message(Session& session, const v1::ChatMessage& message);

}  // namespace subspace::bench
