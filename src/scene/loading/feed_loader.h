#pragma once

#include <optional>

#include "scene/loading/member_reader.h"
#include "scene/loading/scene_resumption.h"

namespace subspace {

// Does what the gateway of one feed asks for: loads subscriptions, confirms them after barriers and
// answers fetches. It works in short steps, takes the kinds of work in turn, and prefers small
// scenes within each kind.
class FeedLoader {
 public:
  // `on_failure` must not destroy the loader.
  FeedLoader(FeedServerContext& context, FeedOutput& output, MemberTable& members,
             SubscriptionTable& subscriptions, Callback<void(Status)> on_failure);

  // Returns false if `request` is malformed.
  bool open_subscription(const internal::OpenSubscription& request);
  void add_fetch(const internal::Fetch& fetch);
  // The replicas have passed `barrier_id`.
  void confirm_subscription(uint64_t id, uint64_t barrier_id);

  // Nothing is read before this call. With `resume_time`, resumable scenes are not queried, but
  // matched with the writes since then.
  void start_loading(std::optional<ClusterTime> resume_time);
  // Call it when the feed has got credit.
  void schedule_slice();
  // Call it once per report. Queries stall while a replica loads its orbit index.
  bool check_stalled_queries();

 private:
  using SubscriptionQueue = SizeClassQueue<uint64_t>;

  // The work for either the small or the large scenes, each in its own scheduling class.
  struct Backlog {
    QuerySize query_size;
    size_t max_running_query_count;
    Timer slice_timer;
    // A subscription is in at most one queue of one backlog, according to its state.
    SubscriptionQueue queries{};
    SubscriptionQueue contacts{};
    SubscriptionQueue confirmations{};
    SizeClassQueue<MemberRead> fetches{};
    size_t running_query_count = 0;
    size_t next_step_index = 0;
  };

  void schedule_slice(Backlog& backlog);
  void run_slice(Backlog& backlog);
  // Each returns false if it has no work, or must wait.
  bool run_query_step(Backlog& backlog);
  bool run_contact_step(Backlog& backlog);
  bool run_fetch_step(Backlog& backlog);
  bool run_result_step(Backlog& backlog);
  bool run_confirmation_step(Backlog& backlog);

  void enqueue_subscription(SubscriptionQueue Backlog::* member,
                            const ServedSubscription& subscription,
                            std::optional<SizeClass> size_class = std::nullopt);
  // Skips those that have closed. Null if there is none.
  ServedSubscription* dequeue_subscription(SubscriptionQueue& queue);
  void start_search(ServedSubscription& scene, SizeClass size_class);
  void on_scene_queried(uint64_t id, StatusOr<SceneContacts> contacts);
  void finish_contacts_if_sent(ServedSubscription& scene);
  void finish_load(ServedSubscription& subscription);
  void make_live(ServedSubscription& subscription);

  FeedServerContext& context_;
  FeedOutput& output_;
  MemberTable& members_;
  SubscriptionTable& subscriptions_;
  Callback<void(Status)> on_failure_;
  MemberReader reader_;
  Backlog small_backlog_;
  Backlog large_backlog_;
  SceneResumption resumption_;
  size_t large_slice_count_ = 0;
  bool is_started_ = false;
  int stalled_report_count_ = 0;
  TaskScope scope_;
};

}  // namespace subspace
