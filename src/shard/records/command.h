#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "common/status.h"
#include "model/clock.h"
#include "model/refusal.h"
#include "model/vessel_update.h"
#include "orbit/motion.h"
#include "shard/accounts/budget_state.h"
#include "shard/operator/operator_command.h"
#include "shard/records/format_version.h"
#include "shard/vessels/host_reading.h"
#include "subspace/v1/request.pb.h"
#include "subspace/v1/settings.pb.h"
#include "tiering/cold_segment.h"

// The commands of a shard's log.

namespace subspace {

// Where the reply to a command goes. A zero `call_number` asks for none.
struct Origin {
  friend bool operator==(const Origin&, const Origin&) = default;

  // Random, and new in each process.
  uint64_t gateway_id = 0;
  uint64_t call_number = 0;
};

// Identifies a request in all its attempts. The operator is player zero.
struct RequestKey {
  friend auto operator<=>(const RequestKey&, const RequestKey&) = default;
  friend size_t hash_value(const RequestKey& key);

  PlayerId player;
  uint64_t client_id = 0;
  uint64_t request_id = 0;
};

struct UpdateCommand {
  PlayerId player;
  uint64_t request_id = 0;
  uint64_t login_id = 0;
  // Whether update.payload is a patch for the payload of the vessel's head.
  bool has_payload_patch = false;
  VesselUpdate update;
};

struct RequestCommand {
  RequestKey key;
  uint64_t login_id = 0;
  v1::Request request;
  // Sync only.
  Clock sync_target;
  // Decided by the gateway; it is the outcome unless the request has been seen before.
  Refusal refusal;
  FieldsSince<3> since_version_3;
  // Of the settings by which the gateway validated the request, if known.
  std::optional<uint64_t> settings_version;
  FieldsSince<4> since_version_4;
  // For how long the gateway, short of memory, did not read the request's frame.
  uint64_t upload_wait_ms = 0;
};

// Where a login creates a missing account, unless that is before the cleanup floor.
enum class AccountStart : uint8_t {
  kInitialSubspace,
  // The earlier of initial_subspace and ReferenceTime::get_latest_start().
  kBoundedByReference,
  // Nowhere: the login is refused with NOT_FOUND.
  kNone,
};

struct LoginCommand {
  PlayerId player;
  uint64_t client_id = 0;
  uint64_t previous_login_id = 0;
  SubspaceId initial_subspace;
  // The gateway is overloaded, and admits only a client that the shard knows to be reconnecting.
  bool requires_reconnection = false;
  FieldsSince<2> since_version_2;
  AccountStart account_start = AccountStart::kInitialSubspace;
};

// Client activity, which extends an open-ended warp.
struct KeepaliveCommand {
  PlayerId player;
  uint64_t login_id = 0;
};

struct LoginTimeoutCommand {
  PlayerId player;
  uint64_t login_id = 0;
};

// Consecutive messages from the outbox of `source`; none if it only confirms.
struct DeliveryCommand {
  ShardId source;
  // The log time of `source`.
  ClusterTime send_time;
  // `source` has applied the receiver's messages up to this sequence.
  uint64_t confirmed_sequence = 0;
  uint64_t first_sequence = 0;
  std::vector<std::string_view> messages;
};

struct PromiseFloorCommand {
  UniverseTime floor;
};

struct CommitFloorCommand {
  UniverseTime floor;
};

struct SampleFloorCommand {
  // Of all accounts; kEndOfTime if there are none.
  UniverseTime earliest_time;
  uint64_t delay_ms = 0;
};

struct SetMedianCommand {
  // Empty in a universe without accounts.
  std::optional<SubspaceId> subspace;
  // The earliest log time at which a shard was sampled. An older command is ignored.
  ClusterTime sample_time;
};

// Completes a pending request. The request itself enters the log first, to keep its order.
struct HostReadingCommand {
  RequestKey key;
  HostReading reading;
};

struct DictionaryCommand {
  std::string dictionary;
};

// Real time minus cluster time, on the leader's clocks.
struct RealTimeCommand {
  int64_t offset_ms = 0;
};

struct BudgetCommand {
  PlayerId player;
  BudgetState state;
};

struct SetSettingsCommand {
  // As in the topology. A command that is not newer than the shard's settings is ignored.
  uint64_t settings_version = 0;
  v1::Settings settings;
};

// From the leader, which knows how many readers the channel has.
struct LimitChannelCommand {
  v1::Channel channel;
  // Zero lifts the limit.
  uint32_t max_messages_per_second = 0;
};

// Applying any command a second time has no further effect, so a sender may always resend.
using Command =
    std::variant<UpdateCommand, RequestCommand, LoginCommand, KeepaliveCommand, LoginTimeoutCommand,
                 DeliveryCommand, OperatorCommand, PromiseFloorCommand, CommitFloorCommand,
                 SampleFloorCommand, SetMedianCommand, HostReadingCommand, SegmentChange,
                 DictionaryCommand, RealTimeCommand, BudgetCommand, SetSettingsCommand,
                 LimitChannelCommand>;

std::string encode_command(const Origin& origin, const Command& command,
                           uint8_t version = kShardFormatVersion);
void append_update_command(std::string& output, const Origin& origin, const UpdateCommand& command,
                           uint8_t version = kShardFormatVersion);

// The version of the command's format, and of the rules that decide it. `input` is not empty.
inline uint8_t get_command_version(std::string_view input) {
  return static_cast<uint8_t>(input.front());
}
bool is_decodable_command(std::string_view input);
Status explain_undecodable_command(std::string_view input);

// `command` may refer to `input`. Returns false if `input` is malformed or of an unknown version.
[[nodiscard]] bool decode_command(std::string_view input, Origin& origin, Command& command);
// The same, but false for any other command too.
[[nodiscard]] bool decode_update_command(std::string_view input, Origin& origin,
                                         UpdateCommand& command);

}  // namespace subspace
