#pragma once

#include <deque>
#include <memory>

#include "scene/member_table.h"
#include "scene/radius_search.h"

namespace subspace {

// The scenes, watches and fetches of one feed. It loads them in slices, paced by the link.
class SubscriptionTable {
 public:
  // `shards` is the feed's current, sorted list. `on_failure` must not destroy the table.
  SubscriptionTable(FeedServerContext& context, const std::vector<ShardId>& shards,
                    FeedOutput& output, MemberTable& members, Callback<void(Status)> on_failure);
  ~SubscriptionTable();

  // Returns false if `request` is malformed. Urgent subscriptions are loaded first.
  bool open_subscription(const internal::OpenSubscription& request, bool is_urgent);
  void close_subscription(uint64_t id);
  void add_fetch(const internal::Fetch& fetch);

  // Nothing is read before this call. With `resume_time`, resumable scenes are not queried, but
  // matched with the writes since then.
  void start_loading(std::optional<ClusterTime> resume_time);
  void send_deferred_writes(uint64_t id);

 private:
  // A scene's counterpart in the frame of another central body. Its radius excludes the scene's.
  struct BoundaryScene {
    Tube tube;
    uint64_t matcher_key = 0;
  };

  struct Subscription {
    // A watch uses only the interval.
    Tube tube;
    bool is_scene = false;
    uint64_t matcher_key = 0;
    // Membership ends only with the subscription.
    std::vector<VesselId> members;
    std::unique_ptr<RadiusSearch> search;
    // How many of the search's contacts have been sent.
    size_t sent_contact_count = 0;
    std::vector<BoundaryScene> boundary_scenes;
  };

  // The scenes first enter the matcher. Then the log up to that moment is replayed.
  struct Resumption {
    ClusterTime start_time;
    std::vector<uint64_t> scene_ids;
    size_t added_scene_count = 0;
    std::vector<uint64_t> matcher_keys;
    uint64_t next_log_index = 0;
    uint64_t end_log_index = 0;
  };

  bool is_served(VesselId vessel) const;
  void release_subscription(const Subscription& subscription);
  // Returns false if the gateway already knows of this contact or an earlier one.
  bool add_member(uint64_t id, Subscription& subscription, VesselId vessel, UniverseTime contact);
  void on_contact(uint64_t id, VesselId vessel, UniverseTime first_contact);

  void schedule_slice();
  void run_slice();
  void start_fetches();
  void continue_resumption();
  void add_resumed_scenes();
  void query_resumable_scenes();
  void continue_load(uint64_t id);
  uint64_t add_to_matcher(uint64_t id, const Tube& tube);
  void query_scene(uint64_t id);
  void query_boundary_scene(uint64_t id, size_t index);
  void on_scene_queried(uint64_t id, StatusOr<std::vector<VesselContact>> contacts);
  void send_contacts(uint64_t id);
  void report_loaded(uint64_t id, double radius_m);
  void finish_job(const Status& status);

  FeedServerContext& context_;
  const std::vector<ShardId>& shards_;
  FeedOutput& output_;
  MemberTable& members_;
  Callback<void(Status)> on_failure_;
  HashMap<uint64_t, Subscription> subscriptions_;
  // The gateway's viewers bound these queues: none repeats a request that is unanswered.
  std::deque<uint64_t> urgent_loads_;
  std::deque<uint64_t> background_loads_;
  std::deque<MemberRead> fetches_;
  Resumption resumption_;
  bool is_loading_started_ = false;
  size_t running_job_count_ = 0;
  MonotonicTime slice_requested_at_;
  Timer slice_timer_;
  TaskScope scope_;
};

}  // namespace subspace
