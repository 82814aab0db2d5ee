#pragma once

#include <list>

#include "common/task_scope.h"
#include "common/timer.h"
#include "replication/host_context.h"
#include "replication/snapshot_format.h"

namespace subspace {

namespace internal {
class SnapshotMessage;
}

// Streams the node's outgoing snapshots, a few at a time and within one byte rate.
class SnapshotSender {
 public:
  explicit SnapshotSender(ReplicaHostContext& host) : host_(host) {}

  // There is at most one transfer per shard and peer. `on_finished` is optional and replaces that
  // of a running transfer; it is called when the transfer ends, successfully or not.
  void send_snapshot(ShardId shard, NodeId peer, Task on_finished);
  bool is_sending(ShardId shard, NodeId peer) const;
  // Whether the transfer is queued or has been refused. It will start from a later checkpoint.
  bool is_waiting(ShardId shard, NodeId peer) const;

  void on_response(NodeId peer, const internal::SnapshotMessage& message);
  void on_link_down(NodeId peer);
  void on_tick();

 private:
  struct Transfer {
    Transfer(SnapshotSender& sender, ShardId shard_id, NodeId recipient);

    const ShardId shard;
    const NodeId peer;
    const uint64_t id;
    Task on_finished;
    std::shared_ptr<SnapshotReader> reader;  // null while queued; used in the background
    // The rest of a block that takes several chunks.
    std::string unsent_bytes;
    uint64_t sequence = 0;
    bool is_awaiting_response = false;
    bool is_last_chunk = false;
    // The recipient has all chunks, and installs them even if the link is lost.
    bool is_delivered = false;
    bool is_refused = false;
    bool is_link_lost = false;
    // The transfer is removed after this tick, unless it progresses.
    uint64_t deadline_tick = UINT64_MAX;
    Timer rate_timer;
    TaskScope scope;
  };

  void read_chunk(Transfer& transfer);
  void send_chunk(Transfer& transfer, StatusOr<std::string> block);
  void set_deadline(Transfer& transfer, Duration delay);

  ReplicaHostContext& host_;
  std::list<Transfer> transfers_;  // in order of arrival
  MonotonicTime next_chunk_time_;
};

}  // namespace subspace
