#include "client/subscriptions.h"

#include <algorithm>

#include "model/refusal.h"

namespace subspace {
namespace {

constexpr Duration kRestorationRetryDelay = 500ms;

bool is_same_channel(const v1::Channel& left, const v1::Channel& right) {
  return left.group_id() == right.group_id() && left.player_id() == right.player_id() &&
         left.name() == right.name() && left.announcements() == right.announcements();
}

const v1::Channel& get_channel(const v1::Request& request) {
  return request.has_join_channel() ? request.join_channel().channel()
                                    : request.leave_channel().channel();
}

bool is_channel_request(v1::Request::KindCase kind) {
  return kind == v1::Request::kJoinChannel || kind == v1::Request::kLeaveChannel;
}

}  // namespace

void ClientSubscriptions::RequestHistory::add_request(uint64_t id) {
  newest_id = id;
  ++unanswered_count;
}

bool ClientSubscriptions::RequestHistory::add_outcome(uint64_t id, bool is_applied) {
  --unanswered_count;
  if (!is_applied || id < newest_applied_id) return false;
  newest_applied_id = id;
  return true;
}

const ClientSubscriptions::RequestHistory* ClientSubscriptions::find_history(
    const QueuedRequest& request) const {
  if (request.kind == v1::Request::kSetFocus) return &focus_history_;
  if (request.kind == v1::Request::kTrack) return &track_history_;
  if (!is_channel_request(request.kind)) return nullptr;
  const v1::Request decoded = *request.decode_request();
  return &std::ranges::find_if(memberships_, [&](const Membership& membership) {
            return is_same_channel(membership.channel, get_channel(decoded));
          })->history;
}

bool ClientSubscriptions::is_superseded(const QueuedRequest& request) const {
  const RequestHistory* history = find_history(request);
  return history != nullptr && request.id < history->newest_id;
}

bool ClientSubscriptions::is_overridden(const QueuedRequest& request) const {
  const RequestHistory* history = find_history(request);
  return history != nullptr && request.id < history->newest_applied_id;
}

void ClientSubscriptions::record_request(const v1::Request& request) {
  const uint64_t id = request.request_id();
  if (request.has_set_focus() || request.sync().has_focus()) {
    focus_history_.add_request(id);
  } else if (request.has_track()) {
    track_history_.add_request(id);
  } else if (is_channel_request(request.kind_case())) {
    auto membership = find_membership(get_channel(request));
    if (membership == memberships_.end()) {
      membership = memberships_.insert(membership, {.channel = get_channel(request)});
    }
    membership->history.add_request(id);
  }
}

void ClientSubscriptions::record_reply(const QueuedRequest& request, const v1::Reply& reply) {
  if (is_channel_request(request.kind)) {
    record_channel_reply(*request.decode_request(), reply);
  } else if (request.kind == v1::Request::kSetFocus || request.kind == v1::Request::kSync) {
    record_focus_reply(request, reply);
  } else if (request.kind == v1::Request::kTrack &&
             track_history_.add_outcome(request.id, !reply.has_error())) {
    tracking_ = request.decode_request()->track();
  }
}

void ClientSubscriptions::record_focus_reply(const QueuedRequest& request, const v1::Reply& reply) {
  const v1::Request decoded = *request.decode_request();
  if (decoded.has_sync() && !decoded.sync().has_focus()) return;
  if (focus_history_.add_outcome(request.id, !reply.has_error())) {
    focus_ = decoded.has_sync() ? decoded.sync().focus() : decoded.set_focus().focus();
    has_focus_changed_since_login_ = true;
  } else if (decoded.has_sync() && !reply.has_error() && request.attempt_count > 1) {
    // The retry may have reached the server after the request that replaced its focus.
    focus_restoration_ = {.is_due = true, .request_id = request.id};
    restoration_time_ = MonotonicTime::min();
  }
}

void ClientSubscriptions::record_channel_reply(const v1::Request& request, const v1::Reply& reply) {
  const auto membership = find_membership(get_channel(request));
  const bool may_have_left =
      request.has_leave_channel() && reply.error().code() == v1::OUTCOME_UNKNOWN;
  if (membership->history.add_outcome(request.request_id(), !reply.has_error() || may_have_left)) {
    const v1::JoinChannel& join = request.join_channel();
    membership->is_joined = request.has_join_channel();
    membership->delivered_sequence =
        std::max(join.has_after_sequence() ? join.after_sequence() : reply.chat().sequence(),
                 reply.chat().expired_sequence());
    membership->restoration = {};
  }
  if (!membership->is_joined && membership->history.unanswered_count == 0) {
    memberships_.erase(membership);
  }
}

void ClientSubscriptions::expect_late_reply(const QueuedRequest& request) {
  const bool is_track = request.kind == v1::Request::kTrack;
  if ((!is_track && request.kind != v1::Request::kJoinChannel) || is_overridden(request)) return;
  const v1::Request decoded = *request.decode_request();
  restoration_ids_.push_back(request.id);
  if (is_track) {
    tracking_ = decoded.track();
    track_restoration_ = {.request_id = request.id};
    track_reset_id_ = 0;
    return;
  }
  const v1::JoinChannel& join = decoded.join_channel();
  Membership& membership = *find_membership(join.channel());
  if (!std::exchange(membership.is_joined, true)) membership.delivered_sequence.reset();
  if (join.has_after_sequence()) membership.delivered_sequence = join.after_sequence();
  membership.restoration = {.request_id = request.id};
}

void ClientSubscriptions::record_landing(const v1::Focus& focus) {
  if (focus_restoration_.is_due ||
      std::ranges::count(restoration_ids_, focus_restoration_.request_id) > 0 ||
      focus.SerializeAsString() == focus_.SerializeAsString()) {
    return;
  }
  focus_ = focus;
  has_focus_changed_since_login_ = true;
}

void ClientSubscriptions::record_message(const v1::ChatMessage& message) {
  const auto membership = find_membership(message.channel());
  if (membership != memberships_.end()) membership->delivered_sequence = message.sequence();
}

const v1::Focus& ClientSubscriptions::prepare_login_focus() {
  has_focus_changed_since_login_ = false;
  return focus_;
}

void ClientSubscriptions::forget_chat_positions() {
  for (Membership& membership : memberships_) membership.delivered_sequence.reset();
}

void ClientSubscriptions::start_restoration() {
  focus_restoration_ = {.is_due = has_focus_changed_since_login_};
  track_restoration_ = {.is_due = !tracking_.vessel_ids().empty()};
  for (Membership& membership : memberships_) {
    membership.restoration = {.is_due = membership.is_joined};
  }
  track_reset_id_.reset();
  restoration_ids_.clear();
  restoration_time_ = MonotonicTime::min();
}

std::vector<std::string> ClientSubscriptions::take_restoration_requests(uint64_t& last_request_id,
                                                                        MonotonicTime now) {
  restoration_time_ = kNoDeadline;
  std::vector<std::string> fields;
  const auto add_if_due = [&](Restoration& restoration, const RequestHistory& history,
                              v1::Request request) {
    if (!restoration.is_due) return;
    // A retry would arrive after the application's newer request, and undo it.
    if (restoration.request_id != 0 && history.unanswered_count > 0) {
      restoration_time_ = now + kRestorationRetryDelay;
      return;
    }
    // The mirror may have dropped a vessel for a Track that was refused after its timeout, and the
    // server sends a version again only after it has stopped tracking it.
    if (track_reset_id_ && !request.track().vessel_ids().empty()) {
      v1::Request reset = make_request(v1::Track());
      reset.set_request_id(++last_request_id);
      track_reset_id_ = last_request_id;
      fields.push_back(encode_request_field(reset));
    }
    restoration = {.request_id = ++last_request_id};
    restoration_ids_.push_back(last_request_id);
    request.set_request_id(last_request_id);
    fields.push_back(encode_request_field(request));
  };
  v1::SetFocus set_focus;
  *set_focus.mutable_focus() = focus_;
  add_if_due(focus_restoration_, focus_history_, make_request(set_focus));
  add_if_due(track_restoration_, track_history_, make_request(tracking_));
  for (Membership& membership : memberships_) {
    v1::JoinChannel join;
    *join.mutable_channel() = membership.channel;
    if (membership.delivered_sequence) join.set_after_sequence(*membership.delivered_sequence);
    add_if_due(membership.restoration, membership.history, make_request(join));
  }
  return fields;
}

bool ClientSubscriptions::accept_restoration_reply(const v1::Reply& reply, MonotonicTime now,
                                                   ClientListener& listener) {
  const uint64_t id = reply.request_id();
  if (id == track_reset_id_ && !reply.has_error()) track_reset_id_.reset();
  if (std::erase(restoration_ids_, id) == 0) return true;
  if (focus_restoration_.request_id == id) retry_if_transient(focus_restoration_, reply, now);
  if (track_restoration_.request_id == id && !retry_if_transient(track_restoration_, reply, now) &&
      reply.has_error() && !tracking_.vessel_ids().empty()) {
    // The refusal has left any earlier Track of this connection in effect.
    track_restoration_.is_due = true;
    restoration_time_ = MonotonicTime::min();
    // A newer Track may succeed. If it fails, the retry of the restoration gets this refusal again.
    if (is_tracking_changing()) return true;
    tracking_.Clear();
    return false;
  }
  const auto membership = std::ranges::find_if(
      memberships_, [id](const Membership& entry) { return entry.restoration.request_id == id; });
  if (membership != memberships_.end() &&
      !retry_if_transient(membership->restoration, reply, now)) {
    accept_rejoin_reply(membership, reply, listener);
  }
  return true;
}

void ClientSubscriptions::accept_rejoin_reply(MembershipIterator membership, const v1::Reply& reply,
                                              ClientListener& listener) {
  const v1::Channel channel = membership->channel;
  if (reply.has_error()) {
    // A join that the application has sent since may still succeed.
    membership->is_joined = false;
    return listener.on_channel_error(channel, reply.error());
  }
  const uint64_t delivered = membership->delivered_sequence.value_or(reply.chat().sequence());
  const uint64_t expired = reply.chat().expired_sequence();
  membership->delivered_sequence = std::max(delivered, expired);
  if (expired <= delivered) return;
  listener.on_channel_error(
      channel,
      make_error(v1::NOT_FOUND, "chat messages {} to {} expired before they were delivered",
                 delivered + 1, expired));
}

bool ClientSubscriptions::retry_if_transient(Restoration& restoration, const v1::Reply& reply,
                                             MonotonicTime now) {
  const v1::ErrorCode code = reply.error().code();
  restoration.is_due =
      code == v1::OUTCOME_UNKNOWN || code == v1::UNAVAILABLE || code == v1::RATE_LIMITED;
  if (restoration.is_due) {
    restoration_time_ = std::min(restoration_time_, now + kRestorationRetryDelay);
  }
  return restoration.is_due;
}

ClientSubscriptions::MembershipIterator ClientSubscriptions::find_membership(
    const v1::Channel& channel) {
  return std::ranges::find_if(memberships_, [&](const Membership& membership) {
    return is_same_channel(membership.channel, channel);
  });
}

}  // namespace subspace
