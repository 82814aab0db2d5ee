#include "view/candidate_set.h"

namespace subspace {
namespace {

bool is_pair_change(const Candidate& candidate) {
  return candidate.is_in_view && candidate.has_change() &&
         reveals_pair_write(candidate.staged, candidate.cursor.get_version());
}

}  // namespace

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
    if (!candidate) candidate = std::make_unique<Candidate>(*member.vessel, schedule_);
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
    if (!candidate) candidate = std::make_unique<Candidate>(*watch->members[0].vessel, schedule_);
    candidate->watch = std::move(watch);
  }
  candidate->is_required = true;
  return *candidate;
}

void CandidateSet::prune_candidates() {
  erase_if(candidates_, [&](const auto& entry) {
    Candidate& candidate = *entry.second;
    if (candidate.is_required) return false;
    if (candidate.is_scene_member()) {
      candidate.watch.reset();
      return false;
    }
    if (candidate.staged) departed_.push_back(candidate.staged);
    return true;
  });
  previous_scenes_.clear();
}

bool CandidateSet::has_pair_change() const {
  return std::ranges::any_of(candidates_,
                             [](const auto& entry) { return is_pair_change(*entry.second); });
}

bool CandidateSet::stage_changes(ViewWriter& writer, bool allows_pair_changes) {
  for (const HeldVersionPtr& version : departed_) {
    writer.change_version(version->vessel, version, nullptr);
  }
  departed_.clear();
  bool is_complete = true;
  for (auto& [vessel, candidate] : candidates_) {
    if (!candidate->has_change()) continue;
    if (!allows_pair_changes && is_pair_change(*candidate)) {
      is_complete = false;
      continue;
    }
    const HeldVersionPtr next = candidate->is_in_view ? candidate->cursor.get_version() : nullptr;
    writer.change_version(vessel, std::exchange(candidate->staged, next), next);
  }
  return is_complete;
}

void CandidateSet::stage_empty_view(ViewWriter& writer) {
  for (auto& [vessel, candidate] : candidates_) candidate->is_in_view = false;
  stage_changes(writer, false);
}

}  // namespace subspace
