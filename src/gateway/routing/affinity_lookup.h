#pragma once

#include "gateway/gateway_context.h"
#include "gateway/session/session.h"

namespace subspace {

// The session of a login that has no gateway yet. Without a routing hint, it reads the player's
// clock, and the focus at that time, so that a redirect depends on nothing in the player's future.
// It changes no state.
class AffinityLookup final : public Session {
 public:
  // `on_done` runs once, from a task of its own, and may destroy this session. After a failed or
  // slow read, it gets the affinity of a player without a focus.
  AffinityLookup(GatewayContext& context, PlayerId player, const v1::Login& login,
                 Callback<void(const Affinity&)> on_done);

  void handle_frame(const v1::ClientFrame& /*frame*/) override {}
  size_t get_unanswered_count() const override { return 0; }

 private:
  void read_focus(const v1::Focus& focus, const v1::ClockResult& clock);
  void finish_lookup(const Affinity& affinity);

  GatewayContext& context_;
  const Affinity fallback_;
  Callback<void(const Affinity&)> on_done_;
  Timer timeout_timer_;
  TaskScope tasks_;
};

}  // namespace subspace
