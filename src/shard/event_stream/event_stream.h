#pragma once

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "model/version.h"
#include "shard/clocks/real_time_map.h"
#include "shard/event_stream/event_stream_store.h"
#include "shard/records/record_map.h"
#include "shard/shard_context.h"
#include "storage/checkpoint.h"

namespace subspace {

// An event that the store may not hold yet. It shares its data with the vessel's history, which
// keeps that until the same checkpoint, and is encoded off the event loop.
struct UnstoredEvent {
  // A v1::VesselEvent.
  std::string encode_message() const;

  VersionPtr version;
  // Null for a vessel's first version.
  AttributesPtr previous_attributes;
  int64_t real_time_ms = 0;
};

// Prepared on the event loop, and finished on any thread.
struct EventStreamRead {
  // Sets `events` and `expired_count`, which together cover consecutive serials.
  StatusOr<v1::EventPage> finish_read(const EventStreamStore& store) const;

  uint64_t after_serial = 0;
  size_t limit = 0;
  uint64_t last_stored_serial = 0;
  // They follow both serials above.
  std::vector<UnstoredEvent> unstored_events;
};

// A copy of every event of one shard's vessels, which history cleanup does not affect. The serials
// 1, 2, 3, ... follow the log, and so are the same on all replicas.
class EventStream {
 public:
  EventStream(const ShardContext& context, RecordSet& records, RealTimeMap& real_times);

  // `previous` is the version that `event` follows, or null.
  void append_event(const VersionPtr& event, const Version* previous);

  uint64_t get_newest_serial() const { return newest_serial_.get(); }
  EventStreamRead prepare_read(uint64_t after_serial, size_t limit) const;
  Checkpoint begin_checkpoint();

 private:
  uint64_t get_last_stored_serial() const { return get_newest_serial() - unstored_events_.size(); }

  const ShardContext& context_;
  RealTimeMap& real_times_;
  RecordValue<uint64_t> newest_serial_;
  std::deque<UnstoredEvent> unstored_events_;
  // Only checkpoints use it, one at a time.
  std::shared_ptr<EventStreamStore::ExpiryPosition> expiry_position_;
};

}  // namespace subspace
