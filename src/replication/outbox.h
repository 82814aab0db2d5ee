#pragma once

#include <map>
#include <string>

#include "cluster/peer_network.h"
#include "raft/message.h"

namespace subspace {

// The first byte of each message of Service::kReplication. A changed encoding gets a new value.
enum class ReplicationMessageFormat : uint8_t {
  kRaftBatch = 1,  // repeated: big-endian ShardId, RaftMessage
  kSnapshot = 2,   // internal::SnapshotMessage
};

// Combines the Raft messages of all groups into one message per peer and round.
class ReplicationOutbox {
 public:
  explicit ReplicationOutbox(PeerNetwork& network) : network_(network) {}

  void add_message(ShardId shard, const RaftMessage& message);
  void send_batches();
  void send_snapshot_message(NodeId peer, const google::protobuf::MessageLite& message);

  uint64_t get_sent_batch_count() const { return sent_batch_count_; }

 private:
  void send_batch(NodeId peer, std::string& batch);

  PeerNetwork& network_;
  std::map<NodeId, std::string> batches_;
  uint64_t sent_batch_count_ = 0;
};

}  // namespace subspace
