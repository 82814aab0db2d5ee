#pragma once

#include "common/token_bucket.h"
#include "view/player/view_owner.h"
#include "view/view_context.h"

namespace subspace {

// Keeps one view's sphere inside a scene: shares one that fits or opens one, and loads its
// successor before the focus or the time leaves it.
class SceneLease {
 public:
  SceneLease(ViewContext& context, ViewOwner& owner);

  // Null until the first scene has loaded.
  const SubscriptionPtr& get_scene() const { return scene_; }

  // Switches to the successor if it has loaded.
  void adopt_successor();
  // The successor, if there is one. Null unless that scene is large.
  const Subscription* find_large_scene() const {
    const SubscriptionPtr& scene = successor_ ? successor_ : scene_;
    return scene && scene->is_large(context_.options) ? scene.get() : nullptr;
  }
  // Returns whether a successor has loaded. The owner is asked for a refresh when one does.
  bool poll_successor();
  bool is_awaiting_successor() const { return successor_waiter_.is_linked(); }
  // `reach_m` is how far from `focus` the view extends. The next call follows within `interval`.
  void follow_focus(const MotionSample& focus, double reach_m, Milliseconds interval);
  void release_scenes();
  // Both apply to the next scene only.
  void prefer_short_scene() { prefers_short_scene_ = true; }
  void mark_for_sync() { is_for_sync_ = true; }

  // Whether the scene held the whole sphere at the last follow_focus().
  bool covers_focus() const { return covers_focus_; }
  double get_covered_reach() const { return covered_reach_m_; }

 private:
  Separation measure_offset(const Subscription& scene, const MotionSample& focus) const;
  void update_member_limit(const Motion& centre, UniverseTime time);
  void acquire_successor(const MotionSample& focus);
  SubscriptionPtr find_shared_scene(const Motion& centre, const MotionSample& focus) const;

  SubscriptionPtr scene_;
  SubscriptionPtr successor_;
  bool covers_focus_ = false;
  double covered_reach_m_ = 0;
  ViewContext& context_;
  Waiter successor_waiter_;
  // Doubles whenever a crowded scene proves too small.
  uint32_t member_limit_;
  UniverseTime acquired_at_;
  TokenBucket<UniverseTime> acquisition_budget_;
  bool prefers_short_scene_ = false;
  bool is_for_sync_ = false;
};

}  // namespace subspace
