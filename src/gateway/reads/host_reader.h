#pragma once

#include <list>
#include <map>

#include "gateway/gateway_context.h"

namespace subspace {

// Supplies the HostReading for each Detach of one connection. A reading reflects every write that
// was acknowledged before the Detach arrived, and the connection's own earlier writes.
class HostReader {
 public:
  HostReader(GatewayContext& context, const PlayerLink& link);

  // `request` is a Detach that has been submitted.
  void add_request(const v1::Request& request);
  size_t get_unanswered_count() const { return unanswered_count_; }

 private:
  struct VesselRead {
    uint64_t request_id;
    VesselId vessel;
    // Gets the player's subspace at the read.
    Callback<void(SubspaceId, const v1::VesselRecord&)> on_done;
  };

  // The reads of one shard, so that an unreachable shard delays no other.
  struct ShardQueue {
    size_t running_count = 0;
    std::list<VesselRead> reads;
  };

  void add_read(VesselRead read);
  void start_reads(ShardId shard);
  void poll_waiting_reads();

  GatewayContext& context_;
  const PlayerLink& link_;
  size_t unanswered_count_ = 0;
  std::map<ShardId, ShardQueue> queues_;
  // For the reply to an earlier write to their vessel.
  std::list<VesselRead> waiting_reads_;
  Timer poll_timer_;
  TaskScope tasks_;
};

}  // namespace subspace
