#pragma once

#include <deque>
#include <string>
#include <utility>

#include "replication/state_machine.h"

namespace subspace {

// Holds commands, in order, while the leader's log accepts none.
class ProposalQueue {
 public:
  static constexpr size_t kMaxQueuedBytes = size_t{32} << 20;

  explicit ProposalQueue(Replica& replica) : replica_(replica) {}

  // Returns false, and drops `command`, if the queue is full.
  bool propose_command(std::string_view command);
  void propose_queued_commands();
  // The number of propose_command() calls since the last call.
  size_t take_command_count() { return std::exchange(command_count_, 0); }

 private:
  Replica& replica_;
  std::deque<std::string> commands_;
  size_t queued_bytes_ = 0;
  size_t command_count_ = 0;
};

}  // namespace subspace
