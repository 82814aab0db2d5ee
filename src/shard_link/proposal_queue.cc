#include "shard_link/proposal_queue.h"

#include "common/path_counter.h"
#include "shard/records/update_codec.h"

namespace subspace {
namespace {

// Each queue may hold this fraction of the bound even when other shards have used it up.
constexpr size_t kReserveDivisor = 256;

}  // namespace

bool ProposalQueue::propose_command(std::string_view command) {
  ++command_count_;
  if (commands_.empty() && pass_to_replica(command)) return true;
  if (node_bytes_ >= max_node_bytes_ &&
      queued_bytes_ + command.size() > max_node_bytes_ / kReserveDivisor) {
    return false;
  }
  SUBSPACE_COUNT_PATH("proposal_queued");
  queued_bytes_ += commands_.emplace_back(command).size();
  node_bytes_ += command.size();
  return true;
}

void ProposalQueue::propose_queued_commands() {
  while (!commands_.empty() && pass_to_replica(commands_.front())) {
    queued_bytes_ -= commands_.front().size();
    node_bytes_ -= commands_.front().size();
    commands_.pop_front();
  }
}

bool ProposalQueue::pass_to_replica(std::string_view command) {
  return is_update_command(command) ? replica_.propose_update(command) : replica_.propose(command);
}

}  // namespace subspace
