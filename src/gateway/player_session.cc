#include "gateway/player_session.h"

#include <algorithm>

#include "common/prefetch.h"
#include "gateway/frame_codec.h"
#include "model/history_errors.h"
#include "model/reply.h"
#include "view/release.h"

namespace subspace {

PlayerSession::PlayerSession(GatewayContext& context, ClientConnection& connection, PlayerId player,
                             const v1::Login& login, bool requires_reconnection)
    : context_(context),
      connection_(connection),
      initial_focus_(login.focus()),
      viewer_features_{login.accepts_degraded_views(), login.accepts_differences()},
      login_time_(context.loop.get_time()),
      link_(context.shards.log_in({.player = player,
                                   .client_id = login.client_id(),
                                   .previous_login_id = login.previous_login_id(),
                                   .initial_subspace = context.directory.find_initial_subspace(),
                                   .requires_reconnection = requires_reconnection},
                                  *this)),
      read_budget_(Duration(1s) / context.settings.max_reads_per_second(), 10s),
      reads_(
          context, connection, player, *link_,
          [this](uint64_t request_id, const v1::Reply& reply) { send_reply(request_id, reply); }),
      channels_(context, connection, player, *link_) {
  ++context_.statistics.player_count;
}

PlayerSession::~PlayerSession() { --context_.statistics.player_count; }

void PlayerSession::on_login_granted(const v1::Welcome& welcome) {
  viewer_ = context_.views.create_viewer(*this, viewer_features_);
  viewer_->set_focus(initial_focus_);
  syncs_.emplace(context_, *link_, *viewer_,
                 [this](uint64_t request_id, MonotonicTime start_time, const v1::Reply& reply) {
                   send_reply_after_landing(request_id, start_time, reply);
                 });
  has_unsent_clock_ = true;
  connection_.send_welcome(welcome);
}

void PlayerSession::handle_frame(const v1::ClientFrame& frame) {
  link_->report_activity();
  const MonotonicTime now = context_.loop.get_time();
  for (const v1::Request& request : frame.requests()) handle_request(request, now);
}

void PlayerSession::handle_updates(std::span<const UpdateRequest> requests, MonotonicTime now) {
  prefetch_object(link_.get());
  link_->prefetch_updates(requests);
  link_->report_activity();
  for (const UpdateRequest& request : requests) handle_update(request, now);
}

void PlayerSession::handle_update(const UpdateRequest& request, MonotonicTime now) {
  if (const Refusal refusal = context_.validator.check_update(request)) {
    return send_reply(request.request_id, make_error_reply(*refusal));
  }
  ++unanswered_update_count_;
  link_->submit_update(request, now);
}

void PlayerSession::handle_request(const v1::Request& request, MonotonicTime now) {
  if (request.has_update()) {
    return handle_update({request.request_id(), decode_update(request.update())}, now);
  }
  const Refusal refusal =
      request.has_operator_request()
          ? make_error(v1::PERMISSION_DENIED, "operator_request needs an operator token")
          : context_.validator.check_request(request);
  if (refusal) return send_reply(request.request_id(), make_error_reply(*refusal));

  switch (request.kind_case()) {
    case v1::Request::kSendChat:
      return submit_request(request, now, context_.statistics.chat);
    case v1::Request::kDetach:
      submit_request(request, now, context_.statistics.command);
      return reads_.add_host_read(request);
    case v1::Request::kSync:
      return syncs_->add_request(request);
    case v1::Request::kGetPlayerClock:
    case v1::Request::kListSubspaces:
    case v1::Request::kSetFocus:
    case v1::Request::kTrack:
    case v1::Request::kGetVessel:
    case v1::Request::kListVessels:
    case v1::Request::kGetDefinition:
    case v1::Request::kJoinChannel:
    case v1::Request::kLeaveChannel:
    case v1::Request::kReadChat:
      return handle_read(request, now);
    default:
      return submit_request(request, now, context_.statistics.command);
  }
}

// These change no replicated state, so the gateway limits their rate itself.
void PlayerSession::handle_read(const v1::Request& request, MonotonicTime now) {
  const uint64_t request_id = request.request_id();
  if (read_budget_.is_exhausted(now)) {
    return send_reply(request_id, make_error_reply(make_error(
                                      v1::RATE_LIMITED, "reads exceed max_reads_per_second {}",
                                      context_.settings.max_reads_per_second())));
  }
  read_budget_.consume_tokens(1, now);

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
    default:
      return reads_.add_request(request);
  }
}

void PlayerSession::submit_request(const v1::Request& request, MonotonicTime now,
                                   WaitHistogram& histogram) {
  submitted_requests_.emplace(link_->submit(request),
                              SubmittedRequest{request.request_id(), now, &histogram});
}

size_t PlayerSession::get_unanswered_count() const {
  return unanswered_update_count_ + submitted_requests_.size() + reads_.get_unanswered_count() +
         unanswered_join_count_ + held_replies_.size() +
         (syncs_ ? syncs_->get_unanswered_count() : 0);
}

void PlayerSession::on_reply(CallId call, const v1::Reply& reply) {
  if (syncs_->is_awaiting(call)) return syncs_->accept_reply(reply);
  const auto position = submitted_requests_.find(call);
  SUBSPACE_CHECK(position != submitted_requests_.end());
  const SubmittedRequest request = position->second;
  submitted_requests_.erase(position);
  request.histogram->add_sample(context_.loop.get_time() - request.start_time);
  send_reply(request.request_id, reply);
}

void PlayerSession::on_update_reply(const v1::Reply& reply, Duration wait) {
  --unanswered_update_count_;
  context_.statistics.update_ack.add_sample(wait);
  send_reply(reply.request_id(), reply);
}

void PlayerSession::on_clock_changed() {
  has_unsent_clock_ = true;
  viewer_->on_clock_changed();
  connection_.schedule_frame(Urgency::kDelivery);
}

void PlayerSession::on_view_output(const FrameRequest& request) {
  connection_.schedule_delivery(request);
}

void PlayerSession::on_landing_ready() { connection_.schedule_frame(Urgency::kImmediate); }

void PlayerSession::send_reply(uint64_t request_id, const v1::Reply& reply) {
  // An acknowledgement holds only what the player wrote, and is too frequent to copy.
  if (reply.has_write()) return connection_.send_reply(request_id, reply);
  if (is_provisional_error(reply.error()))
    return reads_.add_provisional_refusal(request_id, reply.error());
  v1::Reply released = reply;
  release_reply(link_->get_time(), released);
  connection_.send_reply(request_id, released);
}

void PlayerSession::send_reply_after_landing(uint64_t request_id, MonotonicTime start_time,
                                             const v1::Reply& reply) {
  if (reply.has_error()) return send_reply(request_id, reply);
  const Milliseconds timeout(context_.settings.request_timeout_ms());
  held_replies_.push_back({request_id, start_time, context_.loop.get_time() + timeout, reply});
  connection_.schedule_frame(viewer_->is_landing_pending() ? Urgency::kKeepalive
                                                           : Urgency::kImmediate);
}

void PlayerSession::prefetch_frame_state() const {
  prefetch_object(link_.get());
  channels_.prefetch_output();
}

void PlayerSession::append_clock_fields(std::string& frame) {
  append_time_field(link_->get_time(), frame);
  if (!std::exchange(has_unsent_clock_, false)) return;
  v1::Clock clock;
  encode_clock(link_->get_clock(), clock);
  append_message_field(v1::ServerFrame::kClockFieldNumber, clock, frame);
}

void PlayerSession::append_stream_fields(std::string& frame) {
  viewer_->append_output(link_->get_time(), frame);
  channels_.append_fields(frame);
  reads_.resume_reads();
  if (login_time_ && !viewer_->is_landing_pending()) {
    context_.statistics.login.add_sample(context_.loop.get_time() - *login_time_);
    login_time_.reset();
  }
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
