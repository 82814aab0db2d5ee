#pragma once

#include "common/task_scope.h"
#include "common/timer.h"
#include "shard_link/proposal_queue.h"
#include "shard_link/shard_server_context.h"

namespace subspace {

// Proposes a compression dictionary once the leader's shard has enough definitions to train one.
class DictionaryTrainer {
 public:
  DictionaryTrainer(const ShardServerContext& context, ShardId shard, ProposalQueue& proposals);

 private:
  void attempt_training();

  const ShardServerContext& context_;
  const ShardId shard_;
  ProposalQueue& proposals_;
  Timer timer_;
  TaskScope tasks_;
};

}  // namespace subspace
