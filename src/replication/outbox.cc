#include "replication/outbox.h"

#include <google/protobuf/message_lite.h>

namespace subspace {
namespace {

// A batch of this size is sent at once, so one more message never exceeds kMaxPeerMessageBytes.
constexpr size_t kFullBatchBytes = size_t{256} << 10;

}  // namespace

void ReplicationOutbox::add_message(ShardId shard, const RaftMessage& message) {
  if (!network_.is_link_up(message.peer)) return;
  std::string& batch = batches_[message.peer];
  if (batch.empty()) batch.push_back(static_cast<char>(ReplicationMessageFormat::kRaftBatch));
  append_big_endian(batch, shard.value);
  encode_raft_message(message, batch);
  if (batch.size() >= kFullBatchBytes) {
    send_batch(message.peer, batch);
    batch.shrink_to_fit();
  }
}

void ReplicationOutbox::send_batches() {
  for (auto& [peer, batch] : batches_) {
    if (!batch.empty()) send_batch(peer, batch);
  }
}

void ReplicationOutbox::send_snapshot_message(NodeId peer,
                                              const google::protobuf::MessageLite& message) {
  std::string bytes(1, static_cast<char>(ReplicationMessageFormat::kSnapshot));
  message.AppendToString(&bytes);
  network_.send_bytes(peer, Service::kReplication, bytes);
}

void ReplicationOutbox::send_batch(NodeId peer, std::string& batch) {
  network_.send_bytes(peer, Service::kReplication, batch);
  batch.clear();
  ++sent_batch_count_;
}

}  // namespace subspace
