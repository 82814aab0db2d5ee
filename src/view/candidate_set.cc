#include "view/candidate_set.h"

namespace subspace {
namespace {

bool is_pair_change(const Candidate& candidate) {
  // A departure counts too: a visitor has no position until its host shows the dock.
  const HeldVersionPtr& version = candidate.cursor.get_version();
  if (!candidate.has_change() || !version) return false;
  // Its host may show an undock before the visitor's own version has been fetched.
  if (version == candidate.staged) return candidate.get_host() != VesselId();
  return reveals_pair_write(candidate.staged, version);
}

bool is_membership_change(const Candidate& candidate) {
  return candidate.is_in_view != (candidate.staged != nullptr);
}

bool is_unsettled(const Candidate& candidate, UniverseTime time) {
  return !candidate.is_dormant(time) &&
         (!candidate.cursor.is_exact() || candidate.cursor.get_blocked_pair_time());
}

bool is_unneeded(const Candidate* candidate) {
  return !candidate->is_required && !candidate->is_scene_member();
}

}  // namespace

std::unique_ptr<Candidate> CandidateSet::create_candidate(HeldVessel& vessel) {
  auto candidate = std::make_unique<Candidate>(vessel, schedule_);
  by_schedule_index_.resize(schedule_.get_entries().size());
  by_schedule_index_[candidate->cursor.get_schedule_index()] = candidate.get();
  return candidate;
}

Candidate* CandidateSet::find_candidate(VesselId vessel) {
  const auto found = candidates_.find(vessel);
  return found == candidates_.end() ? nullptr : found->second.get();
}

bool CandidateSet::follow_scene(const SubscriptionPtr& scene) {
  const bool is_replaced = scene != scene_;
  if (is_replaced) {
    previous_scenes_.push_back(std::exchange(scene_, scene));
    member_count_ = 0;
    for (auto& [vessel, candidate] : candidates_) candidate->first_contact = kEndOfTime;
  }
  if (!scene || member_count_ == scene->members.size()) return is_replaced;
  for (; member_count_ < scene->members.size(); ++member_count_) {
    const Subscription::Member& member = scene->members[member_count_];
    std::unique_ptr<Candidate>& candidate = candidates_[member.vessel->id];
    if (!candidate) candidate = create_candidate(*member.vessel);
    candidate->first_contact = std::min(candidate->first_contact, member.first_contact);
  }
  return true;
}

Candidate& CandidateSet::require_vessel(VesselId vessel, UniverseTime time, bool needs_watch) {
  std::unique_ptr<Candidate>& candidate = candidates_[vessel];
  const bool is_watched =
      candidate && candidate->watch && time < candidate->watch->tube.interval.end;
  if (!needs_watch && candidate && candidate->is_scene_member()) {
    if (!is_watched) candidate->watch.reset();
  } else if (!is_watched) {
    SubscriptionPtr watch = context_.subscriptions.watch_vessel(vessel, time);
    if (!candidate) candidate = create_candidate(*watch->members[0].vessel);
    candidate->watch = std::move(watch);
  }
  candidate->is_required = true;
  return *candidate;
}

void CandidateSet::prune_candidates() {
  std::erase_if(unsettled_, is_unneeded);
  std::erase_if(changed_, is_unneeded);
  erase_if(candidates_, [&](const auto& entry) {
    Candidate& candidate = *entry.second;
    if (!is_unneeded(&candidate)) {
      if (!candidate.is_required) candidate.watch.reset();
      return false;
    }
    if (candidate.staged) departed_.push_back(candidate.staged);
    return true;
  });
  previous_scenes_.clear();
}

void CandidateSet::note_candidate(Candidate& candidate, UniverseTime time) {
  schedule_.get_entries()[candidate.cursor.get_schedule_index()] =
      candidate.is_dormant(time)
          ? candidate.first_contact
          : std::min(candidate.cursor.get_due_time(), candidate.motion_due_time);
  candidate.cursor.set_shown(candidate.is_in_view);
  if (is_unsettled(candidate, time) && !std::exchange(candidate.is_listed_unsettled, true)) {
    unsettled_.push_back(&candidate);
  }
  note_change(candidate);
}

void CandidateSet::note_change(Candidate& candidate) {
  if (candidate.has_change() && !std::exchange(candidate.is_listed_changed, true)) {
    changed_.push_back(&candidate);
  }
}

CursorSummary CandidateSet::summarize_cursors(UniverseTime time) {
  CursorSummary summary;
  std::erase_if(unsettled_, [&](Candidate* candidate) {
    candidate->is_listed_unsettled = is_unsettled(*candidate, time);
    if (candidate->is_listed_unsettled) summary.add_cursor(candidate->cursor);
    return !candidate->is_listed_unsettled;
  });
  return summary;
}

UniverseTime CandidateSet::get_due_time() const {
  return schedule_.get_entries().empty() ? kEndOfTime : std::ranges::min(schedule_.get_entries());
}

bool CandidateSet::has_pair_change() const {
  return std::ranges::any_of(changed_,
                             [](const Candidate* candidate) { return is_pair_change(*candidate); });
}

void CandidateSet::stage_changes(ViewWriter& writer, bool allows_pair_changes,
                                 std::optional<double> cut_distance_m) {
  // A partial change of membership could exceed max_view_size or contradict the cut distance.
  const bool is_cut = has_staged_cut_ || cut_distance_m.has_value();
  const bool allows_membership_changes =
      allows_pair_changes || std::ranges::none_of(changed_, [&](const Candidate* candidate) {
        return is_membership_change(*candidate) && (is_cut || !candidate->is_in_view) &&
               is_pair_change(*candidate);
      });
  if (allows_membership_changes) {
    for (const HeldVersionPtr& version : departed_) {
      writer.change_version(version->vessel, version, nullptr);
    }
    departed_.clear();
    writer.set_cut_distance(cut_distance_m);
    has_staged_cut_ = cut_distance_m.has_value();
  }
  std::erase_if(changed_, [&](Candidate* candidate) {
    if (!allows_pair_changes && is_pair_change(*candidate)) return false;
    if (!allows_membership_changes && is_membership_change(*candidate)) return false;
    candidate->is_listed_changed = false;
    if (!candidate->has_change()) return true;
    HeldVersionPtr next = candidate->is_in_view ? candidate->cursor.get_version() : nullptr;
    HeldVersionPtr previous = std::exchange(candidate->staged, next);
    writer.change_version(candidate->cursor.get_vessel(), std::move(previous), std::move(next));
    return true;
  });
}

void CandidateSet::stage_empty_view(ViewWriter& writer) {
  for (auto& [vessel, candidate] : candidates_) {
    candidate->is_in_view = false;
    note_change(*candidate);
  }
  stage_changes(writer, true, std::nullopt);
}

}  // namespace subspace
