#pragma once

#include "shard/vessels/pair_writes.h"

namespace subspace {

// Serves the requests to the vessels of one shard, whichever shard their actors are on: it reads
// the vessel, calls the rules, and applies their decision.
class VesselService {
 public:
  VesselService(const ShardContext& context, VesselTable& vessels, Controls& controls,
                LockTable& locks, PairWrites& pair_writes, Mailboxes& mailboxes)
      : context_(context),
        vessels_(vessels),
        controls_(controls),
        locks_(locks),
        pair_writes_(pair_writes),
        mailboxes_(mailboxes) {}

  // True if `vessel` belongs to this shard and is not locked.
  bool can_write_now(VesselId vessel) const;
  PlayerId find_pilot(VesselId vessel) const { return controls_.find_pilot(vessel); }
  // Applies the patch of `update` to the payload of the head. Returns false if it does not fit.
  bool restore_payload(const VesselUpdate& update, std::string& payload) const;
  // Requires can_write_now(). `plan` is null unless it has legs. Sets `sequence` to that of the new
  // version.
  Refusal apply_update(const Actor& actor, const VesselUpdate& update, const v1::FlightPlan* plan,
                       uint64_t& sequence);
  // As find_unread_owner(), for the refusal of a write to one vessel.
  std::optional<PlayerId> find_owner_to_read(const Actor& actor, const v1::Error& refusal) const;

  void accept_request(VesselRequest message);
  void accept_decision(Decision decision);
  void accept_owner_clock(OwnerClockAnswer answer);
  void accept_detach_notice(DetachNotice notice);
  void accept_clock_change(const PilotClockChange& message);
  void accept_groups_change(const PilotGroupsChange& message);
  void accept_logout(const PilotLogout& message);

 private:
  Refusal apply_request(const VesselRequest& message, v1::Reply& reply);
  void apply_detach(const VesselRequest& message);
  v1::Reply apply_launch(const Actor& actor, const v1::Launch& launch);
  Refusal apply_event(const WriteContext& write, const VesselSnapshot& vessel,
                      const VesselRequest& message, v1::Reply& reply);
  void send_confirmation(const ReplyAddress& address);

  const ShardContext& context_;
  VesselTable& vessels_;
  Controls& controls_;
  LockTable& locks_;
  PairWrites& pair_writes_;
  Mailboxes& mailboxes_;
};

}  // namespace subspace
