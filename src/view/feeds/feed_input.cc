#include "view/feeds/feed_input.h"

#include <algorithm>
#include <utility>

namespace subspace {
namespace {

constexpr Duration kTargetInputWait = 20ms;
constexpr uint32_t kMaxUpdatesPerCredit = 256;

}  // namespace

void FeedInput::push_update(std::unique_ptr<internal::FeedUpdate> update, MonotonicTime now) {
  queued_run_bytes_ += update->runs().size();
  entries_.push_back({std::move(update), now});
}

std::unique_ptr<internal::FeedUpdate> FeedInput::pop_update(MonotonicTime now) {
  Entry entry = std::move(entries_.front());
  entries_.pop_front();
  queued_run_bytes_ -= entry.update->runs().size();
  applied_run_bytes_ += entry.update->runs().size();
  ++applied_update_count_;
  min_wait_ = std::min(min_wait_, now - entry.arrival_time);
  return std::move(entry.update);
}

// A lane without credit has a whole window outstanding, so this cannot leave it waiting for ever.
bool FeedInput::is_credit_due() const {
  return applied_run_bytes_ >= window_bytes_ / 2 || applied_update_count_ >= kMaxUpdatesPerCredit;
}

internal::FeedCredit FeedInput::take_credit() {
  const bool has_standing_queue = std::exchange(min_wait_, Duration::max()) > kTargetInputWait;
  const uint32_t scaled_bytes = window_bytes_ / 8 * (has_standing_queue ? 5 : 9);
  window_bytes_ = std::min(std::max(scaled_bytes, kMinFeedWindowBytes), max_window_bytes_);
  applied_run_bytes_ = 0;
  internal::FeedCredit credit;
  credit.set_applied_update_count(std::exchange(applied_update_count_, 0));
  credit.set_window_bytes(window_bytes_);
  return credit;
}

}  // namespace subspace
