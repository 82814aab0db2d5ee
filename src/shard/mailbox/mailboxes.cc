#include "shard/mailbox/mailboxes.h"

#include "common/log.h"
#include "common/path_counter.h"

namespace subspace {
namespace {

// An outbox outlasts an upgrade, so each message starts with this bit and its own version. One of
// version 1 starts with its variant index instead.
constexpr uint8_t kVersionFlag = 0x80;

std::string encode_mailbox_message(const MailboxMessage& message, uint8_t version) {
  std::string encoded;
  if (version > 1) encoded.push_back(static_cast<char>(kVersionFlag | version));
  append_record(encoded, message, version);
  return encoded;
}

bool decode_mailbox_message(std::string_view encoded, MailboxMessage& message) {
  const auto first_byte = ByteReader(encoded).read_big_endian<uint8_t>();
  if (first_byte < kVersionFlag) return decode_versioned_record(encoded, 1, message);
  const uint8_t version = first_byte - kVersionFlag;
  return is_supported_shard_format(version) &&
         decode_versioned_record(encoded.substr(1), version, message);
}

}  // namespace

Mailboxes::Mailboxes(const ShardContext& context, RecordSet& records)
    : context_(context),
      positions_(records, RecordKind::kMailboxPosition),
      outbox_messages_(records, RecordKind::kOutboxMessage) {}

void Mailboxes::send(ShardId destination, MailboxMessage message) {
  if (destination == context_.shard) {
    received_messages_.push_back(std::move(message));
    return;
  }
  MailboxPosition& position = positions_.get_mutable(destination);
  std::string& encoded = outbox_messages_.get_mutable({destination, ++position.last_sent_sequence});
  encoded = encode_mailbox_message(message, context_.rules.version);
  position.outbox_bytes += encoded.size();
  active_destinations_.insert(destination);
}

void Mailboxes::send_answer(const ReplyAddress& address, std::optional<v1::Reply> reply) {
  send(context_.get_shard(get_slot(address.player)), Answer{address, std::move(reply)});
}

void Mailboxes::send_refund(const QuotaRefund& refund) {
  if (refund.launcher != PlayerId()) send(context_.get_shard(get_slot(refund.launcher)), refund);
}

Refusal Mailboxes::check_capacity(ShardId destination) const {
  const uint64_t outbox_bytes = get_position(destination).outbox_bytes;
  if (outbox_bytes < context_.settings.max_outbox_bytes()) return std::nullopt;
  SUBSPACE_COUNT_PATH("outbox_full");
  return make_error(v1::UNAVAILABLE, "shard {} has not confirmed {} bytes; max_outbox_bytes is {}",
                    destination, outbox_bytes, context_.settings.max_outbox_bytes());
}

void Mailboxes::accept_delivery(const DeliveryCommand& delivery) {
  // An effect must not precede its cause in log time. The sender will resend.
  if (delivery.send_time > context_.now) return;
  MailboxPosition& position = positions_.get_mutable(delivery.source);
  free_confirmed_messages(delivery.source, position, delivery.confirmed_sequence);
  uint64_t sequence = delivery.first_sequence;
  for (const std::string_view encoded : delivery.messages) {
    if (sequence++ != position.last_received_sequence + 1) {
      SUBSPACE_COUNT_PATH("mailbox_message_out_of_sequence");
      continue;
    }
    if (!decode_mailbox_message(encoded, received_messages_.emplace_back())) {
      // It is not skipped: it stays unconfirmed, and no later message passes it.
      log_error("shard {} cannot decode message {} of shard {}", context_.shard, sequence - 1,
                delivery.source);
      received_messages_.pop_back();
      return;
    }
    ++position.last_received_sequence;
  }
}

void Mailboxes::free_confirmed_messages(ShardId peer, MailboxPosition& position,
                                        uint64_t sequence) {
  while (position.confirmed_sequence < std::min(sequence, position.last_sent_sequence)) {
    const std::pair key(peer, ++position.confirmed_sequence);
    position.outbox_bytes -= outbox_messages_.get(key).size();
    outbox_messages_.erase(key);
  }
}

std::optional<MailboxMessage> Mailboxes::take_received_message() {
  if (received_messages_.empty()) return std::nullopt;
  std::optional<MailboxMessage> message = std::move(received_messages_.front());
  received_messages_.pop_front();
  return message;
}

MailboxPosition Mailboxes::get_position(ShardId peer) const {
  const MailboxPosition* position = positions_.find(peer);
  return position != nullptr ? *position : MailboxPosition();
}

DeliveryCommand Mailboxes::make_delivery(ShardId destination, uint64_t first_sequence,
                                         size_t max_bytes) const {
  const MailboxPosition position = get_position(destination);
  DeliveryCommand delivery{
      .source = context_.shard,
      .send_time = context_.now,
      .confirmed_sequence = position.last_received_sequence,
      .first_sequence = std::max(first_sequence, position.confirmed_sequence + 1)};
  size_t byte_count = 0;
  for (uint64_t sequence = delivery.first_sequence;
       sequence <= position.last_sent_sequence && byte_count < max_bytes; ++sequence) {
    byte_count +=
        delivery.messages.emplace_back(outbox_messages_.get({destination, sequence})).size();
  }
  return delivery;
}

uint64_t Mailboxes::count_unconfirmed_messages() const { return outbox_messages_.get_size(); }

}  // namespace subspace
