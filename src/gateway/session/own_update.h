#pragma once

#include <string>
#include <utility>

#include "common/prefetch.h"
#include "model/vessel_update.h"
#include "subspace/v1/request.pb.h"
#include "view/viewer.h"

namespace subspace {

// Keeps a pilot's newest update until it is acknowledged, so that its version shares the frame of
// that reply. A feed delivers it a round later, which would cost another frame.
class OwnUpdate {
 public:
  void prefetch_payload() const { prefetch_bytes(payload_.data(), payload_.size()); }

  // If updates are less than `min_interval` apart, the next reply carries the version in time.
  void record_request(const UpdateRequest& request, MonotonicTime now, Duration min_interval) {
    request_id_ = sequence_ = 0;
    if (now < std::exchange(request_time_, now) + min_interval) return;
    request_id_ = request.request_id;
    update_ = request.update;
    update_.payload = payload_.assign(request.update.payload);
  }

  // Returns true if offer_to() now has work.
  bool record_reply(const v1::Reply& reply) {
    if (request_id_ == 0 || reply.request_id() != request_id_) return false;
    request_id_ = 0;
    sequence_ = reply.write().sequence();
    return sequence_ != 0;
  }

  void offer_to(Viewer& viewer) {
    if (sequence_ != 0) viewer.offer_update(update_, std::exchange(sequence_, 0));
  }

 private:
  // Zero unless `update_` awaits its reply.
  uint64_t request_id_ = 0;
  // Zero unless `update_` is applied and has yet to be offered.
  uint64_t sequence_ = 0;
  MonotonicTime request_time_ = MonotonicTime::min();
  std::string payload_;
  VesselUpdate update_;
};

}  // namespace subspace
