#pragma once

#include <boost/container/flat_map.hpp>
#include <string>

#include "cluster/peer_network.h"
#include "raft/message.h"

namespace subspace {

// The first byte of each message of Service::kReplication. A changed encoding gets a new value.
enum class ReplicationMessageFormat : uint8_t {
  kRaftBatch = 1,  // repeated: big-endian ShardId, RaftMessage
  kSnapshot = 2,   // internal::SnapshotMessage
};

// Combines the Raft messages of all groups into one message per peer.
class ReplicationOutbox {
 public:
  explicit ReplicationOutbox(PeerNetwork& network) : network_(network) {}

  void add_message(ShardId shard, const RaftMessage& message, bool is_urgent);
  void send_batches();
  // Sends the batches that hold an urgent message. Returns whether any other batch remains.
  bool send_urgent_batches();
  void send_snapshot_message(NodeId peer, const google::protobuf::MessageLite& message);

  uint64_t get_sent_batch_count() const { return sent_batch_count_; }

 private:
  struct Batch {
    std::string bytes;
    bool is_urgent = false;
  };

  void send_batch(NodeId peer, Batch& batch);

  PeerNetwork& network_;
  boost::container::flat_map<NodeId, Batch> batches_;
  uint64_t sent_batch_count_ = 0;
};

}  // namespace subspace
