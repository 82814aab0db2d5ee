#include "bench/group_moves.h"

namespace subspace::bench {
namespace {

constexpr Milliseconds kStartDelay = 2s;
constexpr Milliseconds kWarpDuration = 3s;
// From the leader's request until it has certainly landed.
constexpr Milliseconds kMoveDuration = kStartDelay + kWarpDuration + 1s;
constexpr int64_t kMinWarpRate = 10;
constexpr int64_t kMaxWarpRate = 100'000;
constexpr Range kReactionTimeS{0.3, 1.8};

}  // namespace

void GroupMoves::schedule_periodic_moves(MonotonicTime time) {
  session_.schedule_task(time, [this](MonotonicTime move_time) {
    schedule_move(session_.get_bot().group_leader_index, kPeriodicJump, move_time);
    schedule_periodic_moves(move_time + to_duration(3600 / session_.get_cohort().moves_per_hour));
  });
}

void GroupMoves::schedule_split(const Step& step, MonotonicTime time) {
  const uint32_t leader_index = session_.get_bot().crew_leader_index;
  Random crew_random = session_.get_plan().make_crew_random(session_.get_bot(), step);
  const Milliseconds jump = to_milliseconds(crew_random.draw_uniform(step.jump_s));
  schedule_move(leader_index, jump,
                time + to_duration(crew_random.draw_fraction() * step.spread_s));
}

void GroupMoves::schedule_gather(const Step& step, MonotonicTime time) {
  const BotPlan& bot = session_.get_bot();
  if (bot.index == bot.group_leader_index)
    return schedule_jump(to_milliseconds(step.jump_s.max), time);
  const Duration delay = to_duration(session_.get_random().draw_fraction() * step.spread_s);
  pilot_.schedule_when_ready(
      time + kMoveDuration + delay,
      std::bind_front(&GroupMoves::sync_to_leader, this, bot.group_leader_index));
}

void GroupMoves::schedule_rejoin(SubspaceId subspace) {
  pilot_.run_when_ready(session_.get_time(), [this, subspace](MonotonicTime time) {
    if (session_.get_client().get_subspace() >= subspace) return;
    v1::Sync sync;
    sync.set_subspace_id(subspace.value);
    pilot_.start_sync(std::move(sync), time);
  });
}

// Half of the members follow the leader's warp, and the others sync once it has ended.
void GroupMoves::schedule_move(uint32_t leader_index, Milliseconds jump, MonotonicTime time) {
  if (session_.get_bot().index == leader_index) return schedule_jump(jump, time);
  Random& random = session_.get_random();
  time += to_duration(random.draw_uniform(kReactionTimeS));
  if (random.draw_bernoulli(0.5)) time += kMoveDuration;
  pilot_.schedule_when_ready(time, [this, leader_index](MonotonicTime sync_time) {
    const SubspaceId old_subspace = session_.get_client().get_subspace();
    sync_to_leader(leader_index, sync_time);
    // The sync changes nothing if a fault has delayed the leader's request.
    pilot_.schedule_when_ready(sync_time + 2 * kMoveDuration, [=, this](MonotonicTime retry_time) {
      if (session_.get_client().get_subspace() != old_subspace) return;
      sync_to_leader(leader_index, retry_time);
    });
  });
}

void GroupMoves::schedule_jump(Milliseconds jump, MonotonicTime time) {
  const uint32_t rate = std::clamp(jump / kWarpDuration + 1, kMinWarpRate, kMaxWarpRate);
  pilot_.schedule_when_ready(time,
                             std::bind_front(&Pilot::start_warp, &pilot_, rate, jump, kStartDelay));
}

void GroupMoves::sync_to_leader(uint32_t leader_index, MonotonicTime time) {
  v1::Sync sync;
  sync.set_player_id(session_.get_player_id(leader_index).value);
  sync.set_follow(true);
  pilot_.start_sync(std::move(sync), time);
}

}  // namespace subspace::bench
