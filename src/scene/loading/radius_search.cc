#include "scene/loading/radius_search.h"

#include <cmath>

namespace subspace {
namespace {

constexpr int kMaxQueryCount = 6;
// The accepted member counts, as multiples of the limit.
constexpr double kMinFill = 0.85;
constexpr double kMaxFill = 1.4;

}  // namespace

void RadiusSearch::add_result(SceneContacts result) {
  if (++query_count_ == 1 ||
      static_cast<double>(result.contacts.size()) >= kMinFill * member_limit_) {
    radius_m_ = result.radius_m;
    contacts_ = std::move(result.contacts);
  } else {
    sparse_radius_m_ = result.radius_m;
  }

  const double fill = static_cast<double>(contacts_.size()) / member_limit_;
  if (fill <= kMaxFill || query_count_ == kMaxQueryCount) {
    next_radius_m_.reset();
    return;
  }
  // The estimate is exact for vessels that are spread evenly over a surface.
  const double estimate_m = radius_m_ * std::sqrt((kMinFill + kMaxFill) / 2 / fill);
  next_radius_m_ = sparse_radius_m_ > 0 ? std::sqrt(sparse_radius_m_ * radius_m_) : estimate_m;
}

}  // namespace subspace
