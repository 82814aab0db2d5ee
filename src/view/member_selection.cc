#include "view/member_selection.h"

#include <algorithm>
#include <bit>

#include "view/crowd_survey.h"

namespace subspace {
namespace {

// Member counts, as multiples of max_view_size, from which a scene is a crowd.
constexpr size_t kMinSharedCrowdFactor = 3;
constexpr size_t kMinCrowdFactor = 8;

// Covers the change of the cut distance between two surveys.
constexpr double kReachMargin = 1.05;
constexpr double kWideningFactor = 1.1;
// estimate_radius() reads so few members that about this many of them are in the view.
constexpr uint32_t kMinEstimatedCount = 48;
// Longer than the delay of a survey and of its frame.
constexpr Milliseconds kMaxSurveyAge = 1s;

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
    candidates_.promote_samples();
    expiry_ = kDistantPast;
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
    event_count_ = crowd_->get_event_count();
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
         scene->estimate_viewer_count() >= context_.options.min_crowd_viewer_count;
}

bool MemberSelection::follow_crowd(const MotionSample& focus, double reach_m) {
  crowd_->add_new_members();
  // Samples, and bounds that grow by motion alone, notify nobody.
  schedule_.request_survey(focus.time);
  const auto events =
      crowd_->get_events_after(std::exchange(event_count_, crowd_->get_event_count()));
  needs_survey_ |= is_outdated_ || !is_ready_ || !are_slices_ready() || !events ||
                   focus.time >= expiry_ || is_too_narrow(reach_m) ||
                   (may_have_jumped_ && has_focus_jumped(focus, reach_m));
  may_have_jumped_ = false;
  if (needs_survey_) advance_slices(focus.time);
  if (!slice_waiter_.is_linked()) slice_->change_signal.add_waiter(slice_waiter_);
  if (!next_slice_waiter_.is_linked()) next_slice_->change_signal.add_waiter(next_slice_waiter_);
  if (!std::exchange(needs_survey_, false)) {
    if (events && !events->empty()) apply_events(*events, focus);
    return false;
  }
  is_ready_ = slice_->is_ready;
  is_ready_ ? survey_crowd(focus, reach_m) : candidates_.promote_samples();
  return is_ready_;
}

bool MemberSelection::are_slices_ready() const {
  return slice_ && slice_->is_ready &&
         (next_slice_->is_ready || expiry_ <= next_slice_->interval.start);
}

void MemberSelection::advance_slices(UniverseTime time) {
  if (slice_ && slice_->interval.contains(time)) return;
  slice_waiter_.unlink();
  next_slice_waiter_.unlink();
  slice_ = crowd_->get_slice(time);
  next_slice_ = crowd_->get_slice(slice_->interval.end);
}

StateVector MemberSelection::get_relative_state(const MotionSample& focus) const {
  const StateVector origin = propagate(context_.system, scene_->tube.reference, focus.time);
  const StateVector& state = focus.location.state;
  return {state.position - origin.position, state.velocity - origin.velocity};
}

bool MemberSelection::has_focus_jumped(const MotionSample& focus, double reach_m) const {
  const Vector3 expected =
      centre_.position + centre_.velocity * to_seconds(focus.time - survey_time_);
  return norm(get_relative_state(focus).position - expected) > kJumpFraction * reach_m;
}

// A jump of a far member waits for the next survey.
void MemberSelection::apply_events(std::span<const CrowdEvent> events, const MotionSample& focus) {
  const Vector3 position = get_relative_state(focus).position;
  const double radius_m = radius_m_ + norm(position - centre_.position);
  const BoundingSphere view = make_sphere(position, radius_m);
  const BoundingSphere near_set = make_sphere(
      position, std::min<double>(radius_m, candidates_.get_proximities().get_near_distance()));
  for (const CrowdEvent& event : events) {
    const auto is_met = [&](const CrowdSlice& slice) {
      return slice.interval.start < expiry_ &&
             do_spheres_meet(slice.bounds[event.member_index], event.is_jump ? near_set : view);
    };
    if (event.stamp < expiry_ && (is_met(*slice_) || is_met(*next_slice_)))
      candidates_.add_members(crowd_->get_members().subspan(event.member_index, 1));
  }
}

void MemberSelection::survey_crowd(const MotionSample& focus, double reach_m) {
  const StateVector previous = std::exchange(centre_, get_relative_state(focus));
  const double offset_m = norm(centre_.position - previous.position);
  // The reach is a good estimate unless it belongs to another place, or to too few members.
  if (offset_m > radius_m_ / 2 || radius_m_ == 0) {
    reach_m = estimate_radius();
  } else if (reach_m > radius_m_) {
    reach_m = std::min(reach_m, std::max(estimate_radius(), kWideningFactor * radius_m_));
  } else {
    // Without that vessel there is no cut, so every survey would narrow and widen again. That
    // reopens the watches of far visitors, and a landing would never pass its barrier.
    reach_m = candidates_.get_proximities().get_first_cut_distance();
  }
  radius_m_ = kReachMargin * reach_m + 1;
  survey_time_ = focus.time;
  expiry_ = next_slice_->is_ready ? std::min(focus.time + kMaxSurveyAge, next_slice_->interval.end)
                                  : slice_->interval.end;
  is_outdated_ = false;
  candidates_.reset_members(scene_);
  apply_survey(context_, {crowd_->get_members(), select_members(), focus, radius_m_, expiry_},
               candidates_);
}

// The distance within which somewhat more than a full view of members lies.
double MemberSelection::estimate_radius() const {
  const uint32_t view_size = context_.settings.max_view_size();
  const uint32_t stride = std::max(view_size / kMinEstimatedCount, 1U);
  std::vector<double> squares;
  for (size_t index = 0; index < slice_->bounds.size(); index += stride) {
    const auto& [x, y, z, radius_m] = slice_->bounds[index];
    const Vector3 offset = Vector3{x, y, z} - centre_.position;
    if (std::isfinite(radius_m)) squares.push_back(dot(offset, offset));
  }
  const double max_radius_m = context_.settings.view_radius_m();
  const uint32_t count = (view_size + view_size / 4) / stride;
  if (squares.size() <= count) return max_radius_m;
  std::ranges::nth_element(squares, squares.begin() + count);
  return std::min(std::sqrt(squares[count]), max_radius_m);
}

std::vector<uint32_t> MemberSelection::select_members() const {
  const BoundingSphere probe = make_sphere(centre_.position, radius_m_);
  std::vector<uint64_t> bits(slice_->bounds.size() / 64 + 1);
  mark_meeting_bounds(slice_->bounds, probe, bits);
  if (next_slice_->interval.start < expiry_) mark_meeting_bounds(next_slice_->bounds, probe, bits);
  std::vector<uint32_t> indexes;
  indexes.reserve(size_t{2} * context_.settings.max_view_size());
  for (uint32_t word_index = 0; word_index < bits.size(); ++word_index) {
    for (uint64_t word = bits[word_index]; word != 0; word &= word - 1)
      indexes.push_back(64 * word_index + std::countr_zero(word));
  }
  return indexes;
}

}  // namespace subspace
