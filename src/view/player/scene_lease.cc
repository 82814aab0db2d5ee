#include "view/player/scene_lease.h"

#include <cmath>

#include "common/path_counter.h"
#include "feed/lag_bounds.h"

namespace subspace {
namespace {

// Multiples of the view radius.
constexpr double kCoastingRadiusFactor = 1.16;
constexpr double kThrustingRadiusFactor = 1.4;
// A window is up to half as long again, so that renewals spread out. In flight, the members that
// merely cross a scene grow with its window.
constexpr Milliseconds kShortWindow = 40s;
constexpr Milliseconds kFlyingWindow = 100s;
constexpr Milliseconds kLandedWindow = 400s;

// A successor is requested at least this long before the sphere would leave the scene, or once it
// comes within kReachMargin of its edge.
constexpr Milliseconds kRenewalLead = 2200ms;
constexpr double kReachMargin = 1.02;
// A scene is shared only if it will last.
constexpr Milliseconds kMinSharedDuration = 10s;
constexpr double kSharedSlackFraction = 0.7;
constexpr Milliseconds kMinCrowdedDuration = 4s;
// A multiple of max_view_size.
constexpr uint32_t kCrowdLimitFactor = 64;
// Each enlargement is another query, which costs about the same for any smaller limit.
constexpr uint32_t kMinEnlargedMemberLimit = 64;
constexpr uint32_t kMaxMemberLimit = 1 << 20;
// Limits the queries that a focus can cause by jumping with every update.
constexpr Milliseconds kAcquisitionInterval = 250ms;
constexpr Milliseconds kAcquisitionBurst = 4s;

}  // namespace

SceneLease::SceneLease(ViewContext& context, ViewOwner& owner)
    : context_(context),
      successor_waiter_([&owner] { owner.request_refresh(); }),
      member_limit_(2 * context.settings.max_view_size()),
      acquisition_budget_(kAcquisitionInterval, kAcquisitionBurst) {}

bool SceneLease::poll_successor() {
  if (!successor_) return false;
  if (context_.subscriptions.is_loaded(*successor_)) return true;
  successor_->progress_signal.add_waiter(successor_waiter_);
  return false;
}

void SceneLease::adopt_successor() {
  if (!poll_successor()) return;
  scene_ = std::exchange(successor_, nullptr);
  successor_waiter_.unlink();
}

void SceneLease::follow_focus(const MotionSample& focus, double reach_m, Milliseconds interval) {
  covers_focus_ = false;
  if (scene_) {
    const Separation offset = measure_offset(*scene_, focus);
    covered_reach_m_ = scene_->covered_radius_m - offset.get_distance();
    covers_focus_ = covered_reach_m_ >= reach_m && scene_->tube.interval.contains(focus.time);
    // Under thrust there is no bound, but each call measures again.
    const double margin_m = covered_reach_m_ - reach_m * kReachMargin;
    if (covers_focus_ && margin_m >= 0 &&
        focus.time + interval + kRenewalLead <
            std::min(scene_->tube.interval.end, offset.get_coasting_expiry(margin_m))) {
      return;
    }
  }
  if (!successor_) acquire_successor(focus);
}

void SceneLease::release_scenes() {
  scene_.reset();
  successor_.reset();
  successor_waiter_.unlink();
  covers_focus_ = false;
}

Separation SceneLease::measure_offset(const Subscription& scene, const MotionSample& focus) const {
  return {context_.system, focus,
          sample_reference(context_.system, scene.tube.reference, focus.time)};
}

void SceneLease::acquire_successor(const MotionSample& focus) {
  if (acquisition_budget_.is_exhausted(focus.time)) {
    SUBSPACE_COUNT_PATH("scene_acquisition_delayed");
    return;
  }
  acquisition_budget_.consume_tokens(1, focus.time);

  const Motion centre = make_coasting_motion(context_.system, focus);
  update_member_limit(centre, focus.time);
  successor_ = find_shared_scene(centre, focus);
  const bool is_for_sync = std::exchange(is_for_sync_, false);
  if (successor_) return;

  const double radius_factor = focus.is_thrusting ? kThrustingRadiusFactor : kCoastingRadiusFactor;
  Milliseconds window = std::exchange(prefers_short_scene_, false) ? kShortWindow : kFlyingWindow;
  if (focus.is_landed) window = kLandedWindow;
  // Players who land together, as after a restart, would otherwise renew together.
  const Milliseconds min_window = scene_ ? window : kShortWindow;
  window = min_window +
           Milliseconds(context_.loop.generate_random() % (window * 3 / 2 - min_window).count());
  successor_ =
      context_.subscriptions.open_scene({centre,
                                         radius_factor * context_.settings.view_radius_m(),
                                         {focus.time - lag::kWindowLookBack, focus.time + window}},
                                        member_limit_, is_for_sync);
}

void SceneLease::update_member_limit(const Motion& centre, UniverseTime time) {
  const uint32_t view_size = context_.settings.max_view_size();
  const Milliseconds duration = time - std::exchange(acquired_at_, time);
  if (scene_ && scene_->is_crowded() && duration < kMinCrowdedDuration) {
    SUBSPACE_COUNT_PATH("crowded_scene_enlarged");
    member_limit_ = std::clamp(2 * member_limit_, kMinEnlargedMemberLimit, kMaxMemberLimit);
  } else if (duration > 8 * kMinCrowdedDuration) {
    member_limit_ = std::max(member_limit_ / 2, 2 * view_size);
  }
  size_t viewer_count = 0;
  for (const Subscription* scene :
       context_.subscriptions.find_scenes(centre, context_.settings.view_radius_m(), time)) {
    viewer_count += scene->estimate_viewer_count();
  }
  if (viewer_count >= context_.options.min_crowd_viewer_count)
    member_limit_ = std::max(member_limit_, kCrowdLimitFactor * view_size);
}

SubscriptionPtr SceneLease::find_shared_scene(const Motion& centre,
                                              const MotionSample& focus) const {
  Subscription* best = nullptr;
  for (Subscription* scene : context_.subscriptions.find_scenes(centre, 0, focus.time)) {
    // The limit of a scene that has loaded with its full radius no longer matters.
    const bool is_limited = scene->is_crowded() || !context_.subscriptions.is_loaded(*scene);
    if (scene == scene_.get() || (scene->is_for_sync && !is_for_sync_) ||
        (is_limited && scene->member_limit < member_limit_) ||
        scene->tube.interval.end < focus.time + kMinSharedDuration) {
      continue;
    }
    // In a crowded scene, the view's share of the members gives its share of the volume.
    const double view_share = double(context_.settings.max_view_size()) / scene->member_limit;
    double reach_m = context_.settings.view_radius_m();
    if (scene->is_crowded()) {
      reach_m = std::min(reach_m, scene->covered_radius_m * std::cbrt(view_share));
    }
    const Separation offset = measure_offset(*scene, focus);
    const double drift_m = offset.get_speed() * to_seconds(kMinSharedDuration);
    const double slack_m = scene->covered_radius_m - reach_m;
    if (offset.get_distance() + drift_m > kSharedSlackFraction * slack_m) continue;
    // Scenes are in the order of their opening, so this prefers the newest of the smallest.
    if (best == nullptr || scene->member_limit <= best->member_limit) best = scene;
  }
  return best ? best->shared_from_this() : nullptr;
}

}  // namespace subspace
