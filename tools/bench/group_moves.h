#pragma once

#include "bench/pilot.h"

namespace subspace::bench {

inline constexpr Milliseconds kPeriodicJump = 1h;

// One bot's part in the clock changes that a group or crew makes together. Every member derives
// the same schedule from the plan, so members may be in different workers.
class GroupMoves {
 public:
  GroupMoves(Session& session, Pilot& pilot) : session_(session), pilot_(pilot) {}

  // Schedules the group's move at `time`, and the later ones at Cohort::moves_per_hour.
  void schedule_periodic_moves(MonotonicTime time);
  // Each crew jumps to a subspace of its own. `time` corresponds to step.at_s.
  void schedule_split(const Step& step, MonotonicTime time);
  // The group's leader jumps by step.jump_s.max, and the other members then sync to it.
  void schedule_gather(const Step& step, MonotonicTime time);
  // After the next login, syncs to `subspace` if the account is behind it.
  void schedule_rejoin(SubspaceId subspace);

 private:
  void schedule_move(uint32_t leader_index, Milliseconds jump, MonotonicTime time);
  void schedule_jump(Milliseconds jump, MonotonicTime time);
  void sync_to_leader(uint32_t leader_index, MonotonicTime time);

  Session& session_;
  Pilot& pilot_;
};

}  // namespace subspace::bench
