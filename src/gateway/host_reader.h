#pragma once

#include <list>
#include <vector>

#include "gateway/gateway_context.h"

namespace subspace {

// Supplies the HostReading for each Detach of one connection. A reading reflects every write that
// was acknowledged before the Detach arrived, and the connection's own earlier writes.
class HostReader {
 public:
  HostReader(GatewayContext& context, const PlayerLink& link);

  // `request` is a Detach that has been submitted.
  void add_request(const v1::Request& request);
  size_t get_unanswered_count() const { return queued_detaches_.size() + running_count_; }

 private:
  struct QueuedDetach {
    uint64_t request_id;
    VesselId visitor;
  };

  struct VesselRead {
    uint64_t request_id;
    VesselId vessel;
    // Gets the player's subspace at the read.
    Callback<void(SubspaceId, const v1::VesselRecord&)> on_done;
  };

  void start_detaches();
  void read_host(uint64_t request_id, VesselId visitor);
  void start_read(VesselRead read);
  void resume_reads();

  GatewayContext& context_;
  const PlayerLink& link_;
  std::list<QueuedDetach> queued_detaches_;
  size_t running_count_ = 0;
  // For the reply to an earlier write to their vessel.
  std::vector<VesselRead> waiting_reads_;
  Timer poll_timer_;
  TaskScope tasks_;
};

}  // namespace subspace
