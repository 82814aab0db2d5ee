#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "common/time.h"
#include "subspace/v1/error.pb.h"

namespace subspace {

struct WaitHistogram {
  // Inclusive upper bounds. One more bucket holds everything longer.
  static constexpr std::array<Duration, 13> kBounds = {1ms,   2ms,   5ms, 10ms, 25ms, 50ms, 100ms,
                                                       250ms, 500ms, 1s,  2s,   5s,   10s};

  void add_sample(Duration wait) {
    ++bucket_counts[std::lower_bound(kBounds.begin(), kBounds.end(), wait) - kBounds.begin()];
    sum += wait;
  }

  std::array<uint64_t, kBounds.size() + 1> bucket_counts{};
  Duration sum{};
};

struct GatewayStatistics {
  std::array<std::pair<const char*, const WaitHistogram*>, 6> list_waits() const {
    return {{{"update_ack", &update_ack},
             {"command", &command},
             {"chat", &chat},
             {"read", &read},
             {"landing", &landing},
             {"login", &login}}};
  }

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

  // From a request's arrival to its reply.
  WaitHistogram update_ack;
  WaitHistogram command;
  WaitHistogram chat;
  WaitHistogram read;
  // From a sync, a focus change or a login to its landing view.
  WaitHistogram landing;
  WaitHistogram login;
};

}  // namespace subspace
