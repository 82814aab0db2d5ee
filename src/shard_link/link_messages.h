#pragma once

#include <map>
#include <optional>
#include <string_view>
#include <variant>
#include <vector>

#include "model/clock.h"
#include "shard/accounts/budget_state.h"
#include "shard/clocks/event.h"
#include "subspace/v1/frame.pb.h"

// The messages of a shard link. A frame is the format version, a Header and any number of them.

namespace subspace::link {

struct Header {
  friend bool operator==(const Header&, const Header&) = default;

  ShardId shard;
  uint64_t gateway_id = 0;
  // Rises with each attempt to attach. Both ends ignore frames of any other attachment.
  uint64_t attachment_number = 0;
};

struct PlayerClockQuery {
  PlayerId player;
};
struct AccountQuery {
  PlayerId player;
};
struct SentMessagesQuery {
  PlayerId sender;
  uint64_t cursor = 0;
};
struct AccountSampleQuery {
  bool includes_inactive = false;
};
struct EventQuery {
  uint64_t after_serial = 0;
  uint32_t limit = 0;
};

struct RealTimeQuery {
  std::vector<ClusterTime> times;
};

using Query = std::variant<PlayerClockQuery, AccountQuery, v1::ReadChat, SentMessagesQuery,
                           v1::GetUniverseStatus, AccountSampleQuery, EventQuery, RealTimeQuery>;

// A connection that the gateway serves.
struct Claim {
  PlayerId player;
  uint64_t client_id = 0;
  uint64_t login_id = 0;
};

// The gateway sends nothing else until it is answered with Attached or Detach.
struct Attach {
  // A leader that has applied less is out of date, and refuses.
  LogIndex min_index;
  std::vector<Claim> claims;
  // A main loop's directory has all departures before this log time.
  ClusterTime directory_time;
};

// In either direction.
struct Detach {};

struct Propose {
  std::string_view encoded_command;
};

struct QueryCall {
  uint64_t call_number = 0;
  std::string_view encoded_query;
};

struct ReleaseClaim {
  uint64_t login_id = 0;
};

struct Subscribe {
  v1::Channel channel;
  // Asks for the channel's redactions from this log time on.
  std::optional<ClusterTime> resume_time;
  // The gateway's connections that have joined the channel, within an eighth.
  uint32_t reader_count = 1;
};

// Replaces Subscribe::reader_count. Zero ends the subscription.
struct SetReaderCount {
  v1::Channel channel;
  uint32_t reader_count = 0;
};

using GatewayMessage =
    std::variant<Propose, QueryCall, Attach, Detach, ReleaseClaim, Subscribe, SetReaderCount>;

// Precedes the effects of its entry. A clock is continuous where it is replaced, so the old clock
// at the new time is never too high.
struct Progress {
  LogIndex index;
  ClusterTime time;
};

struct PlayerState {
  uint64_t login_id = 0;
  Clock clock;
  std::vector<GroupId> groups;
};

struct Fence {
  uint64_t login_id = 0;
  v1::Error error;
};

// Online players who are not warping.
using Population = std::map<SubspaceId, uint32_t>;
// The same in any order. A new leader sends thousands of entries to each node before it answers.
using PopulationList = std::vector<std::pair<SubspaceId, uint32_t>>;

// ReferenceTime::get_latest_start(). Only shard 0 reports its changes.
struct LatestStart {
  SubspaceId subspace;
};

// The state at one log position. Each claim is in `players` or in `fences`.
struct Attached {
  Progress progress;
  std::vector<PlayerState> players;
  std::vector<Fence> fences;
  // The rest is only for the main loop of a node.
  PopulationList population;
  EventsByName events;
  LatestStart latest_start;
  // From Attach::directory_time on. The gateway may have missed the reports of these subspaces.
  std::map<SubspaceId, ClusterTime> departure_times;
};

struct UpdateApplied {
  uint64_t call_number = 0;
  uint64_t sequence = 0;
};

struct CallReply {
  uint64_t call_number = 0;
  v1::Reply reply;
};

struct LoginGranted {
  uint64_t call_number = 0;
  PlayerState player;
  v1::Welcome welcome;
  BudgetState budgets;
  uint64_t first_login_id = 0;
};

struct Subscribed {
  v1::Channel channel;
  uint64_t newest_sequence = 0;
};

struct ChannelMessage {
  v1::ChatMessage message;
  // The channel has over ShardServerOptions::broadcast_reader_count readers.
  bool is_broadcast = false;
};

struct PopulationChange {
  // The new counts of the subspaces that changed; zero for those that are now empty.
  Population counts;
};

using LeaderMessage = std::variant<Progress, UpdateApplied, CallReply, LoginGranted, PlayerState,
                                   Fence, ChannelMessage, Subscribed, PopulationChange,
                                   EventsByName, Attached, Detach, LatestStart>;

}  // namespace subspace::link
