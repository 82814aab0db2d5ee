#include "shard_link/proposal_queue.h"

#include "common/path_counter.h"

namespace subspace {

bool ProposalQueue::propose_command(std::string_view command) {
  ++command_count_;
  if (commands_.empty() && replica_.propose(command)) return true;
  if (queued_bytes_ >= max_queued_bytes_) return false;
  SUBSPACE_COUNT_PATH("proposal_queued");
  queued_bytes_ += commands_.emplace_back(command).size();
  return true;
}

void ProposalQueue::propose_queued_commands() {
  while (!commands_.empty() && replica_.propose(commands_.front())) {
    queued_bytes_ -= commands_.front().size();
    commands_.pop_front();
  }
}

}  // namespace subspace
