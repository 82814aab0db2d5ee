#include "replication/snapshot_sender.h"

#include "common/log.h"
#include "common/path_counter.h"
#include "replication/replica_group.h"
#include "subspace/internal/replication.pb.h"

namespace subspace {
namespace {

// A block never splits a record, and some records have no bound below kMaxPeerMessageBytes.
constexpr size_t kMaxChunkBytes = kMaxPeerMessageBytes / 2;

}  // namespace

SnapshotSender::Transfer::Transfer(SnapshotSender& sender, ShardId shard_id, NodeId recipient)
    : shard(shard_id),
      peer(recipient),
      id(sender.host_.loop.generate_random()),
      rate_timer(sender.host_.loop, [this, &sender] { sender.read_chunk(*this); }),
      scope(sender.host_.loop) {}

void SnapshotSender::send_snapshot(ShardId shard, NodeId peer, Task on_finished) {
  if (!is_sending(shard, peer)) transfers_.emplace_back(*this, shard, peer);
  const auto transfer = std::ranges::find_if(transfers_, [&](const Transfer& candidate) {
    return candidate.shard == shard && candidate.peer == peer;
  });
  if (on_finished) transfer->on_finished = std::move(on_finished);
}

bool SnapshotSender::is_sending(ShardId shard, NodeId peer) const {
  return std::ranges::any_of(transfers_, [&](const Transfer& transfer) {
    return transfer.shard == shard && transfer.peer == peer;
  });
}

bool SnapshotSender::is_waiting(ShardId shard, NodeId peer) const {
  return std::ranges::any_of(transfers_, [&](const Transfer& transfer) {
    return transfer.shard == shard && transfer.peer == peer &&
           (!transfer.reader || transfer.is_refused);
  });
}

void SnapshotSender::on_response(NodeId peer, const internal::SnapshotMessage& message) {
  const auto transfer = std::ranges::find(transfers_, message.transfer_id(), &Transfer::id);
  if (transfer == transfers_.end() || transfer->peer != peer || !transfer->is_awaiting_response)
    return;
  set_deadline(*transfer, host_.options.snapshot_timeout);
  transfer->is_delivered = message.has_keep_alive() && transfer->is_last_chunk;
  if (message.has_keep_alive()) return;

  transfer->is_awaiting_response = false;
  if (message.has_refusal() || message.acknowledgement().sequence() != transfer->sequence) {
    SUBSPACE_COUNT_PATH("snapshot_refused");
    transfer->is_refused = true;
    set_deadline(*transfer, host_.options.heartbeat_interval);
  } else if (transfer->is_last_chunk) {
    ++host_.counters.snapshots_sent;
    set_deadline(*transfer, host_.options.tick_interval);
  } else {
    ++transfer->sequence;
    transfer->rate_timer.start(
        std::max(next_chunk_time_ - host_.loop.get_time(), Duration::zero()));
  }
}

void SnapshotSender::on_link_down(NodeId peer) {
  for (Transfer& transfer : transfers_) {
    if (transfer.peer == peer) transfer.is_link_lost = true;
  }
}

void SnapshotSender::on_tick() {
  size_t active_count = 0;
  for (auto transfer = transfers_.begin(); transfer != transfers_.end();) {
    ReplicaGroup* group = host_.find_group(transfer->shard);
    const bool is_link_up = host_.network.is_link_up(transfer->peer);
    // The recipient would refuse a new transfer, which ends the retention of its later entries.
    // Unless it has restarted or finished, it sends keep-alives on the new link.
    if (transfer->is_delivered && is_link_up && std::exchange(transfer->is_link_lost, false))
      set_deadline(*transfer, host_.options.link_failover_time);
    const bool is_interrupted = !transfer->is_delivered && (transfer->is_link_lost || !is_link_up);
    if (host_.tick_count > transfer->deadline_tick || is_interrupted || !group) {
      if (group && transfer->is_refused) group->remove_snapshot_recipient(transfer->peer);
      if (transfer->on_finished) transfer->on_finished();
      transfer = transfers_.erase(transfer);
      continue;
    }
    if (++active_count <= host_.options.max_outgoing_snapshots && !transfer->reader) {
      transfer->reader = std::make_shared<SnapshotReader>(host_.store, transfer->shard);
      read_chunk(*transfer);
    }
    ++transfer;
  }
}

void SnapshotSender::read_chunk(Transfer& transfer) {
  if (!transfer.unsent_bytes.empty())
    return send_chunk(transfer, std::exchange(transfer.unsent_bytes, {}));
  transfer.scope.run_in_background(
      BackgroundQueue::kMaintenance,
      [reader = transfer.reader, max_bytes = host_.options.snapshot_chunk_bytes] {
        return reader->read_block(max_bytes);
      },
      [this, &transfer](StatusOr<std::string> block) { send_chunk(transfer, std::move(block)); });
}

void SnapshotSender::send_chunk(Transfer& transfer, StatusOr<std::string> block) {
  ReplicaGroup* group = host_.find_group(transfer.shard);
  if (!group) return;
  internal::SnapshotMessage message;
  message.set_shard(transfer.shard.value);
  message.set_transfer_id(transfer.id);
  if (!block.ok()) {
    log_warning("shard {}: cannot read a snapshot for node {}: {}", transfer.shard, transfer.peer,
                block.status().ToString());
    if (absl::IsDataLoss(block.status())) group->mark_damaged(block.status());
    // The receiver refuses every other sender until this transfer has ended.
    message.mutable_refusal();
    host_.outbox.send_snapshot_message(transfer.peer, message);
    return set_deadline(transfer, host_.options.election_timeout);
  }
  if (block->size() > kMaxChunkBytes) {
    transfer.unsent_bytes = block->substr(kMaxChunkBytes);
    block->resize(kMaxChunkBytes);
    message.mutable_chunk()->set_is_partial(true);
  }
  const auto bytes_per_second = static_cast<int64_t>(host_.options.snapshot_bytes_per_second);
  next_chunk_time_ = std::max(next_chunk_time_, host_.loop.get_time()) +
                     Duration(1s) * std::ssize(*block) / bytes_per_second;
  transfer.is_last_chunk = transfer.reader->is_finished();
  transfer.is_awaiting_response = true;
  set_deadline(transfer, host_.options.snapshot_timeout);

  message.mutable_chunk()->set_sequence(transfer.sequence);
  message.mutable_chunk()->set_block(*std::move(block));
  host_.outbox.send_snapshot_message(transfer.peer, message);
}

void SnapshotSender::set_deadline(Transfer& transfer, Duration delay) {
  transfer.deadline_tick = host_.tick_count + host_.convert_to_ticks(delay);
}

}  // namespace subspace
