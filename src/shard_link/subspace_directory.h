#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <queue>
#include <string>
#include <utility>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "common/timer.h"
#include "shard_link/listeners.h"

namespace subspace {

// A node's copy of the valid sync targets: subspaces with online members, those that had one within
// `retention`, and events. It is soft state, summed from the main loop's shard links. Any loop may
// call the const methods.
class SubspaceDirectory final : public DirectoryListener {
 public:
  SubspaceDirectory(EventLoop& loop, Duration retention);

  void set_retention(Duration retention) { retention_ = retention; }

  void on_population_changed(SubspaceId subspace, int64_t change) override;
  void on_subspace_left(SubspaceId subspace, Duration age) override;
  void on_events_changed(const EventsByName& events) override;
  void on_latest_start_changed(SubspaceId subspace) override;
  void on_expiry_time_changed(MonotonicTime expiry_time) override { expiry_time_ = expiry_time; }

  // True if every shard has reported its populations within the second before `now`.
  bool is_current(MonotonicTime now) const { return now <= expiry_time_.load(); }
  bool contains(SubspaceId subspace) const;
  std::optional<SubspaceId> find_event(const std::string& name) const;
  std::optional<SubspaceId> find_latest() const;
  std::optional<SubspaceId> find_at_or_after(SubspaceId subspace) const;
  // For a new account: the most populated subspace that is not after the reference time or any
  // ceiling, and the earliest on a tie.
  std::optional<SubspaceId> find_initial_subspace() const;

  v1::SubspacePage list_subspaces(const v1::ListSubspaces& request, uint32_t max_page_size,
                                  ClusterTime now) const;

  size_t get_populated_count() const { return populated_count_; }

 private:
  struct Entry {
    int64_t online_count = 0;
    MonotonicTime expiry_time;
    // Points into events_.
    const EventsByName::value_type* event = nullptr;
  };

  using Expiry = std::pair<MonotonicTime, SubspaceId>;

  void schedule_expiry(SubspaceId subspace, Entry& entry, Duration delay);
  void remove_expired_entries();

  EventLoop& loop_;
  Duration retention_;
  std::atomic<MonotonicTime> expiry_time_ = MonotonicTime::min();
  std::atomic<size_t> populated_count_ = 0;
  // An element is obsolete if its entry has a later expiry_time.
  std::priority_queue<Expiry, std::vector<Expiry>, std::greater<>> expiry_queue_;

  // Guards the members up to latest_start_.
  mutable std::mutex mutex_;
  absl::btree_map<SubspaceId, Entry> entries_;
  // Omits subspaces of one player, which are most entries and nearly all changes.
  absl::btree_set<std::pair<int64_t, SubspaceId>> by_population_;
  EventsByName events_;
  std::optional<SubspaceId> pinned_reference_;
  std::optional<SubspaceId> latest_start_;
  Timer expiry_timer_;
};

}  // namespace subspace
