#include "history/heads/recent_history.h"

namespace subspace {

std::shared_ptr<const std::string> RecentHistory::find_definition(std::string_view hash) const {
  for (const DefinitionMap* definitions : {&new_definitions, &captured_definitions}) {
    const auto entry = definitions->find(hash);
    if (entry != definitions->end()) return entry->second.content;
  }
  return nullptr;
}

CapturedVessels RecentHistory::begin_checkpoint(std::shared_ptr<UpdateLog> next_log) {
  captured_definitions = std::exchange(new_definitions, {});
  return heads.begin_checkpoint(std::move(next_log));
}

void RecentHistory::finish_checkpoint(EventLoop& loop,
                                      std::shared_ptr<const RecordCache> new_record_cache) {
  captured_definitions.clear();
  scanned_runs.clear();
  ++finished_checkpoint_count;
  record_cache.swap(new_record_cache);
  loop.run_in_background(
      BackgroundQueue::kStore,
      [garbage = std::pair(heads.finish_checkpoint(), std::move(new_record_cache))]() mutable {
        garbage = {};
      },
      nullptr);
}

}  // namespace subspace
