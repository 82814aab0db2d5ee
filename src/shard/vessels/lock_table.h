#pragma once

#include <set>
#include <vector>

#include "history/serving_replica.h"
#include "shard/mailbox/mailboxes.h"
#include "shard/records/record_map.h"

namespace subspace {

// A lock of any mode queues the players' later requests to its vessel.
enum class LockMode : uint8_t {
  // Only in a record before version 4, until LockTable::rebuild_index().
  kUnspecified = 0,
  // On the visitor of a two-vessel write, from prepare to resolve. Nothing else changes the vessel.
  kExclusive = 1,
  // On a carrier, for the undecided trades that have read it. Its motion does not change.
  kShared = 2,
  // Keeps requests in order while the first awaits the owner's clock. Nothing has been decided.
  kOrdering = 3,
};

// The locks on the vessels of one shard, and what waits for each.
class LockTable {
 public:
  static constexpr size_t kMaxQueueLength = 1024;

  struct Lock {
    ClusterTime lock_time;
    // kExclusive only: of the prepared write.
    ReplyAddress address;
    std::vector<VesselRequest> queued_requests;
    FieldsSince<2> since_version_2;
    // How many of `queued_requests` arrived at `lock_time`.
    uint32_t initial_request_count = 0;
    FieldsSince<3> since_version_3;
    // kShared only.
    uint32_t holder_count = 0;
    // kShared only: reads that came too late to share it. They are repeated after the requests.
    std::vector<CarrierQuery> queued_queries;
    FieldsSince<4> since_version_4;
    LockMode mode = LockMode::kUnspecified;
  };

  LockTable(const ShardContext& context, RecordSet& records, Mailboxes& mailboxes);

  // Call once, after the records are loaded.
  void rebuild_index();

  // Most shards have no lock, and need not load a slot.
  const Lock* find_lock(VesselId vessel) const {
    return locks_.get_size() > 0 ? locks_.find(vessel) : nullptr;
  }
  bool is_locked(VesselId vessel) const { return find_lock(vessel) != nullptr; }
  bool admits_operator_write(VesselId vessel) const;
  // Whether `actor` may write to `host` in a two-vessel write, which keeps the host's motion.
  bool admits_host_write(VesselId host, PlayerId actor) const;
  size_t get_lock_count() const { return locks_.get_size(); }
  std::vector<VesselIntent> list_intents() const;
  // As ServingReplica::get_resolved_time().
  ClusterTime get_resolved_time() const {
    return lock_times_.empty() ? context_.now : *lock_times_.begin();
  }

  // These two require that `vessel` is not locked.
  void lock_exclusive(VesselId vessel, const ReplyAddress& address);
  void lock_ordering(VesselId vessel, VesselRequest first_request);
  bool try_lock_shared(VesselId vessel);
  // Returns the lock once its last holder has released it, and resends its queued queries.
  std::optional<Lock> unlock_vessel(VesselId vessel);

  // Requires that `vessel` is locked. Answers UNAVAILABLE if the request cannot wait.
  void enqueue_request(VesselId vessel, VesselRequest message);
  // After try_lock_shared() has failed. Moves from `query` if it returns true.
  bool try_enqueue_query(CarrierQuery& query);
  // Call at each log time. Resends the queries whose wait has timed out.
  void resend_expired_queries();
  // The requests of `player` that are queued now will be decided with `groups`.
  void set_queued_groups(PlayerId player, const std::vector<GroupId>& groups);

 private:
  Lock& insert_lock(VesselId vessel, LockMode mode);
  Lock extract_lock(VesselId vessel);
  void resend_queries(VesselId vessel);

  const ShardContext& context_;
  Mailboxes& mailboxes_;
  RecordMap<VesselId, Lock> locks_;
  std::multiset<ClusterTime> lock_times_;
  std::set<VesselId> vessels_with_queries_;
};

}  // namespace subspace
