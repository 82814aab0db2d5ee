#pragma once

#include <deque>
#include <string>
#include <utility>

#include "replication/state_machine.h"

namespace subspace {

// Holds commands, in order, while the leader's log accepts none.
class ProposalQueue {
 public:
  ProposalQueue(Replica& replica, size_t max_queued_bytes)
      : replica_(replica), max_queued_bytes_(max_queued_bytes) {}

  // Returns false, and drops `command`, if the queue is full.
  bool propose_command(std::string_view command);
  void propose_queued_commands();
  bool is_empty() const { return commands_.empty(); }
  // The number of propose_command() calls since the last call.
  size_t take_command_count() { return std::exchange(command_count_, 0); }

 private:
  bool pass_to_replica(std::string_view command);

  Replica& replica_;
  const size_t max_queued_bytes_;
  std::deque<std::string> commands_;
  size_t queued_bytes_ = 0;
  size_t command_count_ = 0;
};

}  // namespace subspace
