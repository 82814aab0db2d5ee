#pragma once

#include <string>
#include <vector>

#include "history/tubes/tube_journal.h"

namespace subspace {

// The durable copy of a shard's closed tubes, from which the orbit index is rebuilt.

void write_closed_tube(ArchiveContext& context, const IndexEntry& entry);
// Erases the tubes that end before the floor, as far as the cleanup budget allows.
Status erase_closed_tubes(ArchiveContext& context);

struct ClosedTubePage {
  std::vector<IndexEntry> entries;
  // The `start_key` of the next page; empty after the last.
  std::string next_key;
};

// An empty `start_key` selects the first page.
StatusOr<ClosedTubePage> read_closed_tubes(const KeyValueReader& store, ShardId shard,
                                           const std::string& start_key, size_t limit);

// What loading a shard reads of its closed tubes, however many there are.
struct LoadedClosedTubes {
  SourcePosition position;
  std::vector<TubeJournalRecord> journal;
  // It spares a new shard the background job.
  ClosedTubePage first_page;
};

}  // namespace subspace
