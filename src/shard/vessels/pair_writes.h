#pragma once

#include <map>
#include <set>
#include <vector>

#include "shard/mailbox/mailboxes.h"
#include "shard/vessels/vessel_table.h"

namespace subspace {

// The three steps of a two-vessel write, as docs/architecture.md describes them. Between prepare
// and resolve the visitor holds an intent, and nothing else changes it. The steps are the same when
// both vessels are on one shard; they then run within one command.
class PairWrites {
 public:
  static constexpr size_t kMaxHeldRequestCount = 1024;

  PairWrites(const ShardContext& context, RecordSet& records, VesselTable& vessels,
             Mailboxes& mailboxes);

  // Call once, after the records are loaded.
  void rebuild_index();

  // The visitor holds no intent.
  void prepare_write(VesselRequest message);
  void decide_write(const DecisionRequest& message);
  void read_carrier(CarrierQuery query);
  // Call at each log time. Repeats the carrier reads whose wait for an intent has timed out.
  void release_expired_queries();
  // Returns the requests that the intent held back, in order of arrival.
  std::vector<VesselRequest> resolve_write(Decision decision);

  // Holds `message`, a write to `vessel` alone, and all later ones until the clock of `owner` has
  // been read. The vessel holds no intent.
  void await_owner_clock(VesselId vessel, PlayerId owner, VesselRequest message);
  // Ends that wait. Returns the held requests; those that preceded the read have the clock.
  std::vector<VesselRequest> resume_requests(VesselId vessel, const OwnerClock& owner_clock);

  bool has_intent(VesselId vessel) const;
  // False for an intent that only keeps a carrier in place for trades.
  bool has_write_intent(VesselId vessel) const;
  // `vessel` holds an intent.
  void hold_request(VesselId vessel, VesselRequest message);
  // The requests of `player` that are held now will be decided with `groups`.
  void set_held_groups(PlayerId player, const std::vector<GroupId>& groups);

  size_t get_intent_count() const { return intents_.get_size(); }
  // As ReadableShard::get_resolved_time().
  ClusterTime get_resolved_time() const {
    return prepare_times_.empty() ? context_.now : *prepare_times_.begin();
  }

 private:
  struct Intent {
    ClusterTime prepare_time;
    ReplyAddress address;
    std::vector<VesselRequest> held_requests;
    FieldsSince<2> since_version_2;
    // How many of the held requests arrived at `prepare_time`.
    uint32_t initial_request_count = 0;
    FieldsSince<3> since_version_3;
    // The undecided trades that have read this vessel as a carrier.
    uint32_t reader_count = 0;
    // Reads that came too late to share this intent. They are repeated after `held_requests`.
    std::vector<CarrierQuery> held_queries;
  };

  void add_intent(VesselId vessel, const ReplyAddress& address);
  bool try_lock_carrier(VesselId carrier);
  bool can_hold_query(const CarrierQuery& query) const;
  void release_queries(VesselId carrier);
  Intent take_intent(VesselId vessel);
  // Returns false if `decision` is final.
  bool query_owner_clock(const DecisionRequest& message, const VesselSnapshot& host,
                         const Decision& decision);
  Decision make_decision(const DecisionRequest& message, const VesselSnapshot& host,
                         bool lacks_carrier);

  const ShardContext& context_;
  VesselTable& vessels_;
  Mailboxes& mailboxes_;
  RecordMap<VesselId, Intent> intents_;
  std::multiset<ClusterTime> prepare_times_;
  std::set<VesselId> carriers_with_held_queries_;
};

}  // namespace subspace
