#pragma once

#include <optional>

#include "common/task_scope.h"
#include "common/timer.h"
#include "shard_link/listeners.h"
#include "shard_link/shard_server_context.h"

namespace subspace {

// Raises the cleanup floor, on the leader of shard 0. A round finds the earliest account, passes
// its time through the FloorDelay, has every shard promise a floor, and commits the lowest promise.
// Promises only rise, so a round may be abandoned at any step or overlap with that of another
// coordinator.
class FloorCoordinator {
 public:
  explicit FloorCoordinator(const ShardServerContext& context);

 private:
  enum class Phase { kSurvey, kSample, kPromise, kCommit };

  void start_phase(Phase phase, UniverseTime floor);
  void send_requests();
  void accept_reply(const v1::Reply& reply);
  void finish_phase();

  const ShardServerContext& context_;
  Phase phase_ = Phase::kSurvey;
  UniverseTime floor_;
  uint32_t unsent_request_count_ = 0;
  uint32_t awaited_reply_count_ = 0;
  // Over the replies of the current phase; nothing if a shard has failed to answer.
  std::optional<UniverseTime> lowest_time_;
  Timer round_timer_;
  TaskScope tasks_;
};

}  // namespace subspace
