#include "shard_link/payload_patcher.h"

namespace subspace {
namespace {

constexpr size_t kMaxBaseCount = 4096;

}  // namespace

bool PayloadPatcher::encode_patch(const VesselUpdate& update, CallId call, std::string& patch) {
  Base* base = bases_.find(update.vessel);
  if (base == nullptr) {
    if (bases_.get_size() == kMaxBaseCount) return false;
    base = &bases_[update.vessel];
  } else if (base->payload.size() == update.payload.size()) {
    last_vessel_ = update.vessel;
    last_payload_ = base->payload;
    base->varying_blocks |= find_changed_blocks(base->payload, update.payload);
    encode_payload_patch(update.payload, base->varying_blocks, patch);
    // A new base drops the blocks that no longer vary.
    if (patch.size() <= update.payload.size() / 2) return base->is_confirmed;
  }
  base->payload = update.payload;
  base->varying_blocks = 0;
  base->first_call = call;
  base->is_confirmed = false;
  return false;
}

void PayloadPatcher::confirm_update(VesselId vessel, CallId call) {
  if (Base* base = bases_.find(vessel)) base->is_confirmed |= call >= base->first_call;
}

void PayloadPatcher::prefetch_bases(std::span<const UpdateRequest> requests) const {
  for (const UpdateRequest& request : requests) bases_.prefetch(request.update.vessel);
  for (const UpdateRequest& request : requests) {
    if (const Base* base = bases_.find(request.update.vessel)) {
      prefetch_bytes(base->payload.data(), base->payload.size());
    }
  }
}

}  // namespace subspace
