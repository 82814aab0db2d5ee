#pragma once

#include "shard/clocks/event.h"
#include "shard/records/record_map.h"
#include "shard/shard_context.h"

namespace subspace {

// The operator's events. Every shard holds all of them, so that it can limit warps by itself.
class EventTable {
 public:
  static constexpr size_t kMaxEventCount = 1000;

  EventTable(const ShardContext& context, RecordSet& records);

  const EventsByName& get_events() const { return events_.get(); }
  Refusal set_event(const v1::SetEvent& request, ClusterTime receive_time,
                    v1::OperatorResult& result);

 private:
  const ShardContext& context_;
  RecordValue<EventsByName> events_;
};

}  // namespace subspace
