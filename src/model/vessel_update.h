#pragma once

#include <string_view>

#include "model/version.h"

namespace subspace {

namespace v1 {
class Update;
}

// A v1::Update that is decoded without allocation. The epoch of `motion` is the stamp.
struct VesselUpdate {
  friend bool operator==(const VesselUpdate&, const VesselUpdate&) = default;

  VesselId vessel;
  uint64_t update_number = 0;
  uint64_t expected_sequence = 0;
  Motion motion;
  uint64_t attitude = 0;
  std::string_view payload;
};

struct UpdateRequest {
  uint64_t request_id = 0;
  VesselUpdate update;
};

// The result refers to the payload of `message`.
VesselUpdate decode_update(const v1::Update& message);
void encode_update(const VesselUpdate& update, v1::Update& message);

}  // namespace subspace
