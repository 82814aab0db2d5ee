#pragma once

#include <deque>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "shard/mailbox/mailbox_message.h"
#include "shard/records/record_map.h"
#include "shard/shard_context.h"

namespace subspace {

// How far the exchange with one other shard has come.
struct MailboxPosition {
  // The outbox holds the messages after `confirmed_sequence`, up to `last_sent_sequence`.
  uint64_t confirmed_sequence = 0;
  uint64_t last_sent_sequence = 0;
  uint64_t outbox_bytes = 0;
  uint64_t last_received_sequence = 0;
};

// The replicated half of exactly-once, ordered messaging between shards; MailboxTransport moves the
// bytes. A message to the local shard is received within the same command and is never encoded.
class Mailboxes {
 public:
  Mailboxes(const ShardContext& context, RecordSet& records);

  void send(ShardId destination, MailboxMessage message);
  void send_answer(const ReplyAddress& address, std::optional<v1::Reply> reply);
  // Does nothing without a launcher.
  void send_refund(const QuotaRefund& refund);

  // Refuses new work for a full outbox. Messages that continue admitted work are always sent; the
  // limit on each player's pending requests bounds them.
  Refusal check_capacity(ShardId destination) const;

  // Frees what `delivery` confirms, and receives those of its messages that are next in sequence.
  void accept_delivery(const DeliveryCommand& delivery);
  // The caller takes all received messages before the next command.
  std::optional<MailboxMessage> take_received_message();
  bool has_received_message() const { return !received_messages_.empty(); }

  MailboxPosition get_position(ShardId peer) const;
  // The unconfirmed messages from `first_sequence` on, until `max_bytes` is reached. The result is
  // valid until the next command.
  DeliveryCommand make_delivery(ShardId destination, uint64_t first_sequence,
                                size_t max_bytes) const;
  uint64_t count_unconfirmed_messages() const;
  // The shards whose outbox has grown since the previous call.
  std::set<ShardId> take_active_destinations() { return std::exchange(active_destinations_, {}); }

 private:
  void free_confirmed_messages(ShardId peer, MailboxPosition& position, uint64_t sequence);

  const ShardContext& context_;
  RecordMap<ShardId, MailboxPosition> positions_;
  RecordMap<std::pair<ShardId, uint64_t>, std::string> outbox_messages_;
  std::deque<MailboxMessage> received_messages_;
  std::set<ShardId> active_destinations_;
};

}  // namespace subspace
