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

}  // namespace

bool ClientSubscriptions::is_superseded(const QueuedRequest& request) const {
  return (request.kind == v1::Request::kSetFocus && request.id < newest_focus_id_) ||
         (request.kind == v1::Request::kTrack && request.id < newest_track_id_);
}

void ClientSubscriptions::record_request(const v1::Request& request) {
  const uint64_t id = request.request_id();
  if (request.has_set_focus() || request.sync().has_focus()) {
    newest_focus_id_ = id;
    is_newest_focus_unanswered_ = true;
  } else if (request.has_track()) {
    newest_track_id_ = id;
    is_newest_track_unanswered_ = true;
  } else if (request.has_join_channel()) {
    const v1::Channel& channel = request.join_channel().channel();
    auto membership = find_membership(channel);
    if (membership == memberships_.end()) {
      membership = memberships_.insert(membership, {.channel = channel, .first_join_id = id});
    }
    membership->newest_join_id = id;
  } else if (request.has_leave_channel()) {
    const auto membership = find_membership(request.leave_channel().channel());
    if (membership != memberships_.end()) memberships_.erase(membership);
  }
}

void ClientSubscriptions::record_reply(const QueuedRequest& request, const v1::Reply& reply) {
  is_newest_focus_unanswered_ &= request.id != newest_focus_id_;
  is_newest_track_unanswered_ &= request.id != newest_track_id_;
  if (request.kind == v1::Request::kJoinChannel) {
    return record_join_reply(request.decode_request()->join_channel(), reply);
  }
  if (reply.has_error()) return;
  if (request.kind == v1::Request::kTrack) {
    tracking_ = request.decode_request()->track();
  } else if (request.kind == v1::Request::kSetFocus || request.kind == v1::Request::kSync) {
    const v1::Request decoded = *request.decode_request();
    if (decoded.has_sync() && !decoded.sync().has_focus()) return;
    focus_ = decoded.has_sync() ? decoded.sync().focus() : decoded.set_focus().focus();
    has_focus_changed_since_login_ = true;
  }
}

void ClientSubscriptions::record_join_reply(const v1::JoinChannel& join, const v1::Reply& reply) {
  const auto membership = find_membership(join.channel());
  if (membership == memberships_.end() || reply.request_id() < membership->first_join_id) return;
  if (!reply.has_error()) {
    membership->is_joined = true;
    membership->delivered_sequence =
        std::max(join.has_after_sequence() ? join.after_sequence() : reply.chat().sequence(),
                 reply.chat().expired_sequence());
    membership->restoration = {};
  } else if (!membership->is_joined && reply.request_id() == membership->newest_join_id) {
    memberships_.erase(membership);
  }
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
  restoration_ids_.clear();
  restoration_time_ = MonotonicTime::min();
}

std::vector<std::string> ClientSubscriptions::take_restoration_requests(uint64_t& last_request_id,
                                                                        MonotonicTime now) {
  restoration_time_ = kNoDeadline;
  std::vector<std::string> fields;
  const auto add_if_due = [&](Restoration& restoration, v1::Request request) {
    if (!restoration.is_due) return;
    restoration = {.request_id = ++last_request_id};
    restoration_ids_.push_back(last_request_id);
    request.set_request_id(last_request_id);
    fields.push_back(encode_request_field(request));
  };
  // A retry would arrive after the application's newer request, and undo it.
  const auto postpone_retry = [&](const Restoration& restoration, bool has_newer_request) {
    if (!restoration.is_due || restoration.request_id == 0 || !has_newer_request) return false;
    restoration_time_ = now + kRestorationRetryDelay;
    return true;
  };
  v1::SetFocus set_focus;
  *set_focus.mutable_focus() = focus_;
  if (!postpone_retry(focus_restoration_, is_newest_focus_unanswered_))
    add_if_due(focus_restoration_, make_request(set_focus));
  if (!postpone_retry(track_restoration_, is_newest_track_unanswered_))
    add_if_due(track_restoration_, make_request(tracking_));
  for (Membership& membership : memberships_) {
    v1::JoinChannel join;
    *join.mutable_channel() = membership.channel;
    if (membership.delivered_sequence) join.set_after_sequence(*membership.delivered_sequence);
    add_if_due(membership.restoration, make_request(join));
  }
  return fields;
}

void ClientSubscriptions::accept_restoration_reply(const v1::Reply& reply, MonotonicTime now,
                                                   ClientListener& listener) {
  const uint64_t id = reply.request_id();
  if (std::erase(restoration_ids_, id) == 0) return;
  for (Restoration* restoration : {&focus_restoration_, &track_restoration_}) {
    if (restoration->request_id == id) retry_if_transient(*restoration, reply, now);
  }
  const auto membership = std::ranges::find_if(
      memberships_, [id](const Membership& entry) { return entry.restoration.request_id == id; });
  if (membership != memberships_.end() &&
      !retry_if_transient(membership->restoration, reply, now)) {
    accept_rejoin_reply(membership, reply, listener);
  }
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
