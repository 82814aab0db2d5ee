#pragma once

#include <optional>
#include <variant>

#include "shard/records/command.h"
#include "shard/vessels/host_reading.h"
#include "shard/vessels/vessel_rules.h"
#include "subspace/v1/request.pb.h"

// What shards send each other, and themselves.

namespace subspace {

// The PendingRequest that an answer belongs to. A zero `correlation_id` asks for no answer.
struct ReplyAddress {
  PlayerId player;
  uint64_t correlation_id = 0;
};

// From the actor's shard to that of the vessel, or of the visitor.
struct VesselRequest {
  ReplyAddress get_reply_address() const { return {actor.player, correlation_id}; }

  Actor actor;
  uint64_t correlation_id = 0;
  v1::Request request;
  FieldsSince<2> since_version_2;
  // Set if needs_host_reading().
  std::optional<HostReading> host_reading;
};

// From the visitor's shard to the host's.
struct DecisionRequest {
  VesselRequest write;
  VesselSnapshot visitor;
  // If set, the visitor is not locked. The host still has to be asked, because its PARADOX would
  // take precedence.
  Refusal visitor_refusal;
  // For a trade: the third vessels to which its two vessels are docked, as far as they were read.
  std::vector<VesselSnapshot> carriers;
  FieldsSince<3> since_version_3;
  // The log time of the read of the first carrier.
  std::optional<ClusterTime> carrier_read_time;
  // Set for the second read, after a write to the host has followed the first.
  bool locks_carriers = false;
  // Each has a shared lock until it gets a Decision.
  std::vector<VesselId> locked_carriers;
};

// From the host's shard to a carrier's, which adds the carrier to `request` and sends that back.
struct CarrierQuery {
  VesselId carrier;
  DecisionRequest request;
};

// From the host's shard to that of a locked visitor or carrier.
struct Decision {
  VesselId visitor;
  // Null unless the write took effect.
  VersionPtr visitor_version;
  std::optional<v1::Reply> reply;
};

// To the actor's shard. Without a `reply`, the attempt had no effect and is to be repeated.
struct Answer {
  ReplyAddress address;
  std::optional<v1::Reply> reply;
};

// From a pilot's shard to those of the vessels.
struct PilotClockChange {
  ReplyAddress address;
  Clock clock;
};

// Releases the controls of this login and of all earlier ones.
struct PilotLogout {
  ReplyAddress address;
  uint64_t first_login_id = 0;
};

// The answer to the two messages above.
struct PilotConfirmation {
  ReplyAddress address;
  ShardId shard;
  bool has_controls = false;
};

// From a removed vessel's shard to its launcher's.
struct QuotaRefund {
  PlayerId launcher;
  UniverseTime removal_stamp;
};

// From the sender's shard to the channel's.
struct ChatRequest {
  ReplyAddress address;
  v1::SendChat request;
};

// From the shard that decides a write to that of the owner of `vessel`, and back. For a write to
// one vessel, an ordering lock queues the request meanwhile.
struct OwnerClockQuery {
  VesselId vessel;
  PlayerId owner;
  ShardId source;
  std::optional<DecisionRequest> pair_write;
};

struct OwnerClockAnswer {
  OwnerClockQuery query;
  // Empty if the owner has no account.
  std::optional<Clock> clock;
  ClusterTime read_time;
};

// From a detached visitor's shard to its host's, which passes `answer` on. So the host's shard
// knows of every acknowledged Detach.
struct DetachNotice {
  VesselId host;
  DetachedVisitor visitor;
  Answer answer;
};

// From shard 0, which orders all changes of events, to each other shard.
struct EventChange {
  RequestKey key;
  // Has no `time`.
  v1::SetEvent request;
};

// From a new public channel's shard to that of its first sender.
struct ChannelCharge {
  PlayerId sender;
};

// From a pilot's shard to those of the vessels, when the pilot has left a group.
struct PilotGroupsChange {
  PlayerId pilot;
  // Those that remain, sorted.
  std::vector<GroupId> groups;
};

using MailboxMessage =
    std::variant<VesselRequest, DecisionRequest, Decision, Answer, PilotClockChange, PilotLogout,
                 PilotConfirmation, QuotaRefund, ChatRequest, CarrierQuery, OwnerClockQuery,
                 OwnerClockAnswer, DetachNotice, EventChange, ChannelCharge, PilotGroupsChange>;

}  // namespace subspace
