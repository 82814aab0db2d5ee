#include "gateway/session/player_session.h"

#include <algorithm>
#include <array>

#include "common/prefetch.h"
#include "common/slot.h"
#include "gateway/admission/cpu_costs.h"
#include "gateway/admission/reply_sizes.h"
#include "gateway/connection/frame_codec.h"
#include "model/history_errors.h"
#include "model/protocol.h"
#include "model/reply.h"
#include "shard/chat/channel_key.h"
#include "shard/requests/request_kinds.h"
#include "view/output/release.h"

namespace subspace {
namespace {

constexpr size_t kMinCrowdSceneSize = 400;

// Whether the request stores a definition, attributes of the client's choice, or text.
bool stores_content(const v1::Request& request) {
  return request.has_launch() || request.has_separate() || request.has_change_definition() ||
         request.has_set_offers() || request.has_set_access() || request.has_rename() ||
         request.has_send_chat() || has_plan_update(request) || request.has_split() ||
         request.has_set_docked_state() || request.merge().has_definition();
}

}  // namespace

PlayerSession::PlayerSession(GatewayContext& context, ClientConnection& connection,
                             const Identity& identity, const v1::Login& login,
                             bool requires_reconnection)
    : context_(context),
      connection_(connection),
      sender_index_(connection.get_sender_index()),
      link_(context.shards.log_in({.player = identity.player,
                                   .client_id = login.client_id(),
                                   .previous_login_id = login.previous_login_id(),
                                   .initial_subspace = std::nullopt,
                                   .requires_reconnection = requires_reconnection,
                                   .start_beside = identity.start_beside,
                                   .directory_barrier = &context.directory.population_barrier},
                                  *this)),
      login_time_(context.loop.get_time()),
      budgets_(context, *link_),
      channels_(context, connection, identity.player, *link_, budgets_),
      initial_focus_(login.focus()),
      viewer_features_{login.accepts_degraded_views(), login.accepts_differences(),
                       identity.player},
      requests_bodies_(login.requests_bodies()),
      reads_(
          context, connection, identity.player, *link_, budgets_,
          [this](uint64_t request_id, const v1::Reply& reply) { send_reply(request_id, reply); }),
      host_reader_(context, *link_),
      player_(identity.player) {
  ++context_.statistics.player_count;
}

PlayerSession::~PlayerSession() {
  --context_.statistics.player_count;
  if (viewer_ != nullptr && (viewer_->is_landing_pending() || syncs_->get_unanswered_count() > 0)) {
    budgets_.charge_cpu_time(kAbandonedLandingCost);
  }
}

// A login causes a landing, so it has to wait for the budget too.
void PlayerSession::on_login_granted(const v1::Welcome& welcome) {
  budgets_.load_state(welcome.is_service());
  const Duration delay = budgets_.get_cpu_delay(CpuUse::kLanding);
  if (delay == 0s) return send_welcome(welcome);
  welcome_timer_ =
      std::make_unique<Timer>(context_.loop, [this, welcome] { send_welcome(welcome); });
  welcome_timer_->start(delay);
}

void PlayerSession::send_welcome(const v1::Welcome& welcome) {
  viewer_ = context_.views.create_viewer(*this, viewer_features_);
  viewer_->set_focus(initial_focus_);
  syncs_.emplace(context_, *link_, *viewer_, budgets_,
                 [this](uint64_t request_id, MonotonicTime start_time, const v1::Reply& reply) {
                   send_reply_after_landing(request_id, start_time, reply);
                 });
  has_unsent_clock_ = true;
  connection_.send_welcome(welcome, requests_bodies_);
}

void PlayerSession::on_settings_changed(const v1::Settings& previous) {
  const auto get_view_settings = [](const v1::Settings& settings) {
    return std::array{settings.view_radius_m(), settings.max_view_size(), settings.near_set_size(),
                      settings.max_view_warp_rate()};
  };
  if (viewer_ != nullptr && get_view_settings(context_.settings) != get_view_settings(previous)) {
    viewer_->set_focus(v1::Focus(viewer_->get_focus()));
  }
}

void PlayerSession::handle_frame(const v1::ClientFrame& frame) {
  link_->report_activity();
  const MonotonicTime now = context_.loop.get_time();
  for (const v1::Request& request : frame.requests()) handle_request(request, now);
}

void PlayerSession::on_large_frame(size_t byte_count) {
  budgets_.charge_cpu_time(estimate_transfer_cost(byte_count));
}

void PlayerSession::handle_updates(std::span<const UpdateRequest> requests, MonotonicTime now) {
  if (requests.size() > 1) link_->prefetch_updates(requests);
  link_->report_activity();
  if (!requests.empty())
    own_update_.record_request(requests.back(), now, context_.options.delivery_delay);
  for (const UpdateRequest& request : requests) handle_update(request, now);
}

void PlayerSession::handle_update(const UpdateRequest& request, MonotonicTime now) {
  Refusal refusal = context_.validator.check_update(request);
  if (!refusal)
    refusal = admit_to_vessel_shard(request.update.vessel, request.update.payload.size());
  if (refusal) {
    may_have_other_requests_ = true;
    v1::Request message;
    message.set_request_id(request.request_id);
    encode_update(request.update, *message.mutable_update());
    return refuse_request(message, *refusal, now);
  }
  ++unanswered_update_count_;
  link_->submit_update(request, now);
}

void PlayerSession::handle_request(const v1::Request& request, MonotonicTime now) {
  if (request.has_update() && !has_plan_update(request)) {
    return handle_update({request.request_id(), decode_update(request.update())}, now);
  }
  may_have_other_requests_ = true;
  const Refusal refusal =
      request.has_operator_request()
          ? make_error(v1::PERMISSION_DENIED, "operator_request needs an operator token")
          : context_.validator.check_request(request);
  if (refusal) return refuse_request(request, *refusal, now);

  switch (request.kind_case()) {
    case v1::Request::kSendChat:
      return submit_request(request, now, context_.statistics.chat);
    case v1::Request::kSync:
      return syncs_->add_request(request);
    case v1::Request::kGetPlayerClock:
    case v1::Request::kListSubspaces:
    case v1::Request::kSetFocus:
    case v1::Request::kTrack:
    case v1::Request::kGetVessel:
    case v1::Request::kListVessels:
    case v1::Request::kFindApproaches:
    case v1::Request::kGetDefinition:
    case v1::Request::kGetViewDefinitions:
    case v1::Request::kJoinChannel:
    case v1::Request::kLeaveChannel:
    case v1::Request::kReadChat:
      return handle_read(request, now);
    default:
      return submit_request(request, now, context_.statistics.command);
  }
}

Refusal PlayerSession::admit_to_shard(Slot slot, size_t request_bytes) {
  const ShardId shard = subspace::get_shard(slot, context_.settings.shard_count());
  // A request for the player's own shard waits in the input budget.
  if (shard == link_->get_shard() && request_bytes <= kLongFrameBytes) return {};
  return context_.buffers.admit_shard_request(
      shard, request_bytes, context_.loop.get_time(),
      [this](ShardId id) { return context_.shards.get_time_since_progress(id); });
}

Refusal PlayerSession::admit_to_vessel_shard(VesselId vessel, size_t request_bytes) {
  if (vessel == VesselId()) return {};
  const Refusal refusal = admit_to_shard(get_slot(vessel), request_bytes);
  return refusal ? attribute_error(vessel, *refusal) : Refusal();
}

Refusal PlayerSession::admit_command(const v1::Request& request) {
  // The end of a warp is never refused, so its landing is admitted at the start.
  if (request.has_warp()) return budgets_.admit_landing(*viewer_);
  const size_t request_bytes = request.ByteSizeLong();
  const auto [vessel, host] = get_named_vessels(request);
  SUBSPACE_RETURN_IF_REFUSED(admit_to_vessel_shard(vessel.id, request_bytes));
  SUBSPACE_RETURN_IF_REFUSED(admit_to_vessel_shard(host.id, request_bytes));
  if (request.has_send_chat()) {
    SUBSPACE_RETURN_IF_REFUSED(
        admit_to_shard(get_slot(request.send_chat().channel()), request_bytes));
  }
  if (request.has_purchase() || request.has_split())
    SUBSPACE_RETURN_IF_REFUSED(budgets_.admit_cpu_time(estimate_lookup_cost(2)));
  return stores_content(request) ? budgets_.admit_stored_bytes(request_bytes) : Refusal();
}

Refusal PlayerSession::admit_read(const v1::Request& request) {
  SUBSPACE_RETURN_IF_REFUSED(budgets_.admit_read_request());
  switch (request.kind_case()) {
    case v1::Request::kSetFocus:
      return budgets_.admit_landing(*viewer_);
    case v1::Request::kTrack:
      return budgets_.admit_cpu_time(estimate_lookup_cost(request.track().vessel_ids_size()));
    case v1::Request::kJoinChannel:
      return budgets_.admit_cpu_time(estimate_lookup_cost(1));
    default:
      return {};
  }
}

// These change no replicated state.
void PlayerSession::handle_read(const v1::Request& request, MonotonicTime now) {
  const uint64_t request_id = request.request_id();
  if (const Refusal refusal = admit_read(request)) {
    return send_reply(request_id, make_error_reply(*refusal));
  }
  switch (request.kind_case()) {
    case v1::Request::kSetFocus:
      syncs_->discard_focuses();
      viewer_->set_focus(request.set_focus().focus());
      return send_reply_after_landing(request_id, now, {});
    case v1::Request::kTrack: {
      std::vector<VesselId> vessels(request.track().vessel_ids().begin(),
                                    request.track().vessel_ids().end());
      std::sort(vessels.begin(), vessels.end());
      viewer_->set_tracked_vessels({vessels.begin(), std::unique(vessels.begin(), vessels.end())});
      return send_reply(request_id, {});
    }
    case v1::Request::kJoinChannel:
      ++unanswered_join_count_;
      return channels_.join_channel(request.join_channel(),
                                    [this, request_id](const v1::Reply& reply) {
                                      --unanswered_join_count_;
                                      send_reply(request_id, reply);
                                    });
    case v1::Request::kLeaveChannel:
      channels_.leave_channel(request.leave_channel().channel());
      return send_reply(request_id, {});
    case v1::Request::kGetViewDefinitions:
      return reads_.add_view_request(request, *viewer_);
    default:
      return reads_.add_request(request);
  }
}

// An earlier attempt may have taken effect under a higher limit or before an outage, which only the
// shard knows.
void PlayerSession::refuse_request(const v1::Request& request, const v1::Error& error,
                                   MonotonicTime now) {
  const bool has_effect =
      is_vessel_request(request) || changes_clock(request) || request.has_send_chat();
  const bool is_transient = error.code() == v1::LIMIT_EXCEEDED || error.code() == v1::UNAVAILABLE;
  if (!is_transient || !has_effect || request.update().update_number() > kMaxSequence) {
    return send_reply(request.request_id(), make_error_reply(error));
  }
  submitted_requests_.emplace(
      link_->submit_refusal(request, error),
      SubmittedRequest{request.request_id(), now, &context_.statistics.command});
}

void PlayerSession::submit_request(const v1::Request& request, MonotonicTime now,
                                   WaitHistogram& histogram) {
  // The shard must see a refused request too, in case an earlier attempt took effect.
  const Refusal refusal = admit_command(request);
  const CallId call = refusal ? link_->submit_refusal(request, *refusal)
                              : link_->submit(request, connection_.get_upload_wait());
  submitted_requests_.emplace(call, SubmittedRequest{request.request_id(), now, &histogram,
                                                     request.send_chat().channel().has_name()});
  if (!refusal && needs_host_reading(request)) host_reader_.add_request(request);
}

size_t PlayerSession::get_unanswered_count() const {
  if (!may_have_other_requests_) return unanswered_update_count_;
  const size_t other_count = submitted_requests_.size() + reads_.get_unanswered_count() +
                             host_reader_.get_unanswered_count() + unanswered_join_count_ +
                             held_replies_.size() + (syncs_ ? syncs_->get_unanswered_count() : 0);
  may_have_other_requests_ = other_count > 0;
  return unanswered_update_count_ + other_count;
}

std::optional<Affinity> PlayerSession::find_affinity() const {
  if (viewer_ == nullptr || viewer_->is_landing_pending()) return std::nullopt;
  if (viewer_->get_focus().centre_case() == v1::Focus::CENTRE_NOT_SET)
    return compute_affinity(player_);
  const Motion* centre = viewer_->find_scene_centre();
  if (centre == nullptr) return std::nullopt;
  Affinity affinity = compute_affinity(*centre, get_clock().get_final_subspace(get_log_time()));
  affinity.is_in_crowd = viewer_->get_scene_size() >= kMinCrowdSceneSize;
  return affinity;
}

void PlayerSession::on_reply(CallId call, const v1::Reply& reply) {
  if (syncs_->is_awaiting(call)) return syncs_->accept_reply(reply);
  const auto position = submitted_requests_.find(call);
  SUBSPACE_CHECK(position != submitted_requests_.end());
  const SubmittedRequest request = position->second;
  submitted_requests_.erase(position);
  request.histogram->add_sample(context_.loop.get_time() - request.start_time);
  if (request.is_public_chat && reply.chat().sequence() == 1) {
    budgets_.charge_stored_bytes(kNewChannelBytes);
  }
  send_reply(request.request_id, reply);
}

void PlayerSession::on_update_reply(const v1::Reply& reply, Duration wait) {
  --unanswered_update_count_;
  has_applied_update_ |= own_update_.record_reply(reply);
  context_.statistics.update_ack.add_sample(wait);
  send_reply(reply.request_id(), reply);
}

void PlayerSession::on_clock_changed() {
  has_unsent_clock_ = true;
  if (viewer_ != nullptr) viewer_->on_clock_changed();
  connection_.schedule_frame(Urgency::kDelivery);
}

void PlayerSession::on_view_output(const FrameRequest& request) {
  context_.scheduler.schedule_delivery(sender_index_, request);
}

void PlayerSession::on_landing_ready() { connection_.schedule_frame(Urgency::kImmediate); }

void PlayerSession::send_reply(uint64_t request_id, const v1::Reply& reply) {
  // Any other reply holds what the player wrote, or what was read at their time.
  if (!needs_release(reply)) return connection_.send_reply(request_id, reply);
  may_have_other_requests_ = true;
  if (reply.error().code() == v1::STALE && !reply.error().has_current_version())
    return reads_.add_stale_refusal(request_id, reply.error());
  if (is_provisional_error(reply.error()))
    return reads_.add_provisional_refusal(request_id, reply.error());
  v1::Reply released = reply;
  release_reply(link_->get_time(), player_, released);
  connection_.send_reply(request_id, released);
}

void PlayerSession::send_reply_after_landing(uint64_t request_id, MonotonicTime start_time,
                                             const v1::Reply& reply) {
  if (reply.has_error()) return send_reply(request_id, reply);
  const Milliseconds timeout(context_.settings.request_timeout_ms());
  may_have_other_requests_ = true;
  held_replies_.push_back({request_id, start_time, context_.loop.get_time() + timeout, reply});
  connection_.schedule_frame(viewer_->is_landing_pending() ? Urgency::kKeepalive
                                                           : Urgency::kImmediate);
}

void PlayerSession::prefetch_update_state(int level) const {
  if (level == 0) {
    prefetch_object(link_.get());
    prefetch_object(&own_update_);
  } else {
    link_->prefetch_last_update();
    own_update_.prefetch_payload();
  }
}

void PlayerSession::prefetch_frame_state() const {
  link_->prefetch_time();
  channels_.prefetch_output();
}

void PlayerSession::append_clock_fields(std::string& frame) {
  append_time_field(link_->get_time(), frame);
  if (!std::exchange(has_unsent_clock_, false)) return;
  v1::Clock clock;
  encode_clock(link_->get_clock(), clock);
  append_message_field(v1::ServerFrame::kClockFieldNumber, clock, frame);
}

// The size of a landing is unknown, so it takes no reservation and may overdraw the budget. A
// smaller view may overdraw it further, so full views never delay one of half their size.
bool PlayerSession::has_capacity_for_landing() const {
  const size_t max_view_size = context_.settings.max_view_size();
  const size_t unused_count = max_view_size - std::min(viewer_->get_scene_size(), max_view_size);
  const BufferAdmission& buffers = context_.buffers;
  return buffers.get_used_bytes(BufferPool::kOutput) <
         buffers.get_capacity_bytes(BufferPool::kOutput) +
             2 * unused_count * get_max_version_bytes(context_.settings);
}

void PlayerSession::append_view_fields(std::string& frame) {
  if (!viewer_->is_landing_pending()) return viewer_->append_output(link_->get_time(), frame);
  if (!has_capacity_for_landing()) {
    append_status_fields(frame);
    return connection_.schedule_frame(Urgency::kDelivery);
  }
  const size_t previous_size = frame.size();
  viewer_->append_output(link_->get_time(), frame);
  if (viewer_->is_landing_pending()) return;
  budgets_.charge_cpu_time(estimate_landing_cost(viewer_->get_scene_size()) +
                           estimate_transfer_cost(frame.size() - previous_size));
}

void PlayerSession::append_status_fields(std::string& frame) {
  viewer_->append_status(link_->get_time(), frame);
}

void PlayerSession::append_stream_fields(std::string& frame) {
  if (std::exchange(has_applied_update_, false)) own_update_.offer_to(*viewer_);
  append_view_fields(frame);
  channels_.append_fields(frame);
  if (login_time_ && !viewer_->is_landing_pending()) {
    context_.statistics.login.add_sample(context_.loop.get_time() - *login_time_);
    login_time_.reset();
  }
  if (!may_have_other_requests_) return;
  reads_.resume_reads();
  append_held_replies(frame);
}

void PlayerSession::append_held_replies(std::string& frame) {
  for (; !held_replies_.empty(); held_replies_.pop_front()) {
    HeldReply& held = held_replies_.front();
    const MonotonicTime now = context_.loop.get_time();
    if (viewer_->is_landing_pending()) {
      if (now < held.deadline) return;
      held.reply = make_error_reply(make_error(
          v1::OUTCOME_UNKNOWN, "the landing view did not arrive within request_timeout_ms {}",
          context_.settings.request_timeout_ms()));
    }
    context_.statistics.landing.add_sample(now - held.start_time);
    append_reply_field(held.request_id, held.reply, frame);
  }
}

}  // namespace subspace
