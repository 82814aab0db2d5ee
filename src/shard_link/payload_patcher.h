#pragma once

#include <span>

#include "common/id_map.h"
#include "model/vessel_update.h"
#include "shard/records/payload_patch.h"
#include "shard_link/listeners.h"

namespace subspace {

// Shortens one connection's updates to the blocks of their payloads that vary.
//
// The gateway cannot know which earlier update a patch will follow, because any update in flight
// may be refused. But only the pilot changes a payload, and a player becomes the pilot only by a
// request. So once an update is confirmed as applied, and until another request names the vessel,
// each accepted update follows one of this connection's. A patch holds every block in which any of
// those has differed.
class PayloadPatcher {
 public:
  // Call it for every update, in order. Returns false if the whole payload must be sent.
  bool encode_patch(const VesselUpdate& update, CallId call, std::string& patch);
  // The update of `call` has been applied by the player's own shard, and was no retry.
  void confirm_update(VesselId vessel, CallId call);
  // For any other outcome of an update, and any other request that names `vessel`.
  void forget_vessel(VesselId vessel) { bases_.erase(vessel); }

  void prefetch_bases(std::span<const UpdateRequest> requests) const;
  // Most players update the same vessel again.
  void prefetch_last_base() const {
    bases_.prefetch(last_vessel_);
    prefetch_bytes(last_payload_.data(), last_payload_.size());
  }

 private:
  struct Base {
    std::string payload;
    // Where any payload since `first_call` has differed from it.
    BlockMask varying_blocks = 0;
    CallId first_call;
    bool is_confirmed = false;
  };

  // Of updates in flight, and of vessels that the player has piloted.
  IdMap<VesselId, Base> bases_;
  VesselId last_vessel_;
  // Only a hint, which may dangle.
  std::string_view last_payload_;
};

}  // namespace subspace
