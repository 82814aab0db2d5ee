#pragma once

#include <string>

#include "gateway/admission/account_budgets.h"

namespace subspace {

// One GetDefinition. It looks up the vessel at the player's time, reserves output for the
// definition that this version names, and takes that from the cache.
class DefinitionRead {
 public:
  // `on_reply` runs in a task of its own, in SchedulingClass::kRead, because sending a large
  // definition takes a millisecond or more. It must not destroy this object.
  DefinitionRead(GatewayContext& context, AccountBudgets& budgets, VesselId vessel,
                 UniverseTime time, ReplyCallback on_reply);

 private:
  void look_up_vessel();
  void accept_vessel(v1::Reply reply);
  void read_content();
  void schedule_reply(DefinitionCache::ReplyPtr reply);

  GatewayContext& context_;
  AccountBudgets& budgets_;
  const VesselId vessel_;
  const UniverseTime time_;
  std::string hash_;
  ReadReservation reservation_;
  DefinitionCache::ReplyPtr reply_;
  Timer reply_timer_;
  TaskScope tasks_;
};

}  // namespace subspace
