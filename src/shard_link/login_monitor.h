#pragma once

#include "shard_link/attachment_set.h"
#include "shard_link/proposal_queue.h"

namespace subspace {

// The leader's periodic pass over its online players. It publishes their subspaces, and ends logins
// that no gateway has claimed for login_timeout_ms. A new leader starts each timeout afresh.
class LoginMonitor {
 public:
  LoginMonitor(const Shard& shard, AttachmentSet& attachments, ProposalQueue& proposals)
      : shard_(shard), attachments_(attachments), proposals_(proposals) {}

  // Returns the number of online players.
  size_t scan_logins();

 private:
  const Shard& shard_;
  AttachmentSet& attachments_;
  ProposalQueue& proposals_;
  // By login_id, for unclaimed logins.
  HashMap<uint64_t, ClusterTime> deadlines_;
};

}  // namespace subspace
