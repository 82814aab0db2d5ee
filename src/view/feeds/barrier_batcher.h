#pragma once

#include <map>
#include <vector>

#include "view/feeds/subscriptions.h"

namespace subspace {

// Sends barriers down all feeds, each on behalf of every landing that waits. Each
// subscription is confirmed by itself, so a large scene delays no other landing.
class BarrierBatcher {
 public:
  BarrierBatcher(EventLoop& loop, FeedSet& feeds, Subscriptions& subscriptions);

  // This barrier has not been sent, so it follows every write acknowledged until now.
  uint64_t get_next_barrier_id() const { return last_barrier_id_ + 1; }

  // Returns true if `subscription` is loaded and reflects barrier `barrier_id`. Otherwise it
  // requests what is missing, and notifies `waiter` when the answer may have changed.
  bool confirm_subscription(Subscription& subscription, uint64_t barrier_id, Waiter& waiter);

  void apply_confirmations(const Feed& feed, const internal::FeedUpdate& update);
  // Call it when a subscription may have loaded.
  void on_feed_progress() { progress_signal_.notify_all(); }
  void on_feed_opened(Feed& feed);
  void on_shards_excluded();

 private:
  // By subscription id and barrier id: the feeds that have yet to confirm.
  using AwaitedFeeds = std::map<std::pair<uint64_t, uint64_t>, std::vector<uint64_t>>;

  void request_confirmation(AwaitedFeeds::value_type& entry, Feed& feed);
  // Erases `entry` if it is confirmed or its subscription has closed. Returns the next one.
  AwaitedFeeds::iterator finish_if_confirmed(AwaitedFeeds::iterator entry);
  bool can_send_barrier() const;
  void schedule_barrier();
  void send_barrier();

  EventLoop& loop_;
  FeedSet& feeds_;
  Subscriptions& subscriptions_;
  uint64_t last_barrier_id_ = 0;
  std::vector<uint64_t> next_subscription_ids_;
  AwaitedFeeds awaited_feeds_;
  MonotonicTime earliest_send_time_;
  Signal progress_signal_;
  Timer send_timer_;
};

}  // namespace subspace
