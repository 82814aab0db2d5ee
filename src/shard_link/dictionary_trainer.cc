#include "shard_link/dictionary_trainer.h"

#include "common/log.h"
#include "history/definitions/dictionary_training.h"
#include "shard/records/command.h"
#include "tiering/cold_tier.h"

namespace subspace {
namespace {

constexpr Duration kSampleCheckInterval = 10min;
// Training takes a few tenths of a second, which definitions with nothing in common never repay.
constexpr Duration kTrainingInterval = 24h;

}  // namespace

DictionaryTrainer::DictionaryTrainer(const ShardServerContext& context, ShardId shard,
                                     ProposalQueue& proposals)
    : context_(context),
      shard_(shard),
      proposals_(proposals),
      timer_(context.loop,
             [this] { attempt_training(context_.history.get_cold_tier().create_block_set()); }),
      tasks_(context.loop) {
  const Duration phase = kSampleCheckInterval * shard.value / context.settings.shard_count();
  timer_.start(kSampleCheckInterval + phase);
}

void DictionaryTrainer::attempt_training(const std::shared_ptr<BlockSet>& blocks) {
  tasks_.run_in_background(
      BackgroundQueue::kMaintenance,
      [&store = context_.store, shard = shard_, blocks]() -> TrainingResult {
        SUBSPACE_ASSIGN_OR_RETURN(const auto samples, sample_definitions(store, *blocks, shard));
        if (samples.empty()) return std::nullopt;
        SUBSPACE_ASSIGN_OR_RETURN(std::string dictionary, train_dictionary(samples));
        return std::optional(std::move(dictionary));
      },
      [this, blocks](const TrainingResult& result) {
        if (!blocks->has_missing_blocks()) return finish_training(result);
        const auto on_fetched = [this, blocks](const Status& status) {
          if (!status.ok()) return finish_training(status);
          attempt_training(blocks);
        };
        context_.history.get_cold_tier().fetch_missing_blocks(blocks, tasks_.guard(on_fetched));
      });
}

void DictionaryTrainer::finish_training(const TrainingResult& result) {
  if (!result.ok()) {
    log_warning("shard {} cannot train a dictionary: {}", shard_, result.status().ToString());
  }
  const std::optional<std::string> dictionary = result.value_or(std::nullopt);
  timer_.start(dictionary ? kTrainingInterval : kSampleCheckInterval);
  if (!dictionary || dictionary->empty()) return;
  proposals_.propose_command(encode_command({}, DictionaryCommand{*dictionary}));
}

}  // namespace subspace
