#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/request_queue.h"

namespace subspace {

// Finds the tracked vessels that were removed while the client was disconnected. Once cleanup has
// deleted such a vessel, a new connection sends nothing about it. So each vessel that the new
// connection has not sent again is looked up, one at a time.
class RemovalDetector {
 public:
  void record_version(const v1::VesselVersion& version);
  void retain_vessels(const v1::Track& tracking);
  void start_connection(MonotonicTime now);

  // When take_lookup_request() has something to return.
  MonotonicTime get_lookup_time() const;
  std::optional<std::string> take_lookup_request(uint64_t& last_request_id, MonotonicTime now);
  // Returns the removal that `reply` proves. Ignores a reply to anything else.
  std::optional<v1::VesselVersion> accept_reply(const v1::Reply& reply, MonotonicTime now);

 private:
  std::vector<VesselId> live_vessels_;
  // Those of `live_vessels_` that this connection has neither sent nor looked up.
  std::vector<VesselId> unconfirmed_vessels_;
  MonotonicTime lookup_time_;
  // Zero unless a look-up of `lookup_vessel_` is in flight.
  uint64_t lookup_request_id_ = 0;
  VesselId lookup_vessel_;
};

}  // namespace subspace
