#include "shard_link/shard_connection.h"

#include <absl/container/inlined_vector.h>

#include "common/overloaded.h"
#include "common/path_counter.h"
#include "shard/requests/replies.h"

namespace subspace {
namespace {

// A node answers every Attach, unless it is still starting.
constexpr Duration kAttachTimeout = 2s;
// A leadership transfer takes two disk syncs and a few round trips.
constexpr Duration kMaxTransferTime = 250ms;
// Marks the call number of a window probe.
constexpr uint64_t kProbeNumberFlag = uint64_t{1} << 62;

}  // namespace

ShardConnection::ShardConnection(const ShardClientContext& context, ShardId shard)
    : context_(context),
      shard_(shard),
      progress_time_(context.loop.get_time()),
      tasks_(context.loop) {}

CallId ShardConnection::submit_command(const Command& command, ShardCall call) {
  return add_call(std::move(call),
                  encode_command({context_.gateway_id, calls_.get_next_number()}, command));
}

void ShardConnection::submit_update(UpdateCommand command, PayloadPatcher& patcher,
                                    MonotonicTime now) {
  const Origin origin{context_.gateway_id, calls_.get_next_number()};
  command.has_payload_patch =
      patcher.encode_patch(command.update, CallId(origin.call_number), payload_patch_);
  if (command.has_payload_patch) command.update.payload = payload_patch_;
  calls_.add_call({.kind = ShardCall::Kind::kUpdate,
                   .login_id = command.login_id,
                   .request_id = command.request_id,
                   .vessel = command.update.vessel,
                   .has_payload_patch = command.has_payload_patch,
                   .submit_time = now},
                  [&](std::string& encoded) { append_update_command(encoded, origin, command); });
  has_deferred_updates_ = context_.update_batcher && context_.update_batcher->try_defer_update();
  if (!has_deferred_updates_) schedule_flush();
}

void ShardConnection::send_deferred_updates() {
  if (std::exchange(has_deferred_updates_, false)) schedule_flush();
}

void ShardConnection::submit_query(const link::Query& query, ReplyCallback on_reply) {
  add_call({.kind = ShardCall::Kind::kQuery, .on_reply = std::move(on_reply)},
           encode_record(query));
}

CallId ShardConnection::add_call(ShardCall call, std::string encoded) {
  call.submit_time = context_.loop.get_time();
  // The fields after a definition have doubled its allocation.
  encoded.shrink_to_fit();
  schedule_flush();
  calls_.add_call(std::move(call), [&](std::string& output) { output = std::move(encoded); });
  return CallId(calls_.get_next_number() - 1);
}

void ShardConnection::abandon_call(CallId call) { calls_.take_call(call); }

bool ShardConnection::send_if_attached(const link::GatewayMessage& message) {
  if (!is_attached_) return false;
  writer_->append_gateway_message(message);
  schedule_flush();
  return true;
}

void ShardConnection::schedule_flush() {
  if (std::exchange(is_flush_scheduled_, true)) return;
  tasks_.post([this] {
    is_flush_scheduled_ = false;
    if (!is_attached_) return;
    calls_.write_unsent_calls(
        *writer_, context_.network.get_congestion_bytes() / context_.settings.shard_count());
    if (calls_.is_window_full() && probe_number_ == 0) write_window_probe();
    writer_->send_frame();
  });
}

// An applied request may wait for seconds behind others of its player, and must not block all
// players meanwhile. The reply to a command without effect shows that the earlier ones are applied.
void ShardConnection::write_window_probe() {
  probe_number_ = kProbeNumberFlag | calls_.get_last_sent_number();
  const std::string probe =
      encode_command({context_.gateway_id, probe_number_}, SetSettingsCommand{});
  writer_->append_gateway_message(link::Propose{probe});
}

void ShardConnection::subscribe(const v1::Channel& channel, ChannelListener& listener) {
  subscriptions_.add_subscription(channel, listener);
  send_if_attached(link::Subscribe{channel});
}

void ShardConnection::set_reader_count(const v1::Channel& channel, uint32_t reader_count) {
  if (subscriptions_.update_reader_count(channel, reader_count))
    send_if_attached(link::SetReaderCount{channel, reader_count});
}

void ShardConnection::unsubscribe(const v1::Channel& channel) {
  send_if_attached(link::SetReaderCount{channel, 0});
  subscriptions_.remove_subscription(channel);
}

void ShardConnection::follow_leader() {
  const std::optional<NodeId> leader = context_.router.find_leader(shard_);
  if (!leader || (writer_ && writer_->get_peer() == *leader)) return;
  if (!context_.network.is_link_up(*leader)) return;
  if (writer_) {
    writer_->append_gateway_message(link::Detach{});
    writer_->send_frame();
    leave_former_leader();
  }
  writer_.emplace(context_.network, *leader, Service::kShardServer,
                  link::Header{shard_, context_.gateway_id, ++attachment_number_});
  writer_->append_gateway_message(
      link::Attach{players_.get_progress().index, players_.list_claims(), directory_time_});
  writer_->send_frame();
  attach_deadline_ = context_.loop.get_time() + kAttachTimeout;
}

void ShardConnection::handle_link_down(NodeId peer) {
  if (writer_ && writer_->get_peer() == peer) drop_attachment();
}

void ShardConnection::leave_former_leader() {
  if (is_attached_) transfer_deadline_ = context_.loop.get_time() + kMaxTransferTime;
  drop_attachment();
}

void ShardConnection::drop_attachment() {
  if (std::exchange(is_attached_, false)) SUBSPACE_COUNT_PATH("shard_attachment_lost");
  writer_.reset();
  calls_.mark_all_unsent();
  probe_number_ = 0;
  calls_to_retry_.clear();
  subscriptions_.suspend_subscriptions(players_.get_progress().time);
}

void ShardConnection::tick() {
  const MonotonicTime now = context_.loop.get_time();
  if (writer_ && !is_attached_ && now >= attach_deadline_) drop_attachment();
  if (!writer_) follow_leader();
  for (const CallId id : std::exchange(calls_to_retry_, {})) {
    calls_.rewrite_call(id, *writer_);
    schedule_flush();
  }
  calls_.release_memory();
  reply_time_ = now;
  const Milliseconds timeout(context_.settings.request_timeout_ms());
  while (const std::optional<CallId> id = calls_.find_expired_call(now - timeout)) expire_call(*id);
}

void ShardConnection::handle_frame(NodeId sender, link::FrameReader& frame) {
  reply_time_ = context_.loop.get_time();
  first_unprefetched_call_ = {};
  link::LeaderMessage message;
  while (writer_ && writer_->get_peer() == sender && writer_->get_header() == frame.get_header() &&
         frame.read_message(message)) {
    handle_message(message);
  }
  if (calls_.has_unsent_calls() && !has_deferred_updates_) schedule_flush();
}

void ShardConnection::handle_message(link::LeaderMessage& message) {
  const Overloaded handlers{
      [&](link::Progress& progress) {
        note_progress(progress);
        players_.set_progress(progress);
      },
      [&](link::UpdateApplied& applied) {
        prefetch_callers(CallId(applied.call_number));
        update_reply_.mutable_write()->set_sequence(applied.sequence);
        finish_call(CallId(applied.call_number), update_reply_, applied.sequence != 0);
      },
      [&](link::CallReply& reply) { accept_reply(CallId(reply.call_number), reply.reply); },
      [&](link::LoginGranted& grant) {
        calls_.take_call(CallId(grant.call_number));
        if (!players_.grant_login(grant))
          send_if_attached(link::ReleaseClaim{grant.player.login_id});
      },
      [&](link::PlayerState& state) { players_.update_player(state); },
      [&](link::Fence& fence) { players_.fence_player(fence); },
      [&](link::ChannelMessage& chat) { subscriptions_.deliver_message(chat); },
      [&](link::Subscribed& subscribed) { subscriptions_.confirm_subscription(subscribed); },
      [&](link::PopulationChange& change) { apply_population_change(change); },
      [&](EventsByName& events) { report_events(events); },
      [&](link::LatestStart& start) { report_latest_start(start); },
      [&](link::Attached& snapshot) { complete_attachment(snapshot); },
      [&](link::Detach&) { leave_former_leader(); }};
  std::visit(handlers, message);
}

void ShardConnection::complete_attachment(const link::Attached& snapshot) {
  is_attached_ = true;
  subscriptions_.write_subscriptions(*writer_);
  schedule_flush();
  for (const link::PlayerState& player : snapshot.players) {
    if (!players_.has_player(player.login_id))
      send_if_attached(link::ReleaseClaim{player.login_id});
  }
  note_progress(snapshot.progress);
  players_.apply_snapshot(snapshot);
  apply_population_change(link::compare_populations(population_, snapshot.population));
  if (context_.directory_listener != nullptr) {
    for (const auto& [subspace, time] : snapshot.departure_times) {
      context_.directory_listener->on_subspace_left(subspace, snapshot.progress.time - time);
    }
  }
  report_events(snapshot.events);
  report_latest_start(snapshot.latest_start);
}

void ShardConnection::note_progress(const link::Progress& progress) {
  if (progress.time > players_.get_progress().time) progress_time_ = reply_time_;
}

// The replies of one entry answer consecutive calls.
void ShardConnection::prefetch_callers(CallId first_call) {
  if (first_call < first_unprefetched_call_) return;
  first_unprefetched_call_ = CallId(
      std::min(first_call.value + PlayerRegistry::kPrefetchBatchSize, calls_.get_next_number()));
  absl::InlinedVector<uint64_t, PlayerRegistry::kPrefetchBatchSize> login_ids;
  for (CallId id = first_call; id < first_unprefetched_call_; ++id.value) {
    const ShardCall* call = calls_.find_call(id);
    if (call != nullptr && (login_ids.empty() || login_ids.back() != call->login_id)) {
      login_ids.push_back(call->login_id);
    }
  }
  players_.prefetch_players(login_ids);
}

void ShardConnection::accept_reply(CallId id, v1::Reply& reply) {
  if (id.value == probe_number_)
    return calls_.mark_applied(std::exchange(probe_number_, 0) & ~kProbeNumberFlag);
  const ShardCall* call = calls_.find_call(id);
  if (call != nullptr && call->on_reply && reply.error().code() == v1::OUTCOME_UNKNOWN) {
    calls_to_retry_.push_back(id);
  } else {
    finish_call(id, reply);
  }
}

void ShardConnection::finish_call(CallId id, v1::Reply& reply, bool is_new_update) {
  std::optional<ShardCall> call = calls_.take_call(id);
  if (!call) return;
  reply.set_request_id(call->request_id);
  if (call->kind == ShardCall::Kind::kUpdate) {
    if (!is_new_update) {
      players_.forget_payload(call->login_id, call->vessel);
    } else if (!call->has_payload_patch) {
      players_.confirm_payload(call->login_id, call->vessel, id);
    }
    players_.deliver_update_reply(call->login_id, reply, reply_time_ - call->submit_time);
  } else if (call->on_reply) {
    call->on_reply(reply);
  } else if (call->kind == ShardCall::Kind::kLogin) {
    players_.refuse_login(id, reply.error());
  } else {
    players_.deliver_reply(call->login_id, id, reply);
  }
}

void ShardConnection::expire_call(CallId id) {
  SUBSPACE_COUNT_PATH("shard_call_timed_out");
  const ShardCall::Kind kind = calls_.find_call(id)->kind;
  const bool is_refusable = kind == ShardCall::Kind::kQuery || kind == ShardCall::Kind::kLogin;
  v1::Reply reply =
      make_error_reply(make_error(is_refusable ? v1::UNAVAILABLE : v1::OUTCOME_UNKNOWN,
                                  "shard {} did not answer within request_timeout_ms {}", shard_,
                                  context_.settings.request_timeout_ms()));
  finish_call(id, reply);
}

void ShardConnection::apply_population_change(const link::PopulationChange& change) {
  directory_time_ = players_.get_progress().time;
  for (const auto& [subspace, count] : change.counts) {
    const int64_t difference = int64_t{count} - std::exchange(population_[subspace], count);
    if (count == 0) population_.erase(subspace);
    if (context_.directory_listener != nullptr) {
      context_.directory_listener->on_population_changed(subspace, difference);
    }
  }
}

void ShardConnection::report_events(const EventsByName& events) const {
  if (shard_ == ShardId(0) && context_.directory_listener != nullptr) {
    context_.directory_listener->on_events_changed(events);
  }
}

void ShardConnection::report_latest_start(const link::LatestStart& start) const {
  if (shard_ == ShardId(0) && context_.directory_listener != nullptr) {
    context_.directory_listener->on_latest_start_changed(start.subspace);
  }
}

}  // namespace subspace
