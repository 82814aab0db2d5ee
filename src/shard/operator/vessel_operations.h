#pragma once

#include "shard/mailbox/mailboxes.h"
#include "shard/vessels/controls.h"
#include "shard/vessels/vessel_table.h"

namespace subspace {

v1::Error make_missing_vessel_error(VesselId vessel);

// The operator's writes to vessels. They require LockTable::admits_operator_write().
class VesselOperations {
 public:
  VesselOperations(const ShardContext& context, VesselTable& vessels, Controls& controls,
                   Mailboxes& mailboxes)
      : context_(context), vessels_(vessels), controls_(controls), mailboxes_(mailboxes) {}

  void create_vessels(const v1::CreateVessels& request, v1::OperatorResult& result);
  VesselId relaunch_vessel(const v1::VesselVersion& retained, const std::string& definition);
  // `request` is one for which get_changed_vessel() is not zero.
  Refusal change_vessel(const v1::OperatorRequest& request, v1::OperatorResult& result);

 private:
  // The operator, acting in the subspace whose time is `stamp`.
  Actor make_actor(UniverseTime stamp) const;
  EventDraft begin_event(const VesselSnapshot& vessel, v1::WriteKind kind) const;
  Refusal decide_change(const v1::OperatorRequest& request, const VesselSnapshot& vessel,
                        EventDraft& draft) const;
  VesselId append_new_vessel(EventDraft draft);

  const ShardContext& context_;
  VesselTable& vessels_;
  Controls& controls_;
  Mailboxes& mailboxes_;
};

}  // namespace subspace
