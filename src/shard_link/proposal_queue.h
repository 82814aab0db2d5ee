#pragma once

#include <deque>
#include <string>
#include <utility>

#include "replication/state_machine.h"

namespace subspace {

// Holds commands, in order, while the leader's log accepts none.
class ProposalQueue {
 public:
  // `node_bytes` counts the commands of all queues of the node.
  ProposalQueue(Replica& replica, size_t& node_bytes, size_t max_node_bytes)
      : replica_(replica), node_bytes_(node_bytes), max_node_bytes_(max_node_bytes) {}
  ProposalQueue(const ProposalQueue&) = delete;
  ProposalQueue& operator=(const ProposalQueue&) = delete;
  ~ProposalQueue() { node_bytes_ -= queued_bytes_; }

  // Returns false, and drops `command`, if the queue is full.
  bool propose_command(std::string_view command);
  void propose_queued_commands();
  bool is_empty() const { return commands_.empty(); }
  // The number of propose_command() calls since the last call.
  size_t take_command_count() { return std::exchange(command_count_, 0); }

 private:
  bool pass_to_replica(std::string_view command);

  Replica& replica_;
  size_t& node_bytes_;
  const size_t max_node_bytes_;
  std::deque<std::string> commands_;
  size_t queued_bytes_ = 0;
  size_t command_count_ = 0;
};

}  // namespace subspace
