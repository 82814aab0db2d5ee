#pragma once

#include <deque>
#include <map>
#include <vector>

#include <boost/container/deque.hpp>

#include "checker/findings.h"
#include "checker/propagator.h"
#include "checker/stream_reader.h"
#include "common/hash_map.h"

// The requests, outcomes and final state of a recorded run. Deliveries are too many to hold in
// memory, so a second pass over the record compares them with this.

namespace subspace::checker {

inline constexpr MonotonicTime kNever = MonotonicTime::max();

// Elements keep their addresses. The 512-byte blocks of std::deque would hold three updates each.
template <typename Element>
using StableVector = boost::container::deque<
    Element, void, boost::container::deque_options_t<boost::container::block_bytes<65'536>>>;

// What a client knows about one request id, over all its attempts.
struct Outcome {
  bool is_acknowledged() const { return acknowledged_at != kNever; }
  bool is_unknown() const { return !is_acknowledged() && !is_refused; }

  // Zero for an operator.
  uint64_t player_id = 0;
  MonotonicTime sent_at;
  MonotonicTime acknowledged_at = kNever;
  // The newest time that had been stated to the client when it first sent the request.
  int64_t time_when_sent = 0;
  // That time minus cluster time.
  int64_t offset_when_sent = 0;
  bool is_refused = false;
  bool is_update = false;
  bool has_late_retry = false;
};

struct SentUpdate : Outcome {
  RecordedUpdate content;
  // Zero until an acknowledgement or the read-back reveals it.
  uint64_t sequence = 0;
};

struct SentRequest : Outcome {
  v1::Request content;
  // The first acknowledgement, unless the request is a read.
  v1::Reply reply;
};

// The requests of one client, by request id.
class OutcomeTable {
 public:
  void add_outcome(uint64_t request_id, Outcome& outcome);
  Outcome* find_outcome(uint64_t request_id) const;

 private:
  // Clients usually count their requests from 1. Element n of the vector has the id n + 1.
  std::vector<Outcome*> consecutive_outcomes_;
  HashMap<uint64_t, Outcome*> other_outcomes_;
};

struct Version : VersionDigest {
  bool is_event() const { return kind != v1::WRITE_KIND_UPDATE; }
  bool is_removal() const { return kind == v1::WRITE_KIND_REMOVE; }
  bool is_paired() const {
    return kind == v1::WRITE_KIND_DOCK || kind == v1::WRITE_KIND_UNDOCK ||
           kind == v1::WRITE_KIND_TRADE || kind == v1::WRITE_KIND_SEPARATE ||
           kind == v1::WRITE_KIND_SPLIT || kind == v1::WRITE_KIND_MERGE || is_merged_visitor();
  }
  bool is_merged_visitor() const {
    return is_removal() && message != nullptr && message->partner_id() != 0;
  }

  // The read-back returned it. Other versions are reconstructed from acknowledgements, and their
  // hashes may be zero, for unknown.
  bool is_retained = false;
  // It is the first version of a ListVersions page of the read-back.
  bool is_first_in_page = false;
  int64_t state_time = 0;
  uint64_t host_id = 0;
  // The earliest send time of this version and all later ones; min() if any is unknown.
  MonotonicTime suffix_sent_at = MonotonicTime::min();
  // Each of these is null if it is unknown.
  const Outcome* write = nullptr;
  const Motion* motion = nullptr;
  // Known whenever `motion` is, and null without legs.
  const v1::FlightPlan* plan = nullptr;
  // This version if it is a retained event, or else the last one before it that was read whole.
  const v1::VesselVersion* message = nullptr;
};

struct Vessel {
  const Version* find_version(uint64_t sequence) const;
  // The number of versions that are stamped at or before `time`.
  size_t count_versions_until(int64_t time) const;
  // The same without the trailing versions whose writes were sent after `real_time`.
  size_t count_versions_until(int64_t time, MonotonicTime real_time) const;
  // Whether unknown versions may lie just before versions[index], or after the last one.
  bool has_gap_before(size_t index) const;

  uint64_t id = 0;
  // In sequence order.
  std::vector<Version> versions;
  // The read-back reached the last page. Cleanup can delete a vessel between two pages.
  bool has_head = false;
  std::vector<SentUpdate*> updates;
  // The other requests that name the vessel, in the order sent.
  std::vector<const SentRequest*> requests;
  // The partner id and partner sequence of each version of a two-vessel write, by sequence.
  std::map<uint64_t, std::pair<uint64_t, uint64_t>> pairs;
  // What created it, if known. A Relaunch or Split has no `initial`.
  const SentRequest* creation = nullptr;
  const v1::NewVessel* initial = nullptr;
  const v1::ImportedVessel* imported = nullptr;
};

struct Connection {
  const Outcome* find_outcome(uint64_t request_id) const {
    return outcomes->find_outcome(request_id);
  }
  // Null for an update.
  const SentRequest* find_request(uint64_t request_id) const;

  uint64_t player_id = 0;
  uint64_t client_id = 0;
  bool is_read_back = false;
  bool is_service = false;
  bool accepts_degraded_views = false;
  MonotonicTime login_sent_at;
  MonotonicTime welcomed_at = kNever;
  // Of the updates acknowledged on this connection, the one that was sent last.
  const Outcome* newest_update = nullptr;
  // Shared by the connections of one client.
  OutcomeTable* outcomes = nullptr;
  // The Welcome's.
  int64_t first_time = 0;
  int64_t last_time = 0;
  v1::Clock last_clock;
};

struct ObservedClock {
  MonotonicTime received_at;
  v1::Clock clock;
};

struct Player {
  std::vector<const Connection*> connections;
  // Warp, StopWarp and Sync.
  std::vector<const SentRequest*> clock_requests;
  // In the order received.
  std::vector<ObservedClock> clocks;
};

struct Channel {
  std::string name;
  std::vector<const SentRequest*> sends;
  // When the send of each sequence was acknowledged.
  HashMap<uint64_t, MonotonicTime> acknowledgement_times;
  HashSet<uint64_t> redaction_requests;
  // From the read-back.
  uint64_t newest_sequence = 0;
  uint64_t expired_sequence = 0;
  std::map<uint64_t, ChatDigest> messages;
};

// Owns what was loaded from one stream.
struct StreamStorage {
  // By connection index.
  std::deque<Connection> connections;
  // By player id and client id.
  std::map<std::pair<uint64_t, uint64_t>, OutcomeTable> outcomes;
  StableVector<SentUpdate> updates;
  StableVector<SentRequest> requests;
  StableVector<v1::VesselVersion> messages;
  StableVector<Motion> motions;
  std::deque<v1::FlightPlan> plans;
};

struct Run {
  explicit Run(const CheckOptions& check_options) : options(check_options) {}

  Vessel& get_or_add_vessel(uint64_t vessel_id);
  const Vessel* find_vessel(uint64_t vessel_id) const;
  // Requires version.motion, and ignores any host.
  Location locate_version(const Version& version, int64_t time) const {
    return propagator.locate(*version.motion, version.state_time, version.plan, time);
  }
  // The attributes just before `version`, an element of vessel.versions. Null if they are unknown.
  const v1::VesselAttributes* find_previous_attributes(const Vessel& vessel,
                                                       const Version& version) const;
  // The most cluster time, in milliseconds, that can pass in `real_duration`.
  int64_t get_max_cluster_ms(Duration real_duration) const;
  int64_t get_max_cluster_time(MonotonicTime real_time) const;
  // A real time at which no node had reached `cluster_time`.
  MonotonicTime get_real_time_before(int64_t cluster_time) const;
  // Whether exact_retention_ms may have passed for `version` by `real_time`.
  bool can_be_thinned(const Version& version, MonotonicTime real_time) const;
  // Whether a removal before the cleanup floor may have deleted all of `vessel`.
  bool can_be_deleted(const Vessel& vessel) const;

  const CheckOptions& options;
  v1::Settings settings;
  Propagator propagator;
  HashSet<uint64_t> epochs;
  std::deque<StreamStorage> streams;
  std::map<uint64_t, Player> players;
  std::deque<Vessel> vessels;
  HashMap<uint64_t, Vessel*> vessels_by_id;
  std::map<uint64_t, Channel> channels;
  HashSet<uint64_t> erased_player_ids;
  // The players whom an operator has asked to make a service, or whom a Welcome has called one.
  HashSet<uint64_t> service_player_ids;
  // The players whose clocks may stop offline, or whose warps a kick or ban may have ended.
  HashSet<uint64_t> interruptible_player_ids;
  // Operator requests that advance accounts, and that set events.
  std::vector<const SentRequest*> advances;
  std::vector<const SentRequest*> events;
  // ChangeSettings, and the requests that grant or end the service role.
  std::vector<const SentRequest*> settings_changes;
  std::vector<const SentRequest*> role_changes;
  // Pairs of a player id and a group id that an operator has asked to add, and to remove.
  HashSet<std::pair<uint64_t, uint64_t>> group_memberships;
  HashSet<std::pair<uint64_t, uint64_t>> group_removals;

  // Storage for the pointers of Version.
  std::deque<SentRequest> inferred_requests;

  std::deque<Motion> motions;

  // The first login of a player, and the cluster time of its Welcome.
  MonotonicTime origin_real_time = kNever;
  int64_t origin_cluster_time = 0;
  uint64_t frame_count = 0;
  uint64_t landing_count = 0;
  uint64_t listing_count = 0;
  uint64_t focus_request_count = 0;
  v1::UniverseStatus final_status;
  MonotonicTime read_back_end = kNever;
  // No shard's cleanup floor was later than this.
  int64_t cleanup_floor = 0;
};

// The first pass over `record`. It reports replies that contradict each other.
Status load_run(const Record& record, Run& run, Findings& findings);

// The existing vessels that a write or control request names: the visitor first, if there are two.
std::vector<uint64_t> get_named_vessels(const v1::Request& request);
std::vector<uint64_t> get_named_vessels(const Outcome& outcome);
// Empty unless the request is a launch, an update or a separation.
std::optional<int64_t> get_client_stamp(const Outcome& outcome);
// The kind of the versions that `request` writes, if it writes any.
std::optional<v1::WriteKind> get_write_kind(const v1::Request& request);
// The same for one of its vessels: the two halves of a Merge differ.
std::optional<v1::WriteKind> get_vessel_write_kind(const v1::Request& request, uint64_t vessel_id);
// Zero if the write is unconditional.
uint64_t get_expected_sequence(const Outcome& outcome, uint64_t vessel_id);

std::string describe(const VersionDigest& version);
std::string describe(const Outcome& outcome);
std::string describe(MonotonicTime real_time);

}  // namespace subspace::checker
