#include "view/player/landing_queue.h"

#include <algorithm>

#include "common/path_counter.h"

namespace subspace {

void LandingQueue::Permit::enter_queue(LandingQueue& queue, uint64_t site_key) {
  leave_queue();
  queue_ = &queue;
  site_key_ = site_key;
  expiry_ = MonotonicTime::max();
  queue.add_waiting_permit(*this);
}

void LandingQueue::Permit::leave_queue() {
  if (is_waiting()) {
    queue_->remove_waiting_permit(*this);
  } else if (is_linked()) {
    queue_->granted_.erase(queue_->granted_.iterator_to(*this));
    if (!queue_->waiting_.empty()) queue_->grant_timer_.start(0ms);
  }
  queue_ = nullptr;
}

LandingQueue::LandingQueue(EventLoop& loop, size_t capacity, Duration permit_timeout)
    : loop_(loop),
      capacity_(capacity),
      permit_timeout_(permit_timeout),
      grant_timer_(loop, [this] { grant_permits(); }) {}

void LandingQueue::add_waiting_permit(Permit& permit) {
  if (waiting_.empty()) grant_timer_.start(0ms);
  Site& site = sites_[permit.site_key_];
  ++site.waiting_count;
  permit.turn_ = site.last_turn = std::max(site.last_turn, granted_turn_) + 1;
  waiting_.insert(permit);
}

void LandingQueue::remove_waiting_permit(Permit& permit) {
  waiting_.erase(waiting_.iterator_to(permit));
  if (--sites_.at(permit.site_key_).waiting_count == 0) sites_.erase(permit.site_key_);
}

void LandingQueue::grant_permits() {
  const MonotonicTime now = loop_.get_time();
  while (!granted_.empty() && granted_.front().expiry_ <= now) {
    Permit& permit = granted_.front();
    granted_.pop_front();
    if (now >= permit.renewal_deadline_ || permit.is_stalled_()) continue;
    permit.expiry_ = now + kPermitTimeout;
    granted_.push_back(permit);
  }
  while (!waiting_.empty() && granted_.size() < capacity_) {
    Permit& permit = *waiting_.begin();
    remove_waiting_permit(permit);
    granted_turn_ = permit.turn_;
    granted_.push_back(permit);
    permit.expiry_ = now + kPermitTimeout;
    permit.renewal_deadline_ = now + permit_timeout_;
    permit.on_granted_();
  }
  if (waiting_.empty()) return;
  SUBSPACE_COUNT_PATH("landing_queued");
  grant_timer_.start(granted_.front().expiry_ - now);
}

}  // namespace subspace
