#include "shard_link/shard_client.h"

#include "common/check.h"
#include "shard_link/shard_connection.h"

namespace subspace {
namespace {

constexpr Duration kTickInterval = 50ms;
// A leader reports its populations every 250 ms, so they are then at most a second old.
constexpr Duration kMaxDirectorySilence = 750ms;

}  // namespace

ShardClient::ShardClient(EventLoop& loop, PeerNetwork& network, Router& router,
                         const v1::Settings& settings)
    : context_(new ShardClientContext{loop, network, router, settings, loop.generate_random() | 1}),
      tick_timer_(loop, [this] { tick_connections(); }),
      tasks_(loop) {
  for (uint32_t shard = 0; shard < settings.shard_count(); ++shard) {
    connections_.push_back(std::make_unique<ShardConnection>(*context_, ShardId(shard)));
  }
  network.set_handler(Service::kShardClient, this);
  router.add_listener(tasks_.guard([this](ShardId shard) {
    if (shard.value < connections_.size()) connections_[shard.value]->follow_leader();
  }));
  tick_timer_.start_periodic(kTickInterval);
  tasks_.post([this] { tick_connections(); });
}

ShardClient::~ShardClient() { context_->network.set_handler(Service::kShardClient, nullptr); }

void ShardClient::enable_update_batching(const ClusterClock& clock, Duration round_interval,
                                         Task on_batch) {
  context_->update_batcher = std::make_unique<UpdateBatcher>(
      context_->loop, clock, round_interval, [this, on_batch = std::move(on_batch)]() mutable {
        if (on_batch) on_batch();
        for (const auto& connection : connections_) connection->send_deferred_updates();
      });
}

std::unique_ptr<PlayerLink> ShardClient::log_in(const LoginParameters& login,
                                                PlayerListener& listener) {
  return std::make_unique<PlayerLink>(*this, get_connection(get_slot(login.player)), login,
                                      listener);
}

void ShardClient::subscribe(const v1::Channel& channel, ChannelListener& listener) {
  get_connection(get_slot(channel)).subscribe(channel, listener);
}

void ShardClient::set_reader_count(const v1::Channel& channel, uint32_t reader_count) {
  get_connection(get_slot(channel)).set_reader_count(channel, reader_count);
}

void ShardClient::unsubscribe(const v1::Channel& channel) {
  get_connection(get_slot(channel)).unsubscribe(channel);
}

void ShardClient::set_directory_listener(DirectoryListener* listener) {
  SUBSPACE_CHECK(context_->network.get_local_endpoint().loop == kMainLoop);
  context_->directory_listener = listener;
}

void ShardClient::read_player_clock(PlayerId player, ReplyCallback on_reply) {
  get_connection(get_slot(player))
      .submit_query(link::PlayerClockQuery{player}, std::move(on_reply));
}

void ShardClient::read_account(PlayerId player, ReplyCallback on_reply) {
  get_connection(get_slot(player)).submit_query(link::AccountQuery{player}, std::move(on_reply));
}

void ShardClient::read_chat(const v1::ReadChat& request, ReplyCallback on_reply) {
  get_connection(get_slot(request.channel())).submit_query(request, std::move(on_reply));
}

void ShardClient::read_sent_messages(ShardId shard, PlayerId sender, uint64_t cursor,
                                     ReplyCallback on_reply) {
  get_connection(shard).submit_query(link::SentMessagesQuery{sender, cursor}, std::move(on_reply));
}

void ShardClient::read_shard_status(ShardId shard, ReplyCallback on_reply,
                                    const v1::GetUniverseStatus& request) {
  get_connection(shard).submit_query(request, std::move(on_reply));
}

void ShardClient::read_events(ShardId shard, uint64_t after_serial, uint32_t limit,
                              ReplyCallback on_reply) {
  get_connection(shard).submit_query(link::EventQuery{after_serial, limit}, std::move(on_reply));
}

void ShardClient::read_real_times(ShardId shard, std::vector<ClusterTime> times,
                                  ReplyCallback on_reply) {
  get_connection(shard).submit_query(link::RealTimeQuery{std::move(times)}, std::move(on_reply));
}

void ShardClient::read_account_sample(ShardId shard, bool includes_inactive,
                                      ReplyCallback on_reply) {
  get_connection(shard).submit_query(link::AccountSampleQuery{includes_inactive},
                                     std::move(on_reply));
}

void ShardClient::run_operator_command(ShardId shard, const OperatorCommand& command,
                                       ReplyCallback on_reply) {
  // A refusal for the cleanup floor does not apply to accounts that the shard already has.
  if (!command.refusal || command.refusal->code() == v1::TARGET_IN_PAST)
    return run_command(shard, command, std::move(on_reply));
  // The shard needs only what identifies the request.
  run_command(shard,
              OperatorCommand{.client_id = command.client_id,
                              .request_id = command.request_id,
                              .refusal = command.refusal,
                              .settings_version = command.settings_version},
              std::move(on_reply));
}

void ShardClient::run_command(ShardId shard, const Command& command, ReplyCallback on_reply) {
  get_connection(shard).submit_command(
      command, {.kind = ShardCall::Kind::kOperatorCommand, .on_reply = std::move(on_reply)});
}

void ShardClient::set_settings_version(uint64_t version) {
  context_->settings_version = version;
  const uint32_t limit = context_->settings.max_payload_bytes();
  if (limit <= std::exchange(max_payload_bytes_, limit).value_or(limit)) return;
  // A shard checks each update by its own limit, so a higher one must precede the updates.
  for (uint32_t index = 0; index < get_shard_count(); ++index) {
    run_command(ShardId(index), SetSettingsCommand{version, context_->settings},
                [](const v1::Reply&) {});
  }
}

std::optional<uint64_t> ShardClient::get_settings_version() const {
  return context_->settings_version;
}

ClusterTime ShardClient::get_log_time(ShardId shard) const {
  return get_connection(shard).get_players().get_progress().time;
}

Duration ShardClient::get_time_since_progress(ShardId shard) const {
  return context_->loop.get_time() - get_connection(shard).get_progress_time();
}

size_t ShardClient::count_unanswered_bytes() const {
  size_t byte_count = 0;
  for (const auto& connection : connections_) byte_count += connection->get_unanswered_bytes();
  return byte_count;
}

bool ShardClient::is_attached(ShardId shard) const { return get_connection(shard).is_attached(); }

bool ShardClient::is_changing_leader(ShardId shard) const {
  return get_connection(shard).is_changing_leader();
}

void ShardClient::report_directory_expiry() const {
  if (context_->directory_listener == nullptr) return;
  MonotonicTime expiry_time = MonotonicTime::max();
  for (const auto& connection : connections_) {
    expiry_time =
        connection->is_attached()
            ? std::min(expiry_time, connection->get_progress_time() + kMaxDirectorySilence)
            : MonotonicTime::min();
  }
  context_->directory_listener->on_expiry_time_changed(expiry_time);
}

bool ShardClient::on_message(Endpoint sender, std::string_view message) {
  link::FrameReader frame(message);
  if (frame.has_failed() || frame.get_header().shard.value >= connections_.size()) return false;
  ShardConnection& connection = get_connection(frame.get_header().shard);
  const bool was_attached = connection.is_attached();
  connection.handle_frame(sender.node, frame);
  if (connection.is_attached() != was_attached) report_directory_expiry();
  return !frame.has_failed();
}

void ShardClient::on_link_up(NodeId /*peer*/) {
  for (const auto& connection : connections_) connection->follow_leader();
}

void ShardClient::on_link_down(NodeId peer) {
  for (const auto& connection : connections_) connection->handle_link_down(peer);
}

void ShardClient::tick_connections() {
  for (const auto& connection : connections_) connection->tick();
  report_directory_expiry();
}

ShardConnection& ShardClient::get_connection(ShardId shard) const {
  return *connections_.at(shard.value);
}

ShardConnection& ShardClient::get_connection(Slot slot) const {
  return get_connection(get_shard(slot, connections_.size()));
}

}  // namespace subspace
