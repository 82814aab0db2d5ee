#include "replication/outbox.h"

#include <google/protobuf/message_lite.h>

namespace subspace {
namespace {

// A batch of this size is sent at once, so one more message never exceeds kMaxPeerMessageBytes.
constexpr size_t kFullBatchBytes = size_t{256} << 10;

}  // namespace

void ReplicationOutbox::add_message(ShardId shard, const RaftMessage& message, bool is_urgent) {
  if (!network_.is_link_up(message.peer)) return;
  Batch& batch = batches_[message.peer];
  std::string& bytes = batch.bytes;
  if (bytes.empty()) bytes.push_back(static_cast<char>(ReplicationMessageFormat::kRaftBatch));
  append_big_endian(bytes, shard.value);
  encode_raft_message(message, bytes);
  batch.is_urgent |= is_urgent;
  if (bytes.size() >= kFullBatchBytes) send_batch(message.peer, batch);
}

void ReplicationOutbox::send_batches() {
  for (auto& [peer, batch] : batches_) {
    if (!batch.bytes.empty()) send_batch(peer, batch);
  }
}

bool ReplicationOutbox::send_urgent_batches() {
  bool has_other_batch = false;
  for (auto& [peer, batch] : batches_) {
    if (batch.is_urgent) send_batch(peer, batch);
    has_other_batch |= !batch.bytes.empty();
  }
  return has_other_batch;
}

void ReplicationOutbox::send_snapshot_message(NodeId peer,
                                              const google::protobuf::MessageLite& message) {
  std::string bytes(1, static_cast<char>(ReplicationMessageFormat::kSnapshot));
  message.AppendToString(&bytes);
  network_.send_bytes(peer, Service::kReplication, bytes);
}

void ReplicationOutbox::send_batch(NodeId peer, Batch& batch) {
  network_.send_bytes(peer, Service::kReplication, batch.bytes);
  batch.bytes.clear();
  if (batch.bytes.capacity() > 4 * kFullBatchBytes) batch.bytes.shrink_to_fit();
  batch.is_urgent = false;
  ++sent_batch_count_;
}

}  // namespace subspace
