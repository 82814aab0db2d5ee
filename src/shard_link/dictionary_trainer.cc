#include "shard_link/dictionary_trainer.h"

#include "common/log.h"
#include "history/dictionary_training.h"
#include "shard/command.h"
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
      timer_(context.loop, [this] { attempt_training(); }),
      tasks_(context.loop) {
  const Duration phase = kSampleCheckInterval * shard.value / context.settings.shard_count();
  timer_.start(kSampleCheckInterval + phase);
}

void DictionaryTrainer::attempt_training() {
  // Nothing if there were no samples, and empty if the dictionary gains too little.
  using Result = StatusOr<std::optional<std::string>>;
  tasks_.run_in_background(
      BackgroundQueue::kMaintenance,
      [&store = context_.store, shard = shard_,
       has_object_store = context_.history.get_cold_tier().has_object_store()]() -> Result {
        SUBSPACE_ASSIGN_OR_RETURN(const auto samples,
                                  sample_definitions(store, shard, has_object_store));
        if (samples.empty()) return std::nullopt;
        SUBSPACE_ASSIGN_OR_RETURN(std::string dictionary, train_dictionary(samples));
        return std::optional(std::move(dictionary));
      },
      [this](const Result& result) {
        if (!result.ok()) {
          log_warning("shard {} cannot train a dictionary: {}", shard_, result.status().ToString());
        }
        const std::optional<std::string> dictionary = result.value_or(std::nullopt);
        // The jitter keeps the checks from always following a move to the object store.
        const Duration jitter(context_.loop.generate_random() % kSampleCheckInterval.count());
        timer_.start(dictionary ? kTrainingInterval : kSampleCheckInterval / 2 + jitter);
        if (!dictionary || dictionary->empty()) return;
        proposals_.propose_command(encode_command({}, DictionaryCommand{*dictionary}));
      });
}

}  // namespace subspace
