#pragma once

#include <span>
#include <string>

#include "common/callback.h"
#include "storage/key_value_store.h"
#include "subspace/v1/operator.pb.h"

namespace subspace {

// One shard's records in Table::kEventStream. Each is a block of events with consecutive serials,
// keyed by the last one. Calls block.
class EventStreamStore {
 public:
  // Where the previous expiry stopped, so that the next need not seek across its tombstones.
  struct ExpiryPosition {
    uint64_t serial = 0;
    // Of the oldest retained block.
    ClusterTime time;
  };

  EventStreamStore(ShardId shard, const KeyValueReader& store)
      : shard_prefix_(make_shard_prefix(shard)), store_(store) {}

  // `time` is a log time at which all of `events` had been applied.
  void write_events(uint64_t first_serial, std::span<const std::string> events, ClusterTime time,
                    WriteBatch& batch) const;
  Status erase_blocks_before(ClusterTime time, ExpiryPosition& position, WriteBatch& batch) const;
  // Passes each retained event after `after_serial` to `visit`, until that returns false.
  Status scan_events(uint64_t after_serial,
                     Callback<bool(uint64_t serial, v1::VesselEvent& event)> visit) const;

 private:
  struct Block;

  std::string make_key(uint64_t serial) const;
  Status scan_blocks(uint64_t after_serial,
                     Callback<StatusOr<bool>(uint64_t last_serial, const Block&)> visit) const;

  std::string shard_prefix_;
  const KeyValueReader& store_;
};

}  // namespace subspace
