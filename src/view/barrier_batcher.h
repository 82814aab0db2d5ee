#pragma once

#include "view/subscriptions.h"

namespace subspace {

// Sends one barrier at a time down all feeds, on behalf of every landing that waits.
class BarrierBatcher {
 public:
  BarrierBatcher(EventLoop& loop, FeedSet& feeds, Subscriptions& subscriptions);

  // This barrier has not been sent, so it follows every write acknowledged until now.
  uint64_t get_next_barrier_id() const { return next_.barrier_id(); }

  // Returns true if `subscription` is loaded and reflects barrier `barrier_id`. Otherwise it
  // requests what is missing, and notifies `waiter` when the answer may have changed.
  bool confirm_subscription(Subscription& subscription, uint64_t barrier_id, Waiter& waiter);

  // Call it after an update that passed a barrier or loaded a subscription.
  void on_feed_progress();
  void on_feed_opened(Feed& feed);

 private:
  void schedule_barrier();
  void send_barrier();

  EventLoop& loop_;
  FeedSet& feeds_;
  Subscriptions& subscriptions_;
  internal::FeedBarrier next_;
  std::optional<internal::FeedBarrier> in_flight_;
  MonotonicTime earliest_send_time_;
  Signal progress_signal_;
  Timer send_timer_;
};

}  // namespace subspace
