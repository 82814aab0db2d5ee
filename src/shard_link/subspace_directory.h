#pragma once

#include <optional>
#include <string>
#include <utility>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "common/timer.h"
#include "shard_link/listeners.h"

namespace subspace {

// A node's copy of the valid sync targets: subspaces with online members, those that had one within
// `retention`, and events. It is soft state, summed from the shard links.
class SubspaceDirectory final : public DirectoryListener {
 public:
  SubspaceDirectory(EventLoop& loop, Duration retention);

  void set_retention(Duration retention) { retention_ = retention; }

  void on_population_changed(SubspaceId subspace, int64_t change) override;
  void on_subspace_left(SubspaceId subspace, Duration age) override;
  void on_events_changed(const EventsByName& events) override;
  void on_latest_start_changed(SubspaceId subspace) override { latest_start_ = subspace; }

  bool contains(SubspaceId subspace) const { return entries_.contains(subspace); }
  std::optional<SubspaceId> find_event(const std::string& name) const;
  std::optional<SubspaceId> find_latest() const;
  std::optional<SubspaceId> find_at_or_after(SubspaceId subspace) const;
  // For a new account: the most populated subspace that is not after the reference time or any
  // ceiling, and the earliest on a tie.
  std::optional<SubspaceId> find_initial_subspace() const;

  v1::SubspacePage list_subspaces(const v1::ListSubspaces& request, uint32_t max_page_size,
                                  ClusterTime now) const;

  size_t get_populated_count() const { return by_population_.size(); }
  // Players who are warping are in no subspace, and are not counted.
  int64_t get_total_population() const { return total_population_; }

 private:
  struct Entry {
    int64_t online_count = 0;
    MonotonicTime expiry_time;
    // Points into events_.
    const EventsByName::value_type* event = nullptr;
  };

  void schedule_expiry(SubspaceId subspace, Entry& entry, Duration delay);
  void remove_expired_entries();

  EventLoop& loop_;
  Duration retention_;
  absl::btree_map<SubspaceId, Entry> entries_;
  absl::btree_set<std::pair<int64_t, SubspaceId>> by_population_;
  int64_t total_population_ = 0;
  EventsByName events_;
  std::optional<SubspaceId> pinned_reference_;
  std::optional<SubspaceId> latest_start_;
  absl::btree_set<std::pair<MonotonicTime, SubspaceId>> expiry_queue_;
  Timer expiry_timer_;
};

}  // namespace subspace
