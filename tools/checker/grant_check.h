#pragma once

#include "checker/run.h"

namespace subspace::checker {

// Checks that the clocks which one connection is told still end in the subspace of the player's
// last granted warp or sync, so that no failure has undone it or ended the warp early.
class GrantCheck {
 public:
  GrantCheck(const Run& run, const Connection& connection, Findings& findings);

  void on_frame(MonotonicTime received_at, const RecordedFrame& frame);

 private:
  void record_grant(const SentRequest& sent);
  bool is_grant_in_force(MonotonicTime real_time) const;

  const Run& run_;
  const Connection& connection_;
  const Player& player_;
  Findings& findings_;
  // Of the grants that precede this connection's next frame, the one that was requested last.
  const SentRequest* grant_ = nullptr;
};

}  // namespace subspace::checker
