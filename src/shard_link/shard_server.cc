#include "shard_link/shard_server.h"

#include "shard_link/shard_replica.h"

namespace subspace {

ShardServer::ShardServer(const ShardServerDependencies& dependencies,
                         const ShardServerOptions& options)
    : context_{dependencies, options}, tick_timer_(context_.loop, [this] { tick_leaders(); }) {
  context_.network.set_handler(Service::kShardServer, this);
  context_.network.set_handler(Service::kMailbox, &mailbox_handler_);
  tick_timer_.start_periodic(ShardLeader::kTickInterval);
}

ShardServer::~ShardServer() {
  context_.network.set_handler(Service::kShardServer, nullptr);
  context_.network.set_handler(Service::kMailbox, nullptr);
}

StateMachineLoader ShardServer::make_loader(const v1::Settings& founding_settings, uint64_t epoch,
                                            bool separates_login_ids) {
  // A load may still run after the server is destroyed, so it reads nothing through `this`.
  return [&context = context_, &leaders = leaders_, founding_settings, epoch, separates_login_ids,
          &solar_system = context_.history.get_solar_system(),
          history_options = context_.history.get_options()](
             ShardId id, const KeyValueReader& store) -> StatusOr<std::unique_ptr<StateMachine>> {
    SUBSPACE_ASSIGN_OR_RETURN(
        auto shard, Shard::load(id, founding_settings, solar_system, history_options, store, epoch,
                                separates_login_ids));
    return std::make_unique<ShardReplica>(context, leaders, std::move(shard));
  };
}

std::optional<ShardLoad> ShardServer::find_load(ShardId shard) const {
  const ShardLeader* leader = find_leader(shard);
  return leader != nullptr ? std::optional(leader->get_load()) : std::nullopt;
}

bool ShardServer::on_message(Endpoint sender, std::string_view message) {
  link::FrameReader frame(message);
  if (frame.has_failed()) return false;
  if (ShardLeader* leader = find_leader(frame.get_header().shard)) {
    return leader->handle_frame(sender, frame);
  }
  send_detach(context_.network, sender, frame.get_header());
  return true;
}

bool ShardServer::MailboxHandler::on_message(Endpoint /*sender*/, std::string_view message) {
  ShardId destination;
  std::string_view encoded_command;
  if (!decode_record(message, destination, encoded_command)) return false;
  ShardLeader* leader = server_.find_leader(destination);
  return leader == nullptr || leader->handle_delivery(encoded_command);
}

void ShardServer::on_link_down(NodeId peer) {
  for (const auto& [shard, leader] : leaders_) leader->handle_link_down(peer);
}

ShardLeader* ShardServer::find_leader(ShardId shard) const {
  const auto entry = leaders_.find(shard);
  return entry == leaders_.end() ? nullptr : entry->second.get();
}

void ShardServer::tick_leaders() {
  // Large shards scan their logins in different ticks, which keeps each task short. The others stay
  // in phase, so that their reports share frames.
  constexpr size_t kMinStaggeredPlayerCount = 512;
  uint64_t staggered_tick_count = ++tick_count_;
  for (const auto& [shard, leader] : leaders_) {
    const bool is_large = leader->get_load().player_count >= kMinStaggeredPlayerCount;
    leader->tick(is_large ? ++staggered_tick_count : tick_count_);
  }
}

}  // namespace subspace
