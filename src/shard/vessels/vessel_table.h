#pragma once

#include "history/shard_history.h"
#include "shard/event_stream/event_stream.h"
#include "shard/shard_context.h"
#include "shard/vessels/controls.h"
#include "shard/vessels/event_draft.h"

namespace subspace {

// Reads and writes the vessels of one shard. Every version is appended here.
class VesselTable {
 public:
  VesselTable(const ShardContext& context, RecordSet& records, ShardHistory& history,
              const Controls& controls, const ReferenceTime& reference, EventStream& event_stream);

  // The stamp is the actor's time unless `client_stamp` is given.
  WriteContext begin_write(const Actor& actor,
                           std::optional<UniverseTime> client_stamp = std::nullopt) const;
  VesselSnapshot read_vessel(VesselId vessel, PlayerId actor) const {
    return read_vessel(vessel, actor, history_.find_head(vessel));
  }
  VesselSnapshot read_vessel(VesselId vessel, PlayerId actor, VersionPtr head) const;
  VersionPtr borrow_head(VesselId vessel) const { return history_.borrow_head(vessel); }
  // Covers what an update of `vessel` accesses.
  void prefetch_vessel(VesselId vessel, PrefetchStage stage) const;

  // The serial follows log time, so an id does not tell a player in the past how many vessels have
  // been launched in their future.
  VesselId allocate_vessel_id(Slot slot);

  // Does nothing unless `vessel` is a vessel of `owner` on this shard.
  void record_owner_clock(VesselId vessel, PlayerId owner, const Clock& clock,
                          ClusterTime read_time);
  // A stamp from which on the owner of the head has owned `vessel`. Empty if they have since they
  // launched it, or if older rules made them its owner and nobody else has written to it since.
  std::optional<UniverseTime> find_ownership_stamp(VesselId vessel) const;
  void record_detached_visitor(VesselId host, const DetachedVisitor& visitor);

  void append_version(const VersionPtr& version);
  VersionPtr append_draft(EventDraft draft);
  void append_update(const WriteContext& write, const VesselSnapshot& vessel,
                     const VesselUpdate& update, const v1::FlightPlan* plan);

 private:
  // Of a vessel's current owner.
  struct OwnerTimes {
    std::optional<UniverseTime> ownership_stamp;
    UniverseTime observed_time;
  };

  void update_owner_times(const Version& event);
  // Call before `actor` writes after `head`, which may be null.
  void record_missing_ownership_stamp(const Version* head, PlayerId actor);
  void erase_freed_visitors(const Version& event);

  const ShardContext& context_;
  ShardHistory& history_;
  const Controls& controls_;
  const ReferenceTime& reference_;
  EventStream& event_stream_;
  RecordMap<Slot, uint64_t> last_serials_;
  // VesselSnapshot::owner_update_subspace.
  RecordMap<VesselId, SubspaceId> owner_subspaces_;
  RecordMap<VesselId, OwnerTimes> owner_times_;
  // By host.
  RecordMap<VesselId, std::vector<DetachedVisitor>> detached_visitors_;
};

}  // namespace subspace
