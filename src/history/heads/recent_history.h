#pragma once

#include <memory>
#include <string_view>

#include "common/event_loop.h"
#include "history/archive/record_cache.h"
#include "history/definitions/definitions.h"
#include "history/heads/head_table.h"
#include "history/reads/scanned_memberships.h"

namespace subspace {

// What a read of one shard needs beside the store. The shard's writer and its reader each have a
// copy, and make the same changes in the same order. Copies share only immutable data.
struct RecentHistory {
  explicit RecentHistory(const SolarSystem& system) : heads(system) {}

  // Null unless the definition is still on its way to the store.
  std::shared_ptr<const std::string> find_definition(std::string_view hash) const;

  // As HeadTable::begin_checkpoint().
  CapturedVessels begin_checkpoint(std::shared_ptr<UpdateLog> next_log);
  // Frees what the store now holds, in the background of `loop`.
  void finish_checkpoint(EventLoop& loop, std::shared_ptr<const RecordCache> new_record_cache);

  HeadTable heads;
  // Since the last begin_checkpoint(), and those of the checkpoint in flight.
  DefinitionMap new_definitions;
  DefinitionMap captured_definitions;
  std::shared_ptr<const RecordCache> record_cache;
  // The reader's only. They lack no membership but those that `heads` lists as recent, until the
  // next finish_checkpoint().
  ScannedRuns scanned_runs;
  uint64_t finished_checkpoint_count = 0;
};

}  // namespace subspace
