#include "view/member_selection.h"

#include <algorithm>

namespace subspace {
namespace {

// Member counts, as multiples of max_view_size, from which a scene is a crowd.
constexpr size_t kMinSharedCrowdFactor = 3;
constexpr size_t kMinCrowdFactor = 8;

// Covers the change of the cut distance within a slice.
constexpr double kReachMargin = 1.05;
constexpr double kWideningFactor = 1.25;

}  // namespace

MemberSelection::MemberSelection(ViewContext& context, RefreshSchedule& schedule,
                                 CandidateSet& candidates)
    : context_(context),
      schedule_(schedule),
      candidates_(candidates),
      slice_waiter_([&schedule] { schedule.request_refresh(); }),
      next_slice_waiter_([&schedule] { schedule.request_refresh(); }) {}

bool MemberSelection::follow_scene(const SubscriptionPtr& scene, const MotionSample* focus,
                                   double reach_m) {
  if (scene != scene_) {
    slice_waiter_.unlink();
    next_slice_waiter_.unlink();
    slice_ = next_slice_ = nullptr;
    crowd_.reset();
    scene_ = scene;
    is_ready_ = is_outdated_ = true;
  }
  if (!crowd_ && is_crowd(scene)) {
    crowd_ = scene->crowd.lock();
    if (!crowd_) scene->crowd = crowd_ = std::make_shared<Crowd>(context_, scene);
  }
  if (crowd_) return follow_crowd(*focus, reach_m);

  if (is_outdated_) {
    candidates_.reset_members(scene);
    considered_count_ = 0;
  }
  if (scene) {
    candidates_.add_members(std::span(scene->members).subspan(considered_count_));
    considered_count_ = scene->members.size();
  }
  return std::exchange(is_outdated_, false);
}

bool MemberSelection::is_crowd(const SubscriptionPtr& scene) const {
  const size_t view_size = context_.settings.max_view_size();
  if (!scene || scene->members.size() <= kMinSharedCrowdFactor * view_size) return false;
  return scene->members.size() > kMinCrowdFactor * view_size ||
         scene->estimate_viewer_count() >= kMinCrowdViewerCount;
}

bool MemberSelection::follow_crowd(const MotionSample& focus, double reach_m) {
  advance_slices(focus.time);
  // Bounds that grow by motion alone notify nobody.
  schedule_.request_survey(focus.time);
  is_ready_ = slice_->is_ready;
  if (!is_ready_) return false;
  crowd_->add_new_members(*slice_);
  if (next_slice_->is_ready) crowd_->add_new_members(*next_slice_);

  const StateVector origin = propagate(context_.system, scene_->tube.reference, focus.time);
  const auto [x, y, z] = focus.location.state.position - origin.position;
  const auto measure_offset = [&, position = Vector3{x, y, z}] {
    return norm(position - Vector3{centre_[0], centre_[1], centre_[2]});
  };
  const bool is_replaced = std::exchange(is_outdated_, false) || measure_offset() > radius_m_;
  if (is_replaced) {
    // The reach is a good estimate unless it belongs to another place, or to too few candidates.
    const bool is_reach_known = std::max(reach_m, measure_offset()) <= radius_m_;
    const double drift_m = norm(focus.location.state.velocity - origin.velocity) *
                           to_seconds(slice_->interval.end - focus.time);
    centre_ = {static_cast<float>(x), static_cast<float>(y), static_cast<float>(z)};
    candidates_.reset_members(scene_);
    considered_count_ = slice_->grown_indexes.size();
    radius_m_ = -kInfiniteDistance;
    // Far from the scene, rounding alone moves the centre out of the reach.
    const double radius_m =
        kReachMargin * (measure_offset() + (is_reach_known ? reach_m : estimate_radius())) + 1;
    widen_selection(radius_m + std::min(drift_m, (kWideningFactor - 1) * radius_m));
  }
  for (; considered_count_ < slice_->grown_indexes.size(); ++considered_count_) {
    const uint32_t index = slice_->grown_indexes[considered_count_];
    if (is_selected(slice_->bounds[index], radius_m_))
      candidates_.add_members({&scene_->members[index], 1});
  }
  focus_offset_m_ = measure_offset();
  if (!is_replaced && is_too_narrow(reach_m))
    widen_selection(
        std::min(kWideningFactor * radius_m_, kReachMargin * (focus_offset_m_ + reach_m)));
  return is_replaced;
}

void MemberSelection::advance_slices(UniverseTime time) {
  const bool has_slice = slice_ && slice_->interval.contains(time);
  if (!has_slice) {
    slice_ = crowd_->get_slice(time);
    next_slice_ = crowd_->get_slice(slice_->interval.end);
    is_outdated_ = true;
  }
  if (!has_slice || !slice_waiter_.is_linked()) slice_->change_signal.add_waiter(slice_waiter_);
  if (!has_slice || !next_slice_waiter_.is_linked())
    next_slice_->change_signal.add_waiter(next_slice_waiter_);
}

// The distance within which about a full view of members lies.
double MemberSelection::estimate_radius() const {
  std::vector<double> squares;
  for (const auto& [x, y, z, radius_m] : slice_->bounds) {
    const Vector3 offset{x - centre_[0], y - centre_[1], z - centre_[2]};
    if (std::isfinite(radius_m)) squares.push_back(dot(offset, offset));
  }
  const double max_radius_m = context_.settings.view_radius_m();
  const uint32_t view_size = context_.settings.max_view_size();
  if (squares.size() <= view_size) return max_radius_m;
  std::ranges::nth_element(squares, squares.begin() + view_size);
  return std::min(std::sqrt(squares[view_size]), max_radius_m);
}

// A `radius_m` of negative infinity selects nothing.
bool MemberSelection::is_selected(const CrowdSlice::Bound& bound, float radius_m) const {
  const float x = bound.x - centre_[0];
  const float y = bound.y - centre_[1];
  const float z = bound.z - centre_[2];
  const float limit_m = radius_m + bound.radius_m;
  return x * x + y * y + z * z <= limit_m * std::abs(limit_m);
}

void MemberSelection::widen_selection(double radius_m) {
  std::vector<Subscription::Member> members;
  for (size_t index = 0; index < slice_->bounds.size(); ++index) {
    const CrowdSlice::Bound& bound = slice_->bounds[index];
    if (is_selected(bound, radius_m) && !is_selected(bound, radius_m_))
      members.push_back(scene_->members[index]);
  }
  radius_m_ = radius_m;
  candidates_.add_members(members);
}

}  // namespace subspace
