#include "scene/loading/radius_search.h"

#include <cmath>

#include "common/path_counter.h"

namespace subspace {
namespace {

constexpr int kMaxQueryCount = 6;
// The accepted member counts, as multiples of the limit.
constexpr double kMinFill = 0.85;
constexpr double kMaxFill = 1.4;
constexpr double kMinUsefulRadiusM = 1;
// Of the contacts of a larger radius.
constexpr double kMaxRemainingShare = 0.9;
constexpr size_t kRaisedLimitFactor = 3;

}  // namespace

bool RadiusSearch::is_limit_unattainable(const SceneContacts& result) const {
  const auto count = static_cast<double>(result.contacts.size());
  if (result.radius_m < kMinUsefulRadiusM) return result.contacts.size() >= member_limit_;
  return query_count_ > 0 && count > kMaxFill * static_cast<double>(member_limit_) &&
         count > kMaxRemainingShare * static_cast<double>(contacts_.size());
}

void RadiusSearch::add_result(SceneContacts result) {
  if (may_raise_limit_ && is_limit_unattainable(result)) {
    SUBSPACE_COUNT_PATH("scene_limit_raised");
    *this = {full_radius_m_, kRaisedLimitFactor * result.contacts.size(), false};
    return;
  }
  const auto member_limit = static_cast<double>(member_limit_);
  if (++query_count_ == 1 ||
      static_cast<double>(result.contacts.size()) >= kMinFill * member_limit) {
    radius_m_ = result.radius_m;
    contacts_ = std::move(result.contacts);
  } else {
    sparse_radius_m_ = result.radius_m;
  }

  const double fill = static_cast<double>(contacts_.size()) / member_limit;
  if (fill <= kMaxFill || query_count_ == kMaxQueryCount) {
    next_radius_m_.reset();
    return;
  }
  // The estimate is exact for vessels that are spread evenly over a surface.
  const double estimate_m = radius_m_ * std::sqrt((kMinFill + kMaxFill) / 2 / fill);
  next_radius_m_ = sparse_radius_m_ > 0 ? std::sqrt(sparse_radius_m_ * radius_m_) : estimate_m;
}

}  // namespace subspace
