#pragma once

#include <vector>

#include "shard/vessels/lock_table.h"
#include "shard/vessels/vessel_table.h"

namespace subspace {

// The three steps of a two-vessel write, as docs/architecture.md describes them. The steps are the
// same when both vessels are on one shard; they then run within one command.
class PairWrites {
 public:
  PairWrites(const ShardContext& context, VesselTable& vessels, Controls& controls,
             LockTable& locks, Mailboxes& mailboxes)
      : context_(context),
        vessels_(vessels),
        controls_(controls),
        locks_(locks),
        mailboxes_(mailboxes) {}

  // The visitor is not locked.
  void prepare_write(VesselRequest message);
  void decide_write(const DecisionRequest& message);
  void read_carrier(CarrierQuery query);
  // Returns the requests that the lock had queued, in order of arrival.
  std::vector<VesselRequest> resolve_write(Decision decision);

 private:
  // Returns false if `decision` is final.
  bool query_owner_clock(const DecisionRequest& message, const VesselSnapshot& host,
                         const Decision& decision);
  Decision make_decision(const DecisionRequest& message, const VesselSnapshot& host,
                         bool lacks_carrier);

  const ShardContext& context_;
  VesselTable& vessels_;
  Controls& controls_;
  LockTable& locks_;
  Mailboxes& mailboxes_;
};

}  // namespace subspace
