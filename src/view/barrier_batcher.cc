#include "view/barrier_batcher.h"

namespace subspace {
namespace {

// Each barrier costs a ReadIndex round on every shard.
constexpr Duration kMinBarrierInterval = 48ms;

}  // namespace

BarrierBatcher::BarrierBatcher(EventLoop& loop, FeedSet& feeds, Subscriptions& subscriptions)
    : loop_(loop),
      feeds_(feeds),
      subscriptions_(subscriptions),
      send_timer_(loop, [this] { send_barrier(); }) {
  next_.set_barrier_id(1);
}

bool BarrierBatcher::confirm_subscription(Subscription& subscription, uint64_t barrier_id,
                                          Waiter& waiter) {
  if (subscription.is_scene()) {
    // A scene omits a visitor that docked before it loaded. Only a later barrier ensures that the
    // host's feed has reported that dock.
    if (subscription.loaded_barrier_id == 0 && !subscriptions_.is_loaded(subscription)) {
      progress_signal_.add_waiter(waiter);
      return false;
    }
    if (subscription.loaded_barrier_id == 0) subscription.loaded_barrier_id = next_.barrier_id();
    barrier_id = std::max(barrier_id, subscription.loaded_barrier_id);
  }
  if (subscription.confirmed_barrier_id >= barrier_id) {
    if (subscriptions_.is_loaded(subscription)) return true;
  } else if (subscription.named_barrier_id < barrier_id) {
    subscription.named_barrier_id = next_.barrier_id();
    next_.add_subscription_ids(subscription.id);
    schedule_barrier();
  }
  progress_signal_.add_waiter(waiter);
  return false;
}

void BarrierBatcher::on_feed_progress() {
  if (in_flight_ && feeds_.get_passed_barrier_id() >= in_flight_->barrier_id()) {
    for (const uint64_t id : in_flight_->subscription_ids()) {
      if (Subscription* subscription = subscriptions_.find_subscription(id)) {
        subscription->confirmed_barrier_id = in_flight_->barrier_id();
      }
    }
    in_flight_.reset();
    schedule_barrier();
  }
  progress_signal_.notify_all();
}

void BarrierBatcher::on_feed_opened(Feed& feed) {
  if (in_flight_) *feeds_.get_request(feed).mutable_barrier() = *in_flight_;
}

void BarrierBatcher::schedule_barrier() {
  if (in_flight_ || next_.subscription_ids().empty() || send_timer_.is_running()) return;
  send_timer_.start(std::max(earliest_send_time_ - loop_.get_time(), Duration(0)));
}

void BarrierBatcher::send_barrier() {
  in_flight_ = std::exchange(next_, {});
  next_.set_barrier_id(in_flight_->barrier_id() + 1);
  earliest_send_time_ = loop_.get_time() + kMinBarrierInterval;
  for (auto& [id, feed] : feeds_.get_feeds()) on_feed_opened(feed);
}

}  // namespace subspace
