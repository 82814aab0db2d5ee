#pragma once

#include <optional>

#include "shard/clocks/event.h"
#include "shard/records/record_map.h"
#include "shard/shard_context.h"

namespace subspace {

class ShardHistory;

// This shard's copy of the reference time, which the ReferenceCoordinator keeps up to date.
class ReferenceTime {
 public:
  ReferenceTime(const ShardContext& context, RecordSet& records, const EventsByName& events,
                const ShardHistory& history)
      : context_(context),
        events_(events),
        history_(history),
        median_(records, RecordKind::kMedianSubspace) {}

  void set_median(const SetMedianCommand& command);
  std::optional<SubspaceId> find_median() const { return median_.get().subspace; }

  // The pinned subspace, or else the median, or else subspace 0; but not before the cleanup floor.
  SubspaceId get_subspace() const;
  // The latest subspace for a new account: the reference subspace, or any ceiling before it.
  SubspaceId get_latest_start() const;

 private:
  SubspaceId get_nominal_subspace() const;

  const ShardContext& context_;
  const EventsByName& events_;
  const ShardHistory& history_;
  RecordValue<SetMedianCommand> median_;
};

}  // namespace subspace
