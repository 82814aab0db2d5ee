#include "shard/requests/request_dispatcher.h"

#include "common/path_counter.h"
#include "model/protocol.h"
#include "shard/chat/channel_key.h"
#include "shard/requests/replies.h"
#include "shard/requests/request_kinds.h"
#include "shard/vessels/authority_rules.h"
#include "shard/vessels/goods.h"

namespace subspace {
namespace {

// A large definition may have waited for a slow link, and for its gateway's memory.
Milliseconds get_upload_time(const RequestCommand& command, const ShardContext& context) {
  if (!context.rules.extends_stamp_age_by_upload_time) return 0ms;
  const v1::Request& request = command.request;
  const v1::NewVessel& vessel =
      request.has_launch() ? request.launch().vessel() : request.separate().part();
  return 1s * (std::ssize(vessel.definition()) / kMinUploadBytesPerSecond) +
         Milliseconds(
             std::min<uint64_t>(command.upload_wait_ms, context.settings.request_retention_ms()));
}

}  // namespace

Refusal RequestDispatcher::start_request(PendingRequest& pending, SessionState& session) {
  const PlayerId player = pending.command.key.player;
  const v1::Request& request = pending.command.request;
  const std::set<ShardId>& control_shards = session.login->control_shards;
  switch (request.kind_case()) {
    case v1::Request::kWarp:
    case v1::Request::kStopWarp:
    case v1::Request::kSync:
      SUBSPACE_RETURN_IF_REFUSED(
          clocks_.change_clock(pending.command, session, pending.correlation_id));
      *pending.reply.mutable_clock() =
          make_clock_result(players_.accounts.get(player).clock, context_.now, true);
      pending.awaited_answer_count = control_shards.size();
      return std::nullopt;
    case v1::Request::kLogout:
      for (const ShardId shard : control_shards) {
        mailboxes_.send(shard,
                        PilotLogout{{player, pending.correlation_id}, pending.first_login_id});
      }
      pending.awaited_answer_count = control_shards.size();
      return std::nullopt;
    case v1::Request::kSetOfflineClock:
      players_.accounts.get_mutable(player).stops_offline =
          request.set_offline_clock().stops_offline();
      return std::nullopt;
    case v1::Request::kBlockPlayer:
      return set_player_blocked(players_.accounts.get_mutable(player), request.block_player(),
                                context_.settings);
    case v1::Request::kSendChat:
      pending.awaited_answer_count = 1;
      return send_chat_request(pending);
    default:
      pending.awaited_answer_count = 1;
      return send_vessel_request(pending, session);
  }
}

Refusal RequestDispatcher::send_vessel_request(const PendingRequest& pending,
                                               SessionState& session) {
  const PlayerId player = pending.command.key.player;
  const v1::Request& request = pending.command.request;
  if (!is_vessel_request(request)) {
    return make_error(v1::INVALID_ARGUMENT, "request of kind {} names no vessel_id",
                      static_cast<int>(request.kind_case()));
  }
  const Account& account = players_.accounts.get(player);
  if (is_pair_write(request) && account.clock.is_warping(context_.now)) {
    return make_error(v1::WARPING, "a write to two vessels is not allowed during a warp");
  }
  if (needs_host_reading(request) && account.clock.is_warping(context_.now)) {
    return make_error(v1::WARPING, "a {} is not allowed during a warp",
                      v1::Request::descriptor()->FindFieldByNumber(request.kind_case())->name());
  }
  if (const std::optional<UniverseTime> stamp = get_client_stamp(request)) {
    SUBSPACE_RETURN_IF_REFUSED(
        clocks_.check_stamp(account, session, *stamp, get_upload_time(pending.command, context_)));
  }
  if (const auto& reading = pending.host_reading;
      reading && reading->time && *reading->time < pending.earliest_stamp) {
    return make_error(v1::UNAVAILABLE, "the host was read at time {}, before the earliest stamp {}",
                      *reading->time, pending.earliest_stamp);
  }
  const ShardId shard = get_vessel_shard(pending.command);
  SUBSPACE_RETURN_IF_REFUSED(mailboxes_.check_capacity(shard));
  if (request.has_launch() && !account.is_service)
    SUBSPACE_RETURN_IF_REFUSED(check_launch(context_, request.launch()));
  if (creates_vessel(request)) {
    SUBSPACE_RETURN_IF_REFUSED(charge_launch(players_.accounts.get_mutable(player),
                                             request.launch().vessel().cargo(), context_.settings,
                                             context_.now));
  }
  if (grants_control(request)) session.login->control_shards.insert(shard);
  const std::set<GroupId>& groups = account.get_lists().groups;
  Actor actor{player, pending.first_login_id, account.clock, {groups.begin(), groups.end()}};
  actor.is_service = account.is_service;
  mailboxes_.send(
      shard,
      VesselRequest{std::move(actor), pending.correlation_id, request, {}, pending.host_reading});
  return std::nullopt;
}

Refusal RequestDispatcher::send_chat_request(const PendingRequest& pending) {
  const PlayerId player = pending.command.key.player;
  const v1::SendChat& request = pending.command.request.send_chat();
  const Account& account = players_.accounts.get(player);
  SUBSPACE_RETURN_IF_REFUSED(check_not_muted(player, account, context_.now));
  const GroupId group(request.channel().group_id());
  if (request.channel().has_group_id() && !account.get_lists().groups.contains(group)) {
    return make_error(v1::PERMISSION_DENIED, "player_id {} is not a member of group_id {}", player,
                      group);
  }
  const ShardId shard = context_.get_shard(get_slot(request.channel()));
  SUBSPACE_RETURN_IF_REFUSED(mailboxes_.check_capacity(shard));
  mailboxes_.send(shard, ChatRequest{{player, pending.correlation_id}, request});
  return std::nullopt;
}

void RequestDispatcher::settle_request(const PendingRequest& pending, const SessionState& session,
                                       const v1::Reply& reply) {
  const PlayerId player = pending.command.key.player;
  const v1::Request& request = pending.command.request;
  if (!grants_control(request)) return;
  Account* account = players_.accounts.find_mutable(player);
  if (reply.has_error()) {
    if (creates_vessel(request) && account != nullptr) {
      refund_vessel(*account, UniverseTime(), context_.now);
    }
    return;
  }
  // While a lock queued the request, a logout or a warp extension may have overtaken it.
  const ShardId shard = get_vessel_shard(pending.command);
  if (!session.has_login(pending.first_login_id)) {
    SUBSPACE_COUNT_PATH("control_granted_after_logout");
    mailboxes_.send(shard, PilotLogout{{player}, pending.first_login_id});
  } else if (account->clock.is_open_ended) {
    mailboxes_.send(shard, PilotClockChange{{player}, account->clock});
  }
}

ShardId RequestDispatcher::get_vessel_shard(const RequestCommand& command) const {
  if (command.request.has_launch()) return context_.shard;
  return context_.get_shard(get_slot(get_named_vessels(command.request).vessel.id));
}

}  // namespace subspace
