#pragma once

#include <optional>
#include <vector>

#include "client/client_listener.h"
#include "client/request_queue.h"

namespace subspace {

// The state that a server keeps per connection: focus, tracked vessels and joined channels. It is
// recorded from the application's requests, and restored on each new connection.
class ClientSubscriptions {
 public:
  explicit ClientSubscriptions(v1::Focus focus) : focus_(std::move(focus)) {}

  const v1::Focus& get_focus() const { return focus_; }
  const v1::Track& get_tracking() const { return tracking_; }
  // True for a SetFocus or Track after which the application has submitted another.
  bool is_superseded(const QueuedRequest& request) const;

  void record_request(const v1::Request& request);
  void record_reply(const QueuedRequest& request, const v1::Reply& reply);
  void record_message(const v1::ChatMessage& message);

  const v1::Focus& prepare_login_focus();
  // Sequences of another epoch mean nothing, so each channel resumes at its newest message.
  void forget_chat_positions();
  void start_restoration();
  // When take_restoration_requests() has something to return.
  MonotonicTime get_restoration_time() const { return restoration_time_; }
  std::vector<std::string> take_restoration_requests(uint64_t& last_request_id, MonotonicTime now);
  bool has_restoration_in_flight() const { return !restoration_ids_.empty(); }
  // Ignores a reply to anything else.
  void accept_restoration_reply(const v1::Reply& reply, MonotonicTime now,
                                ClientListener& listener);

 private:
  struct Restoration {
    bool is_due = false;
    uint64_t request_id = 0;
  };

  struct Membership {
    v1::Channel channel;
    // The application's joins since it last left the channel.
    uint64_t first_join_id = 0;
    uint64_t newest_join_id = 0;
    bool is_joined = false;
    std::optional<uint64_t> delivered_sequence;
    Restoration restoration;
  };

  using MembershipIterator = std::vector<Membership>::iterator;

  MembershipIterator find_membership(const v1::Channel& channel);
  void record_join_reply(const v1::JoinChannel& join, const v1::Reply& reply);
  void accept_rejoin_reply(MembershipIterator membership, const v1::Reply& reply,
                           ClientListener& listener);
  bool retry_if_transient(Restoration& restoration, const v1::Reply& reply, MonotonicTime now);

  v1::Focus focus_;
  bool has_focus_changed_since_login_ = false;
  uint64_t newest_focus_id_ = 0;
  bool is_newest_focus_unanswered_ = false;
  Restoration focus_restoration_;

  v1::Track tracking_;
  uint64_t newest_track_id_ = 0;
  bool is_newest_track_unanswered_ = false;
  Restoration track_restoration_;

  std::vector<Membership> memberships_;
  MonotonicTime restoration_time_ = kNoDeadline;
  std::vector<uint64_t> restoration_ids_;
};

}  // namespace subspace
