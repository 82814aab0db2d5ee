#include "view/player/landing_queue.h"

#include "common/path_counter.h"

namespace subspace {

void LandingQueue::Permit::enter_queue(LandingQueue& queue) {
  leave_queue();
  queue_ = &queue;
  expiry_ = MonotonicTime::max();
  if (queue.waiting_.empty()) queue.grant_timer_.start(0ms);
  queue.waiting_.push_back(*this);
}

void LandingQueue::Permit::leave_queue() {
  if (is_waiting()) {
    queue_->waiting_.erase(queue_->waiting_.iterator_to(*this));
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
    Permit& permit = waiting_.front();
    waiting_.pop_front();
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
