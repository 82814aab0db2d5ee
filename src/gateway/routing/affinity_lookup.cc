#include "gateway/routing/affinity_lookup.h"

#include "model/version.h"

namespace subspace {
namespace {

// An eighth of the login wait.
constexpr Duration kLookupTimeout = 250ms;

}  // namespace

AffinityLookup::AffinityLookup(GatewayContext& context, PlayerId player, const v1::Login& login,
                               Callback<void(const Affinity&)> on_done)
    : context_(context),
      fallback_(compute_affinity(player)),
      on_done_(std::move(on_done)),
      timeout_timer_(context.loop, [this] { finish_lookup(fallback_); }),
      tasks_(context.loop) {
  const v1::Focus& focus = login.focus();
  const std::optional<Affinity> hinted = decode_routing_hint(login.routing_hint());
  if (hinted || focus.centre_case() == v1::Focus::CENTRE_NOT_SET) {
    finish_lookup(hinted.value_or(fallback_));
    return;
  }
  timeout_timer_.start(kLookupTimeout);
  context.shards.read_player_clock(player, tasks_.guard([this, focus](const v1::Reply& reply) {
    reply.has_error() ? finish_lookup(fallback_) : read_focus(focus, reply.clock());
  }));
}

void AffinityLookup::read_focus(const v1::Focus& focus, const v1::ClockResult& clock) {
  const SubspaceId subspace(clock.subspace_id());
  if (focus.has_surface_point())
    return finish_lookup(compute_affinity(make_surface_motion(focus.surface_point()), subspace));
  context_.views.get_vessel(
      VesselId(focus.vessel_id()), UniverseTime(clock.time()),
      tasks_.guard([this, subspace](const v1::Reply& reply) {
        if (reply.has_error()) return finish_lookup(fallback_);
        finish_lookup(compute_affinity(
            decode_motion_at(reply.vessel().version(), UniverseTime(reply.vessel().time())),
            subspace));
      }));
}

void AffinityLookup::finish_lookup(const Affinity& affinity) {
  if (!on_done_) return;
  tasks_.post(
      [affinity, on_done = std::exchange(on_done_, nullptr)]() mutable { on_done(affinity); });
}

}  // namespace subspace
