#pragma once

#include "history/reads/range_collector.h"
#include "tiering/block_set.h"

namespace subspace {

// Passes a vessel's stored versions below `end_sequence` to a collector, with the keyframes of each
// stub that the query needs in its place. Blocks.
class ColdRunExpander {
 public:
  ColdRunExpander(const KeyValueReader& store, ShardId shard, BlockSet& blocks,
                  RangeCollector& collector, uint64_t end_sequence, bool may_end_early)
      : store_(store),
        shard_(shard),
        blocks_(blocks),
        collector_(collector),
        end_sequence_(end_sequence),
        may_end_early_(may_end_early) {}

  // Returns whether it needs the next version too.
  bool add_version(const VersionPtr& version);

  const Status& get_status() const { return status_; }
  // If so, the collector's result is not valid.
  bool lacks_block() const { return missing_block_count_ > 0; }

 private:
  Status expand_stub(const VersionPtr& stub, const Version& successor);

  const KeyValueReader& store_;
  const ShardId shard_;
  BlockSet& blocks_;
  RangeCollector& collector_;
  const uint64_t end_sequence_;
  // As in StoredRead.
  const bool may_end_early_;
  // Waits for its successor, which every stub has.
  VersionPtr stub_;
  size_t missing_block_count_ = 0;
  Status status_;
};

}  // namespace subspace
