#pragma once

#include <memory>
#include <optional>
#include <string>

#include "common/task_scope.h"
#include "common/timer.h"
#include "shard_link/proposal_queue.h"
#include "shard_link/shard_server_context.h"

namespace subspace {

class BlockSet;

// Proposes a compression dictionary once the leader's shard has enough definitions to train one.
class DictionaryTrainer {
 public:
  DictionaryTrainer(const ShardServerContext& context, ShardId shard, ProposalQueue& proposals);

 private:
  // Nothing if there were no samples, and empty if the dictionary gains too little.
  using TrainingResult = StatusOr<std::optional<std::string>>;

  // Repeats until `blocks` has the samples that are in the object store.
  void attempt_training(const std::shared_ptr<BlockSet>& blocks);
  void finish_training(const TrainingResult& result);

  const ShardServerContext& context_;
  const ShardId shard_;
  ProposalQueue& proposals_;
  Timer timer_;
  TaskScope tasks_;
};

}  // namespace subspace
