#pragma once

#include <array>
#include <cstdint>

#include "common/wait_histogram.h"
#include "shard/accounts/budget_state.h"
#include "subspace/v1/error.pb.h"

namespace subspace {

struct GatewayStatistics {
  // Current values.
  uint64_t connection_count = 0;
  uint64_t player_count = 0;

  // Totals since the node started.
  uint64_t received_frame_count = 0;
  uint64_t sent_frame_count = 0;
  uint64_t sent_bytes = 0;
  uint64_t redirect_count = 0;
  // Both are indexed by v1::ErrorCode.
  std::array<uint64_t, v1::ErrorCode_ARRAYSIZE> refusal_counts{};
  std::array<uint64_t, v1::ErrorCode_ARRAYSIZE> disconnect_counts{};
  // By BudgetKind: how often an account's budget delayed or refused something.
  std::array<uint64_t, kBudgetKindCount> throttle_counts{};

  // From a request's arrival to its reply.
  WaitHistogram update_ack;
  WaitHistogram command;
  WaitHistogram chat;
  WaitHistogram read;
  // From a sync, a focus change or a login to its landing view.
  WaitHistogram landing;
  WaitHistogram login;
  // From a message's arrival at the gateway to a reader's frame, by the size of the channel.
  WaitSampler chat_sampler;
  WaitHistogram chat_delivery;
  WaitHistogram chat_broadcast;
};

}  // namespace subspace
