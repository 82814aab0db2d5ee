#pragma once

#include <map>

#include "common/task_scope.h"
#include "raft/entry.h"
#include "replication/host_context.h"

namespace subspace {

namespace internal {
class SnapshotMessage;
}

// Stages incoming snapshots in files. A replica keeps its data, and its vote, until the whole
// snapshot is on its disk, so a sender that fails in mid-transfer costs nothing but time.
class SnapshotReceiver {
 public:
  explicit SnapshotReceiver(ReplicaHostContext& host) : host_(host) {}

  // Fails if the chunk is malformed.
  Status on_chunk(NodeId peer, internal::SnapshotMessage& message);
  void on_refusal(NodeId peer, const internal::SnapshotMessage& message);
  void on_link_down(NodeId peer);
  void on_tick();
  void cancel_transfer(ShardId shard);

 private:
  enum class Phase { kAwaitingChunk, kWriting, kStaged, kInstalling };

  struct Transfer {
    explicit Transfer(EventLoop& loop) : scope(loop) {}

    NodeId peer;
    uint64_t id = 0;
    SnapshotMetadata metadata;
    Phase phase = Phase::kAwaitingChunk;
    uint64_t next_sequence = 0;
    std::string partial_block;
    uint64_t file_size = 0;
    uint64_t deadline_tick = 0;
    TaskScope scope;
  };

  void start_transfer(ShardId shard, NodeId peer, uint64_t id, SnapshotMetadata metadata);
  bool must_yield(const Transfer& transfer) const;
  Status accept_chunk(ShardId shard, Transfer& transfer, std::string_view bytes, bool is_partial);
  void write_chunk(ShardId shard, Transfer& transfer, std::string block, bool is_last);
  void install_when_idle(ShardId shard, Transfer& transfer);
  void send_acknowledgement(ShardId shard, const Transfer& transfer);
  void send_refusal(ShardId shard, NodeId peer, uint64_t id);

  ReplicaHostContext& host_;
  std::map<ShardId, Transfer> transfers_;
};

}  // namespace subspace
