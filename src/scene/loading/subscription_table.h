#pragma once

#include <deque>

#include "scene/loading/served_subscription.h"
#include "scene/stream/member_table.h"

namespace subspace {

// The scenes and watches of one feed, with their memberships and their entries in the matcher.
class SubscriptionTable {
 public:
  // `shards` is the feed's current, sorted list.
  SubscriptionTable(FeedServerContext& context, const std::vector<ShardId>& shards,
                    FeedOutput& output, MemberTable& members);
  ~SubscriptionTable();

  size_t get_size() const { return subscriptions_.size(); }
  const std::vector<ShardId>& get_shards() const { return shards_; }
  bool is_served(VesselId vessel) const;

  // The result is Live, or null if `request` is malformed. It invalidates all other pointers.
  ServedSubscription* open_subscription(const internal::OpenSubscription& request);
  ServedSubscription* find_subscription(uint64_t id);
  void close_subscription(uint64_t id);

  // Returns false if the gateway already knows of this contact or an earlier one.
  bool add_member(ServedSubscription& subscription, VesselId vessel, UniverseTime first_contact);
  // For a contact that a write has caused.
  void add_contact(ServedSubscription& scene, const VesselContact& contact);
  // From now on, written vessels that meet `tube` become members of `scene`.
  void match_writes(ServedSubscription& scene, const Tube& tube);
  void stop_matching(ServedSubscription& scene);

  // Adds to the next update the subscriptions whose writes have waited too long for credit, and the
  // resume timestamp of all others. `log_time` is the lowest of the replicas.
  void report_lagging_scenes(ClusterTime log_time);

 private:
  struct ClosedScene {
    uint64_t id = 0;
    std::vector<VesselId> members;
  };

  // Removes a few of `members`, and their memberships.
  void remove_memberships(uint64_t id, std::vector<VesselId>& members);
  void release_closed_scenes();

  FeedServerContext& context_;
  const std::vector<ShardId>& shards_;
  FeedOutput& output_;
  MemberTable& members_;
  HashMap<uint64_t, ServedSubscription> subscriptions_;
  // Their memberships still count toward the node's budget.
  std::deque<ClosedScene> closed_scenes_;
  Timer release_timer_;
};

}  // namespace subspace
