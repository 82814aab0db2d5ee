#include "view/candidate_set.h"

namespace subspace {
namespace {

constexpr Milliseconds kWatchRenewalLead = 1min;
constexpr size_t kMinFreeRowsToCompact = 64;

bool is_pair_change(const Candidate* candidate) {
  // A departure counts too: a visitor has no position until its host shows the dock.
  const HeldVersionPtr& version = candidate->get_version();
  if (!candidate->has_change() || !version) return false;
  // Its host may show an undock before the visitor's own version has been fetched.
  if (version == candidate->staged) return version->is_docked;
  return reveals_pair_write(candidate->staged.get(), *version);
}

bool is_membership_change(const Candidate* candidate) {
  return candidate->is_shown() != (candidate->staged != nullptr);
}

bool is_unsettled(const Candidate& candidate, UniverseTime time) {
  return (!candidate.is_exact() || candidate.is_blocked()) && !candidate.is_dormant(time);
}

bool is_unneeded(const Candidate* candidate) {
  return !candidate->is_required && !candidate->is_scene_member();
}

}  // namespace

Candidate& CandidateSet::create_candidate(HeldVessel& vessel) {
  auto owned = std::make_unique<Candidate>(vessel, schedule_);
  Candidate& candidate = *owned;
  candidates_.resize(schedule_.get_entries().size());
  proximities_.get_rows().resize(candidates_.size());
  candidates_[candidate.get_schedule_index()] = std::move(owned);
  candidates_by_vessel_.emplace(vessel.id, &candidate);
  mark_due(candidate);
  return candidate;
}

Candidate* CandidateSet::find_candidate(VesselId vessel) {
  const auto found = candidates_by_vessel_.find(vessel);
  return found == candidates_by_vessel_.end() ? nullptr : found->second;
}

Candidate* CandidateSet::find_or_promote_vessel(VesselId vessel) {
  Candidate* candidate = find_candidate(vessel);
  if (candidate != nullptr || !samples_) return candidate;
  std::optional<std::pair<Sample, Rank>> taken = samples_->take_sample(vessel);
  if (!taken) return nullptr;
  return &promote_sample(std::move(taken->first), taken->second < proximities_.get_rank_limit());
}

SampleSet& CandidateSet::get_samples() {
  if (!samples_) samples_ = std::make_unique<SampleSet>();
  return *samples_;
}

void CandidateSet::promote_samples() {
  const std::unique_ptr<SampleSet> samples = std::move(samples_);
  if (!samples) return;
  uint32_t index = 0;
  for (Sample& sample : samples->take_samples()) {
    const bool is_shown =
        get_sample_rank(sample.distance_m, index++) < proximities_.get_rank_limit();
    // It may have a departure to stage, and be dormant in the next scene.
    if (sample.version) note_candidate(promote_sample(std::move(sample), is_shown));
  }
}

Candidate& CandidateSet::promote_sample(Sample sample, bool is_shown) {
  Candidate& candidate = create_candidate(*sample.member.vessel);
  candidate.first_contact = sample.member.first_contact;
  candidate.start_at_version(std::move(sample.version));
  candidate.staged = std::move(sample.staged);
  candidate.set_shown(is_shown);
  get_proximity(candidate) = {.distance_m = sample.distance_m, .is_in_view = is_shown};
  return candidate;
}

HeldVersionPtr CandidateSet::remove_candidate(Candidate& candidate) {
  if (candidate.is_listed_unsettled) std::erase(unsettled_, &candidate);
  if (candidate.is_listed_due) std::erase(due_, &candidate);
  if (candidate.is_listed_changed) changed_.erase(std::ranges::find(changed_, &candidate));
  if (candidate.is_listed_prunable) std::erase(prunable_, &candidate);
  HeldVersionPtr staged = std::move(candidate.staged);
  destroy_candidate(candidate);
  return staged;
}

void CandidateSet::destroy_candidate(Candidate& candidate) {
  get_proximity(candidate) = {};
  candidates_by_vessel_.erase(candidate.get_vessel());
  candidates_[candidate.get_schedule_index()].reset();
}

// Otherwise every pass over the rows would keep the cost of the largest set that there ever was.
void CandidateSet::compact_rows() {
  std::vector<Proximity>& rows = proximities_.get_rows();
  std::erase(candidates_, nullptr);
  for (uint32_t index = 0; index < candidates_.size(); ++index) {
    Candidate& candidate = *candidates_[index];
    rows[index] = get_proximity(candidate);
    schedule_.move_entry(candidate.get_schedule_index(), index);
    candidate.set_schedule_index(index);
  }
  rows.resize(candidates_.size());
  schedule_.truncate_entries(candidates_.size());
}

std::vector<uint32_t> CandidateSet::select_vessels() {
  return proximities_.select_vessels(samples_ ? samples_->get_ranks() : std::span<const Rank>());
}

void CandidateSet::reset_members(SubscriptionPtr scene) {
  scenes_.push_back(std::move(scene));
  are_members_reset_ = true;
  for (const auto& candidate : candidates_) {
    if (candidate) candidate->first_contact = kEndOfTime;
  }
}

void CandidateSet::add_members(std::span<const Subscription::Member> members) {
  constexpr size_t kPrefetchDistance = 8;
  if (members.size() > candidates_by_vessel_.size()) candidates_by_vessel_.reserve(members.size());
  for (size_t index = 0; index < members.size(); ++index) {
    if (index + kPrefetchDistance < members.size())
      prefetch_object(members[index + kPrefetchDistance].vessel);
    const auto [vessel, first_contact] = members[index];
    Candidate* candidate = find_or_promote_vessel(vessel->id);
    if (candidate == nullptr) candidate = &create_candidate(*vessel);
    candidate->first_contact = std::min(candidate->first_contact, first_contact);
    if (candidate->was_dormant) mark_due(*candidate);
  }
}

bool CandidateSet::retain_member(const Subscription::Member& member) {
  Candidate* candidate = find_candidate(member.vessel->id);
  if (candidate == nullptr || candidate->is_required) return false;
  candidate->first_contact = member.first_contact;
  if (candidate->was_dormant) mark_due(*candidate);
  return true;
}

Candidate& CandidateSet::require_vessel(VesselId vessel, bool needs_watch) {
  Candidate* candidate = find_or_promote_vessel(vessel);
  if (needs_watch || candidate == nullptr || !candidate->is_scene_member()) {
    SubscriptionPtr& watch = watches_[vessel];
    if (!watch || schedule_.get_time() + kWatchRenewalLead >= watch->tube.interval.end)
      watch = context_.subscriptions.watch_vessel(vessel, schedule_.get_time());
    if (candidate == nullptr) candidate = &create_candidate(*watch->members[0].vessel);
  }
  candidate->is_required = true;
  mark_prunable(*candidate);
  return *candidate;
}

void CandidateSet::mark_prunable(Candidate& candidate) {
  if (candidate.is_listed_prunable) return;
  candidate.is_listed_prunable = true;
  prunable_.push_back(&candidate);
}

std::span<Candidate* const> CandidateSet::clear_requirements() {
  if (std::exchange(are_members_reset_, false)) {
    for (const auto& candidate : candidates_) {
      if (candidate && candidate->is_dormant(schedule_.get_time())) mark_prunable(*candidate);
    }
  }
  for (Candidate* candidate : prunable_) candidate->is_required = false;
  return prunable_;
}

void CandidateSet::prune_candidates() {
  std::erase_if(unsettled_, is_unneeded);
  std::erase_if(due_, is_unneeded);
  changed_.erase(std::remove_if(changed_.begin(), changed_.end(), is_unneeded), changed_.end());
  std::erase_if(prunable_, [this](Candidate* candidate) {
    if (!is_unneeded(candidate)) {
      if (candidate->was_dormant != candidate->is_dormant(schedule_.get_time()))
        mark_due(*candidate);
      candidate->is_listed_prunable = candidate->is_required;
      return !candidate->is_listed_prunable;
    }
    if (candidate->staged) departed_.push_back(std::move(candidate->staged));
    destroy_candidate(*candidate);
    return true;
  });
  if (candidates_.size() >= candidates_by_vessel_.size() * 3 / 2 + kMinFreeRowsToCompact)
    compact_rows();
  erase_if(watches_, [&](const auto& entry) {
    const Candidate* candidate = find_candidate(entry.first);
    return candidate == nullptr || !candidate->is_required;
  });
  if (!scenes_.empty()) scenes_.erase(scenes_.begin(), scenes_.end() - 1);
}

void CandidateSet::mark_due(Candidate& candidate) {
  if (candidate.is_listed_due) return;
  candidate.is_listed_due = true;
  due_.push_back(&candidate);
}

void CandidateSet::mark_surveyed_candidates() {
  const std::vector<UniverseTime>& entries = schedule_.get_entries();
  UniverseTime next_time = kEndOfTime;
  absl::InlinedVector<uint32_t, 64> indexes;
  for (uint32_t index = 0; index < entries.size(); ++index) {
    if (entries[index] <= schedule_.get_time()) {
      indexes.push_back(index);
      prefetch_object(&candidates_[index]);
    } else {
      next_time = std::min(next_time, entries[index]);
    }
  }
  for (const uint32_t index : indexes) prefetch_object(candidates_[index].get());
  for (const uint32_t index : indexes) mark_due(*candidates_[index]);
  schedule_.request_survey(next_time);
}

void CandidateSet::mark_shifted_candidates(double shift_m) {
  // Rounded like the limits, or a candidate with a tiny margin would be due for ever.
  const auto rounded_m = static_cast<float>(shift_m);
  if (rounded_m <= max_shift_m_) return;
  float next_shift_m = kInfiniteDistance;
  const std::span<const Proximity> rows = proximities_.get_rows();
  for (size_t index = 0; index < rows.size(); ++index) {
    // Most rows fail this one comparison, which no earlier iteration delays.
    if (rows[index].max_shift_m >= next_shift_m) continue;
    if (rows[index].max_shift_m < rounded_m) {
      mark_due(*candidates_[index]);
    } else {
      next_shift_m = rows[index].max_shift_m;
    }
  }
  max_shift_m_ = next_shift_m;
}

void CandidateSet::mark_unblocked_candidates() {
  for (Candidate* candidate : unsettled_) {
    if (candidate->is_unblocked(context_.feeds.get_horizon())) mark_due(*candidate);
  }
}

void CandidateSet::set_max_shift(const Candidate& candidate, double shift_m) {
  get_proximity(candidate).max_shift_m = static_cast<float>(shift_m);
  max_shift_m_ = std::min(max_shift_m_, static_cast<float>(shift_m));
}

void CandidateSet::note_candidate(Candidate& candidate) {
  if (!candidate.is_listed_unsettled && is_unsettled(candidate, schedule_.get_time())) {
    candidate.is_listed_unsettled = true;
    unsettled_.push_back(&candidate);
  }
  if (!candidate.is_listed_changed && candidate.has_change()) {
    candidate.is_listed_changed = true;
    changed_.push_back(&candidate);
  }
}

CursorSummary CandidateSet::summarize_cursors() {
  CursorSummary summary;
  std::erase_if(unsettled_, [&](Candidate* candidate) {
    candidate->is_listed_unsettled = is_unsettled(*candidate, schedule_.get_time());
    if (candidate->is_listed_unsettled) summary.add_cursor(*candidate);
    return !candidate->is_listed_unsettled;
  });
  return summary;
}

bool CandidateSet::has_pair_change() const {
  return std::ranges::any_of(changed_, is_pair_change) || has_sample_pair_change();
}

bool CandidateSet::has_sample_pair_change() const {
  return samples_ && samples_->has_pair_change(proximities_.get_rank_limit());
}

void CandidateSet::stage_changes(ViewWriter& writer, bool allows_pair_changes) {
  // A partial change of membership could exceed max_view_size or contradict the cut distance.
  const std::optional<double> cut_distance_m = proximities_.get_cut_distance();
  const bool is_cut = has_staged_cut_ || cut_distance_m.has_value();
  const auto is_withheld = [&](const Candidate* candidate) {
    return is_membership_change(candidate) && (is_cut || !candidate->is_shown()) &&
           is_pair_change(candidate);
  };
  // An undocking visitor has no position until both versions are known, but may still be cut.
  const bool ends_cut = has_staged_cut_ && !cut_distance_m;
  const bool allows_membership_changes =
      allows_pair_changes || (!ends_cut && std::ranges::none_of(changed_, is_withheld) &&
                              !(is_cut && has_sample_pair_change()));
  const bool may_repeat_vessels = writer.has_versions() || !departed_.empty();
  if (allows_membership_changes) {
    for (HeldVersionPtr& version : departed_) writer.change_version(std::move(version), nullptr);
    departed_.clear();
    writer.set_cut_distance(cut_distance_m);
    has_staged_cut_ = cut_distance_m.has_value();
  }
  const auto stage = [&](Candidate* candidate) {
    if (!allows_pair_changes && is_pair_change(candidate)) return false;
    if (!allows_membership_changes && is_membership_change(candidate)) return false;
    candidate->is_listed_changed = false;
    if (!candidate->has_change()) return true;
    HeldVersionPtr next = candidate->is_shown() ? candidate->get_version() : nullptr;
    HeldVersionPtr previous = std::exchange(candidate->staged, next);
    writer.change_version(std::move(previous), std::move(next));
    return true;
  };
  changed_.erase(std::remove_if(changed_.begin(), changed_.end(), stage), changed_.end());
  // Only clear() returns to the inline storage.
  if (changed_.empty()) changed_.clear();
  if (samples_) {
    samples_->stage_changes(writer, proximities_.get_rank_limit(), allows_pair_changes,
                            allows_membership_changes);
  }
  if (may_repeat_vessels) writer.coalesce_changes();
}

void CandidateSet::stage_empty_view(ViewWriter& writer) {
  promote_samples();
  for (const auto& candidate : candidates_) {
    if (candidate && candidate->staged) departed_.push_back(std::move(candidate->staged));
  }
  const bool may_repeat_vessels = writer.has_versions();
  for (HeldVersionPtr& version : departed_) writer.change_version(std::move(version), nullptr);
  if (may_repeat_vessels) writer.coalesce_changes();
}

}  // namespace subspace
