#pragma once

#include <string>
#include <vector>

#include "auth/token.h"
#include "cluster/router.h"
#include "common/coarse_timers.h"
#include "gateway/admission/read_reservation.h"
#include "gateway/chat/chat_hub.h"
#include "gateway/chat/group_barrier.h"
#include "gateway/connection/frame_scheduler.h"
#include "gateway/gateway_statistics.h"
#include "gateway/reads/definition_cache.h"
#include "operations/operator_service.h"
#include "shard_link/directory_barrier.h"

namespace subspace {

inline constexpr Duration kLivenessResolution = 10ms;

// All of these outlive the gateway.
struct GatewayDependencies {
  EventLoop& loop;
  const v1::Settings& settings;
  const RequestValidator& validator;
  const TokenVerifier& tokens;
  const Router& router;
  ShardClient& shards;
  NodeDirectory& directory;
  ViewService& views;
  OperatorService& operations;
  const ClusterClock& clock;
  // Shared by all gateways of the process.
  DefinitionCache& definitions;
};

struct GatewayOptions {
  // Announced in each Welcome.
  uint64_t epoch = 1;
  // Past this many, a connection is refused, even a reconnection.
  size_t max_connections = 16'000;
  // Send players to the node that RedirectPolicy chooses. Off behind a load balancer.
  bool redirects_players = true;
  // How long a vessel state may wait to share a frame; chat waits two thirds of it. Above 50 ms,
  // two updates of a close flight share one.
  Duration delivery_delay = 76ms;
  // The same for a broadcast channel; see ShardServerOptions::broadcast_reader_count.
  Duration broadcast_delay = 410ms;
  // For frames that are arriving, and requests that their shards have not answered.
  size_t input_budget_bytes = size_t{48} << 20;
  // For replies that are being read, and output that clients have not taken.
  size_t output_budget_bytes = size_t{48} << 20;
  // The sum of the largest possible replies to stalled reads, which may all arrive at once.
  size_t max_stalled_read_bytes = size_t{192} << 20;
  size_t definition_cache_bytes = size_t{32} << 20;
};

// What the connections of one gateway share.
struct GatewayContext : GatewayDependencies {
  GatewayContext(const GatewayDependencies& dependencies, const GatewayOptions& initial_options)
      : GatewayDependencies(dependencies),
        options(initial_options),
        scheduler(loop, options.delivery_delay, options.broadcast_delay,
                  [this](Duration lateness) { views.report_frame_lateness(lateness); }),
        liveness_timers(loop, kLivenessResolution),
        chat(loop, scheduler, shards) {}

  const GatewayOptions options;
  FrameScheduler scheduler;
  CoarseTimers<> liveness_timers;
  ChatHub chat;
  GroupBarrier group_barrier{loop, shards};
  GatewayStatistics statistics;
  Timer buffer_timer{loop, [this] { buffers.poll(loop.get_time()); }};
  BufferAdmission buffers{
      {options.input_budget_bytes, options.output_budget_bytes, options.max_stalled_read_bytes},
      [this] { return shards.count_unanswered_bytes(); },
      [this](Duration delay) { buffer_timer.start(delay); }};
  // The client addresses of the cluster's nodes.
  std::vector<std::string> addresses;
  // Reused for each outgoing frame.
  std::string frame_buffer;
  // Reused for each incoming frame.
  std::vector<UpdateRequest> update_buffer;
};

}  // namespace subspace
