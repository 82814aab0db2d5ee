#include "scene/stream/member.h"

#include <algorithm>

#include "common/prefetch.h"
#include "feed/lag_bounds.h"

namespace subspace {
namespace {

// A gateway that has the head still has the live versions of about this long before it.
constexpr Milliseconds kAssumedRetention = 500ms;

}  // namespace

Member::Change Member::add_membership(const SceneMembership& membership) {
  const auto position = find_position(membership.subscription_id);
  if (position != memberships_.end() && position->subscription_id == membership.subscription_id) {
    if (position->first_contact <= membership.first_contact) return Change::kNone;
    position->first_contact = membership.first_contact;
    return Change::kEarlierContact;
  }
  memberships_.insert(position, membership);
  visibility_end_ = kStartOfTime;
  lower_size_class(membership.size_class);
  return Change::kAdded;
}

void Member::remove_membership(uint64_t subscription_id) {
  const auto position = find_position(subscription_id);
  const std::optional<SizeClass> removed_class = position->size_class;
  memberships_.erase(position);
  visibility_end_ = kStartOfTime;
  if (removed_class == size_class_) {
    size_class_.reset();
    for (size_t index = 0; index < memberships_.size() && size_class_ != removed_class; ++index)
      lower_size_class(memberships_[index].size_class);
  }
  if (has_memberships()) return;
  sent_head_stamp.reset();
  unsent = {};
}

void Member::prefetch_memberships() const { prefetch_object(memberships_.data()); }

void Member::mark_contact_unsent(uint64_t subscription_id) {
  find_position(subscription_id)->is_contact_unsent = true;
  has_unsent_contacts_ = true;
}

bool Member::has_sent_versions(UniverseTime time) const {
  return sent_head_stamp && *sent_head_stamp <= time + kAssumedRetention;
}

Member::Memberships::iterator Member::find_position(uint64_t subscription_id) {
  return std::ranges::lower_bound(memberships_, subscription_id, {},
                                  &SceneMembership::subscription_id);
}

void Member::update_visibility(UniverseTime stamp) {
  visibility_ = Visibility::kAfterAllWindows;
  visibility_end_ = kEndOfTime;
  for (const SceneMembership& membership : memberships_) {
    if (stamp + lag::kMinCorrectionLead < membership.window.start) {
      visibility_ = Visibility::kBeforeWindow;
      visibility_end_ =
          std::min(visibility_end_, membership.window.start - lag::kMinCorrectionLead);
    } else if (stamp < membership.window.end) {
      visibility_ = Visibility::kInWindow;
      visibility_end_ = membership.window.end;
      return;
    }
  }
}

void Member::lower_size_class(std::optional<SizeClass> size_class) {
  if (size_class) size_class_ = std::min(*size_class, size_class_.value_or(kMaxSizeClass));
}

}  // namespace subspace
