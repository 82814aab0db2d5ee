#pragma once

#include <span>
#include <vector>

#include "history/archive/archive_context.h"
#include "index/saved_index.h"

namespace subspace {

// The journal of a shard repeats the tubes that each recent checkpoint has closed. A restart thus
// finds those that the saved orbit index lacks, without reading the others.

struct TubeJournalRecord {
  // Of the shard before these tubes.
  SourcePosition position;
  std::vector<IndexEntry> entries;
};

// What one checkpoint does to the journal.
struct TubeJournalChange {
  SourcePosition old_position;
  SourcePosition new_position;
  // The records from the first sequence up to the second are erased.
  uint64_t old_first_sequence = 0;
  uint64_t new_first_sequence = 0;
};

void write_tube_journal(ArchiveContext& context, const TubeJournalChange& change,
                        std::span<const IndexEntry> entries);
// Oldest first. Blocks.
StatusOr<std::vector<TubeJournalRecord>> read_tube_journal(const KeyValueReader& store,
                                                           ShardId shard);

}  // namespace subspace
