#include "view/feeds/barrier_batcher.h"

#include <algorithm>

#include "feed/lag_bounds.h"

namespace subspace {
namespace {

// With one, a landing would wait for the slowest feed once more, to pass the previous barrier.
constexpr uint64_t kMaxBarriersInFlight = 8;

}  // namespace

BarrierBatcher::BarrierBatcher(EventLoop& loop, FeedSet& feeds, Subscriptions& subscriptions)
    : loop_(loop),
      feeds_(feeds),
      subscriptions_(subscriptions),
      send_timer_(loop, [this] { send_barrier(); }) {}

bool BarrierBatcher::confirm_subscription(Subscription& subscription, uint64_t barrier_id,
                                          Waiter& waiter) {
  Signal& signal = feeds_.covers_all_shards() ? subscription.progress_signal : progress_signal_;
  if (subscription.is_scene()) {
    // A scene omits a visitor that docked before it loaded. Only a later barrier ensures that the
    // host's feed has reported that dock.
    if (subscription.loaded_barrier_id == 0 && !subscriptions_.is_loaded(subscription)) {
      signal.add_waiter(waiter);
      return false;
    }
    if (subscription.loaded_barrier_id == 0) subscription.loaded_barrier_id = get_next_barrier_id();
    barrier_id = std::max(barrier_id, subscription.loaded_barrier_id);
  }
  if (subscription.confirmed_barrier_id >= barrier_id) {
    if (subscriptions_.is_loaded(subscription)) return true;
  } else if (subscription.named_barrier_id < barrier_id) {
    subscription.named_barrier_id = get_next_barrier_id();
    // While a shard is unreachable, subscriptions come and go and no barrier is sent.
    if (next_subscription_ids_.size() > 2 * subscriptions_.get_size()) {
      std::erase_if(next_subscription_ids_, [this](uint64_t id) {
        return subscriptions_.find_subscription(id) == nullptr;
      });
    }
    next_subscription_ids_.push_back(subscription.id);
    schedule_barrier();
  }
  signal.add_waiter(waiter);
  return false;
}

void BarrierBatcher::apply_confirmations(const Feed& feed, const internal::FeedUpdate& update) {
  for (int index = 0; index < update.confirmed_subscription_ids_size(); ++index) {
    const uint64_t id = update.confirmed_subscription_ids(index);
    const auto end = awaited_feeds_.upper_bound({id, update.confirmed_barrier_ids(index)});
    for (auto entry = awaited_feeds_.lower_bound({id, 0}); entry != end;) {
      std::erase(entry->second, feed.id);
      entry = finish_if_confirmed(entry);
    }
  }
  if (update.passed_barrier_id() != 0) schedule_barrier();
}

void BarrierBatcher::on_feed_opened(Feed& feed) {
  feeds_.get_request(feed).mutable_barrier()->set_barrier_id(last_barrier_id_);
  for (auto entry = awaited_feeds_.begin(); entry != awaited_feeds_.end();) {
    std::erase_if(entry->second, [this](uint64_t id) { return feeds_.find_feed(id) == nullptr; });
    request_confirmation(*entry, feed);
    entry = finish_if_confirmed(entry);
  }
}

void BarrierBatcher::on_shards_excluded() {
  for (auto entry = awaited_feeds_.begin(); entry != awaited_feeds_.end();) {
    std::erase_if(entry->second, [this](uint64_t id) { return feeds_.find_feed(id) == nullptr; });
    entry = finish_if_confirmed(entry);
  }
  schedule_barrier();
  on_feed_progress();
}

void BarrierBatcher::request_confirmation(AwaitedFeeds::value_type& entry, Feed& feed) {
  const Subscription* subscription = subscriptions_.find_subscription(entry.first.first);
  if (subscription == nullptr || !subscriptions_.belongs_on_feed(*subscription, feed)) return;
  feeds_.get_request(feed).mutable_barrier()->add_subscription_ids(subscription->id);
  entry.second.push_back(feed.id);
}

BarrierBatcher::AwaitedFeeds::iterator BarrierBatcher::finish_if_confirmed(
    AwaitedFeeds::iterator entry) {
  const auto [id, barrier_id] = entry->first;
  if (Subscription* subscription = subscriptions_.find_subscription(id)) {
    if (!entry->second.empty() || !feeds_.covers_all_shards()) return std::next(entry);
    subscription->confirmed_barrier_id = std::max(subscription->confirmed_barrier_id, barrier_id);
    subscription->progress_signal.notify_all();
    progress_signal_.notify_all();
  }
  return awaited_feeds_.erase(entry);
}

bool BarrierBatcher::can_send_barrier() const {
  return last_barrier_id_ < feeds_.get_passed_barrier_id() + kMaxBarriersInFlight;
}

void BarrierBatcher::schedule_barrier() {
  if (next_subscription_ids_.empty() || send_timer_.is_running() || !can_send_barrier()) return;
  const Duration delay = feeds_.is_busy() ? earliest_send_time_ - loop_.get_time() : Duration(0);
  send_timer_.start(std::max(delay, Duration(0)));
}

void BarrierBatcher::send_barrier() {
  // A feed has opened meanwhile. Its first barrier schedules this one again when it passes.
  if (!can_send_barrier()) return;
  ++last_barrier_id_;
  earliest_send_time_ = loop_.get_time() + lag::kMinBarrierInterval;
  // No feed confirms a subscription that has closed.
  for (auto entry = awaited_feeds_.begin(); entry != awaited_feeds_.end();)
    entry = finish_if_confirmed(entry);
  for (auto& [feed_id, feed] : feeds_.get_feeds())
    feeds_.get_request(feed).mutable_barrier()->set_barrier_id(last_barrier_id_);
  for (const uint64_t id : std::exchange(next_subscription_ids_, {})) {
    const auto entry = awaited_feeds_.try_emplace({id, last_barrier_id_}).first;
    for (auto& [feed_id, feed] : feeds_.get_feeds()) request_confirmation(*entry, feed);
    // No feed has the watch of an excluded shard's vessel.
    finish_if_confirmed(entry);
  }
}

}  // namespace subspace
