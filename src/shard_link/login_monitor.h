#pragma once

#include <map>

#include "shard_link/attachment_set.h"
#include "shard_link/proposal_queue.h"

namespace subspace {

// Ends the logins that no gateway has claimed for login_timeout_ms. A new leader starts each
// timeout afresh.
class LoginMonitor {
 public:
  LoginMonitor(const Shard& shard, AttachmentSet& attachments, ProposalQueue& proposals)
      : shard_(shard), attachments_(attachments), proposals_(proposals) {}

  // Call it periodically.
  void end_unclaimed_logins();

 private:
  struct UnclaimedLogin {
    PlayerId player;
    ClusterTime deadline;
  };

  const Shard& shard_;
  AttachmentSet& attachments_;
  ProposalQueue& proposals_;
  // By login_id.
  std::map<uint64_t, UnclaimedLogin> unclaimed_logins_;
};

}  // namespace subspace
