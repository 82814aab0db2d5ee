#include "shard_link/mailbox_transport.h"

#include "common/path_counter.h"

namespace subspace {
namespace {

// Several times the delay of a confirmation, which is up to one tick and two commits.
constexpr Duration kResendTimeout = 400ms;
constexpr size_t kMaxDeliveryBytes = size_t{256} << 10;

}  // namespace

MailboxTransport::MailboxTransport(const ShardServerContext& context, Mailboxes& mailboxes,
                                   ProposalQueue& proposals)
    : context_(context),
      mailboxes_(mailboxes),
      proposals_(proposals),
      peers_(context.settings.shard_count(), {.progress_time = context.loop.get_time()}) {}

void MailboxTransport::send_new_messages() {
  for (const ShardId destination : mailboxes_.take_active_destinations()) {
    send_deliveries(destination);
  }
}

void MailboxTransport::tick() {
  const MonotonicTime now = context_.loop.get_time();
  for (size_t index = 0; index < peers_.size(); ++index) {
    PeerShard& peer = peers_[index];
    const uint64_t confirmed = mailboxes_.get_position(ShardId(index)).confirmed_sequence;
    if (std::exchange(peer.confirmed_sequence, confirmed) != confirmed ||
        peer.sent_sequence <= confirmed) {
      peer.progress_time = now;
    } else if (now - peer.progress_time >= kResendTimeout) {
      SUBSPACE_COUNT_PATH("mailbox_resent");
      peer.sent_sequence = confirmed;
      peer.progress_time = now;
    }
    send_deliveries(ShardId(index));
  }
}

void MailboxTransport::send_deliveries(ShardId destination) {
  PeerShard& peer = peers_[destination.value];
  const MailboxPosition position = mailboxes_.get_position(destination);
  const auto owes_confirmation = [&] {
    return peer.reported_sequence < position.last_received_sequence;
  };
  if (position.outbox_bytes == 0 && !owes_confirmation()) return;
  const std::optional<NodeId> leader = context_.router.find_leader(destination);
  if (!leader || !context_.network.is_link_up(*leader)) return;
  if (std::exchange(peer.leader, *leader) != *leader) peer.sent_sequence = 0;

  while ((peer.sent_sequence < position.last_sent_sequence || owes_confirmation()) &&
         !context_.network.is_congested(*leader)) {
    DeliveryCommand delivery =
        mailboxes_.make_delivery(destination, peer.sent_sequence + 1, kMaxDeliveryBytes);
    peer.sent_sequence = delivery.first_sequence + delivery.messages.size() - 1;
    peer.reported_sequence = delivery.confirmed_sequence;
    context_.network.send_bytes(
        *leader, Service::kMailbox,
        encode_record(destination, encode_command({}, std::move(delivery))));
  }
}

bool MailboxTransport::receive_delivery(std::string_view encoded_command) {
  Origin origin;
  Command command;
  if (!decode_command(encoded_command, origin, command)) return false;
  const auto* delivery = std::get_if<DeliveryCommand>(&command);
  if (delivery == nullptr || delivery->source.value >= peers_.size()) return false;
  // A repeated message shows that a confirmation was lost.
  uint64_t& reported_sequence = peers_[delivery->source.value].reported_sequence;
  if (!delivery->messages.empty() && delivery->first_sequence <= reported_sequence) {
    reported_sequence = 0;
  }
  proposals_.propose_command(encoded_command);
  return true;
}

}  // namespace subspace
