#pragma once

#include <vector>

#include "shard/mailbox/mailboxes.h"
#include "shard_link/proposal_queue.h"
#include "shard_link/shard_server_context.h"

namespace subspace {

// Carries a leader's outboxes to the leaders of other shards, go-back-N. A peer message is the
// destination's ShardId and an encoded DeliveryCommand. Any of them may be lost or repeated.
class MailboxTransport {
 public:
  MailboxTransport(const ShardServerContext& context, Mailboxes& mailboxes,
                   ProposalQueue& proposals);

  // Sends what has been added to the outboxes.
  void send_new_messages();
  // Resends what is overdue, and sends the confirmations that no message has carried.
  void tick();
  // Returns false if `encoded_command` is malformed.
  bool receive_delivery(std::string_view encoded_command);

 private:
  struct PeerShard {
    NodeId leader;
    uint64_t sent_sequence = 0;
    // The highest sequence of the peer's messages that this leader has confirmed.
    uint64_t reported_sequence = 0;
    // The peer's confirmation, and when it last moved or covered everything sent.
    uint64_t confirmed_sequence = 0;
    MonotonicTime progress_time;
  };

  void send_deliveries(ShardId destination);

  const ShardServerContext& context_;
  Mailboxes& mailboxes_;
  ProposalQueue& proposals_;
  std::vector<PeerShard> peers_;
};

}  // namespace subspace
