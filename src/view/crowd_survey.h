#pragma once

#include <span>

#include "view/candidate_set.h"

namespace subspace {

// One reading of the members of a crowd that may be in a view.
struct CrowdSurvey {
  std::span<const Subscription::Member> members;
  // Ascending indexes of `members`: all that may be within `radius_m` before `expiry`.
  std::vector<uint32_t> indexes;
  const MotionSample& focus;
  double radius_m = 0;
  // A member with an event up to this time is not sampled.
  UniverseTime expiry;
};

// Follows CandidateSet::reset_members(). Far members that only send updates become samples, and all
// others candidates.
void apply_survey(ViewContext& context, CrowdSurvey survey, CandidateSet& candidates);

}  // namespace subspace
