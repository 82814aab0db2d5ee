#pragma once

#include <map>

#include "common/admission_queue.h"
#include "gateway/gateway_context.h"

namespace subspace {

// Supplies the HostReading for each Detach, Split and Purchase of one connection. A reading
// reflects every write that was acknowledged before the request arrived, and the connection's own
// earlier writes.
class HostReader {
 public:
  HostReader(GatewayContext& context, const PlayerLink& link);

  // `request` needs a reading, and has been submitted.
  void add_request(const v1::Request& request);
  size_t get_unanswered_count() const { return unanswered_count_; }

 private:
  // The reads of one request, in order. All but the first are omitted if they have no vessel.
  enum class Step { kVessel, kHost, kStation, kStationHost };

  struct VesselRead {
    uint64_t request_id;
    Step step;
    VesselId vessel;
    // Purchase only.
    VesselId station;
    uint32_t offer_id;
    // The results so far. Once it has a time, the other steps read at that time.
    HostReading reading;
    // The shard cannot tell: a warp's last millisecond may be in the subspace in which it ends.
    bool is_time_in_warp = false;
  };

  void add_read(VesselRead read);
  void start_reads(ShardId shard);
  void finish_read(VesselRead read, UniverseTime time, const v1::Reply& reply);
  void poll_waiting_reads();

  GatewayContext& context_;
  const PlayerLink& link_;
  size_t unanswered_count_ = 0;
  // By shard, so that an unreachable shard delays no other.
  std::map<ShardId, AdmissionQueue<VesselRead>> queues_;
  // For the reply to an earlier write to their vessel, by vessel and request id.
  std::multimap<std::pair<VesselId, uint64_t>, VesselRead> waiting_reads_;
  VesselId last_polled_vessel_;
  Timer poll_timer_;
  TaskScope tasks_;
};

}  // namespace subspace
