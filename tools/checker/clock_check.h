#pragma once

#include <optional>

#include "checker/run.h"

namespace subspace::checker {

// Checks that each granted warp and sync did what it asked, and that nothing else moved the player.
void check_clocks(const Run& run, uint64_t player_id, const Player& player, Findings& findings);

// An upper bound on the subspace of any write that the player made before `real_time`.
int64_t get_max_subspace(const Player& player, MonotonicTime real_time);

// Whether nothing but `sync` can have brought `player` to its subspace.
bool has_moved_player(const Player& player, const SentRequest& sync);
// The latest time to which an operator may have advanced the player by `real_time`.
std::optional<int64_t> find_max_advance_time(const Run& run, uint64_t player_id,
                                             MonotonicTime real_time);
bool can_be_moved_by_operator(const Run& run, uint64_t player_id, MonotonicTime real_time);

// Checks the times that one connection is told.
class TimeCheck {
 public:
  TimeCheck(const Run& run, const Connection& connection, Findings& findings);

  void on_frame(MonotonicTime received_at, int64_t time, const v1::Clock& clock);

 private:
  const Run& run_;
  uint64_t player_id_;
  Findings& findings_;
  // The player's connections that have not begun yet, each with a lower first time than all that
  // begin after it. The next to begin is last.
  std::vector<const Connection*> later_connections_;
  int64_t time_;
};

}  // namespace subspace::checker
