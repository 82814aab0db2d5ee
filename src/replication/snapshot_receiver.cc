#include "replication/snapshot_receiver.h"

#include "common/log.h"
#include "common/path_counter.h"
#include "replication/replica_group.h"
#include "replication/snapshot_format.h"
#include "replication/snapshot_installer.h"
#include "subspace/internal/replication.pb.h"

// All work on staging files runs on BackgroundQueue::kStore, which orders it with installations.

namespace subspace {
namespace {

internal::SnapshotMessage make_response(ShardId shard, uint64_t transfer_id) {
  internal::SnapshotMessage message;
  message.set_shard(shard.value);
  message.set_transfer_id(transfer_id);
  return message;
}

StatusOr<std::string_view> decode_whole_block(std::string_view block) {
  ByteReader reader(block);
  SUBSPACE_ASSIGN_OR_RETURN(const std::string_view payload, decode_snapshot_block(reader));
  if (reader.is_empty()) return payload;
  return absl::DataLossError("snapshot chunk has bytes after its block");
}

// Syncing each block keeps one large sync from delaying those of the write-ahead log.
Status stage_block(FileSystem& files, ShardId shard, uint64_t offset, std::string_view block) {
  SUBSPACE_ASSIGN_OR_RETURN(const auto file, files.open_file(make_staged_snapshot_name(shard)));
  SUBSPACE_RETURN_IF_ERROR(file->write(offset, block));
  SUBSPACE_RETURN_IF_ERROR(file->sync());
  return offset == 0 ? files.sync_directory() : absl::OkStatus();
}

}  // namespace

Status SnapshotReceiver::on_chunk(NodeId peer, internal::SnapshotMessage& message) {
  const ShardId shard(message.shard());
  internal::SnapshotMessage::Chunk& chunk = *message.mutable_chunk();
  if (chunk.sequence() == 0) {
    SUBSPACE_ASSIGN_OR_RETURN(const std::string_view payload, decode_whole_block(chunk.block()));
    SUBSPACE_ASSIGN_OR_RETURN(SnapshotMetadata metadata, decode_snapshot_header(payload));
    start_transfer(shard, peer, message.transfer_id(), std::move(metadata));
  }

  const auto found = transfers_.find(shard);
  if (found == transfers_.end() || found->second.id != message.transfer_id() ||
      found->second.phase != Phase::kAwaitingChunk ||
      found->second.next_sequence != chunk.sequence()) {
    send_refusal(shard, peer, message.transfer_id());
  } else if (must_yield(found->second)) {
    cancel_transfer(shard);
  } else {
    return accept_chunk(shard, found->second, chunk.block(), chunk.is_partial());
  }
  return absl::OkStatus();
}

void SnapshotReceiver::on_refusal(NodeId peer, const internal::SnapshotMessage& message) {
  const ShardId shard(message.shard());
  const auto found = transfers_.find(shard);
  if (found != transfers_.end() && found->second.peer == peer &&
      found->second.id == message.transfer_id()) {
    cancel_transfer(shard);
  }
}

void SnapshotReceiver::on_link_down(NodeId peer) {
  for (auto& [shard, transfer] : transfers_) {
    if (transfer.peer == peer) transfer.deadline_tick = 0;
  }
}

void SnapshotReceiver::on_tick() {
  for (auto next = transfers_.begin(); next != transfers_.end();) {
    auto& [shard, transfer] = *next++;
    if (transfer.phase == Phase::kAwaitingChunk) {
      if (host_.tick_count > transfer.deadline_tick) cancel_transfer(shard);
      continue;
    }
    internal::SnapshotMessage message = make_response(shard, transfer.id);
    message.mutable_keep_alive();
    host_.outbox.send_snapshot_message(transfer.peer, message);
    if (transfer.phase == Phase::kStaged) install_when_idle(shard, transfer);
  }
}

void SnapshotReceiver::cancel_transfer(ShardId shard) {
  const auto found = transfers_.find(shard);
  if (found == transfers_.end()) return;
  SUBSPACE_COUNT_PATH("snapshot_cancelled");
  send_refusal(shard, found->second.peer, found->second.id);
  if (found->second.phase != Phase::kInstalling) {
    // A file that remains is overwritten by the next transfer or removed at the next start.
    host_.loop.run_in_background(
        BackgroundQueue::kStore,
        [&files = host_.files, shard] {
          files.remove_file(make_staged_snapshot_name(shard)).IgnoreError();
        },
        [] {});
  }
  transfers_.erase(found);
}

void SnapshotReceiver::start_transfer(ShardId shard, NodeId peer, uint64_t id,
                                      SnapshotMetadata metadata) {
  const ReplicaGroup* group = host_.find_group(shard);
  if (!group || !group->needs_snapshot(metadata)) return;
  if (const auto found = transfers_.find(shard); found != transfers_.end()) {
    // Two senders that displaced each other would never finish.
    if (found->second.peer != peer || found->second.phase >= Phase::kStaged) return;
    cancel_transfer(shard);
  }
  Transfer& transfer = transfers_.try_emplace(shard, host_.loop).first->second;
  transfer.peer = peer;
  transfer.id = id;
  transfer.metadata = std::move(metadata);
}

// Large snapshots take turns. Side by side they would all outlast the entries that their senders
// retain, so each would be followed by another, and the staging files would equal the whole store.
bool SnapshotReceiver::must_yield(const Transfer& transfer) const {
  constexpr uint64_t kStagedBytesPerRetainedByte = 8;
  uint64_t total_size = 0;
  size_t larger_count = 0;
  bool is_sender_busy = false;
  for (const auto& [shard, other] : transfers_) {
    total_size += other.file_size;
    if (other.file_size <= transfer.file_size) continue;
    ++larger_count;
    is_sender_busy |= other.peer == transfer.peer && other.phase < Phase::kStaged;
  }
  // Two continue, so that one arrives while the other is installed. Two that arrive from one sender
  // share its rate, so it would retain four times as many entries.
  if ((larger_count >= 2 || is_sender_busy) &&
      total_size > host_.log_budget.get_min_retained_bytes())
    return true;
  return larger_count >= 1 &&
         total_size > kStagedBytesPerRetainedByte * host_.options.snapshot_retained_log_bytes;
}

Status SnapshotReceiver::accept_chunk(ShardId shard, Transfer& transfer, std::string_view bytes,
                                      bool is_partial) {
  ++transfer.next_sequence;
  transfer.deadline_tick =
      host_.tick_count + host_.convert_to_ticks(host_.options.snapshot_timeout);
  transfer.partial_block.append(bytes);
  if (is_partial) {
    send_acknowledgement(shard, transfer);
    return absl::OkStatus();
  }
  SUBSPACE_ASSIGN_OR_RETURN(const std::string_view payload,
                            decode_whole_block(transfer.partial_block));
  write_chunk(shard, transfer, std::exchange(transfer.partial_block, {}), payload.empty());
  return absl::OkStatus();
}

void SnapshotReceiver::write_chunk(ShardId shard, Transfer& transfer, std::string block,
                                   bool is_last) {
  const uint64_t offset = std::exchange(transfer.file_size, transfer.file_size + block.size());
  transfer.phase = Phase::kWriting;
  transfer.scope.run_in_background(
      BackgroundQueue::kStore,
      [&files = host_.files, shard, offset, block = std::move(block)] {
        return stage_block(files, shard, offset, block);
      },
      [this, shard, &transfer, is_last](const Status& status) {
        if (!status.ok()) return host_.report_fatal_error(status);
        transfer.phase = is_last ? Phase::kStaged : Phase::kAwaitingChunk;
        if (!is_last) send_acknowledgement(shard, transfer);
      });
}

void SnapshotReceiver::install_when_idle(ShardId shard, Transfer& transfer) {
  ReplicaGroup* group = host_.find_group(shard);
  if (!group || !group->needs_snapshot(transfer.metadata)) return cancel_transfer(shard);
  if (!group->is_store_idle()) return;
  transfer.phase = Phase::kInstalling;
  group->install_snapshot(transfer.metadata, transfer.scope.guard([this, shard, &transfer] {
    send_acknowledgement(shard, transfer);
    transfers_.erase(shard);
  }));
}

void SnapshotReceiver::send_acknowledgement(ShardId shard, const Transfer& transfer) {
  internal::SnapshotMessage message = make_response(shard, transfer.id);
  message.mutable_acknowledgement()->set_sequence(transfer.next_sequence - 1);
  host_.outbox.send_snapshot_message(transfer.peer, message);
}

void SnapshotReceiver::send_refusal(ShardId shard, NodeId peer, uint64_t id) {
  internal::SnapshotMessage message = make_response(shard, id);
  message.mutable_refusal();
  host_.outbox.send_snapshot_message(peer, message);
}

}  // namespace subspace
