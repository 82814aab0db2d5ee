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
  bool is_tracking_changing() const { return track_history_.unanswered_count > 0; }
  // True if a retry of `request` could undo a later request, and has no other purpose.
  bool is_superseded(const QueuedRequest& request) const;
  // True for a superseded request that a resend would put after the later one.
  bool is_overridden(const QueuedRequest& request) const;

  void record_request(const v1::Request& request);
  void record_reply(const QueuedRequest& request, const v1::Reply& reply);
  // Call it before a request in flight is failed. A Track or JoinChannel may yet take effect, so it
  // continues as a restoration.
  void expect_late_reply(const QueuedRequest& request);
  // It reveals the effect of a SetFocus or Sync whose outcome was unknown.
  void record_landing(const v1::Focus& focus);
  void record_message(const v1::ChatMessage& message);

  const v1::Focus& prepare_login_focus();
  // Sequences of another epoch mean nothing, so each channel resumes at its newest message.
  void forget_chat_positions();
  void start_restoration();
  // When take_restoration_requests() has something to return.
  MonotonicTime get_restoration_time() const { return restoration_time_; }
  std::vector<std::string> take_restoration_requests(uint64_t& last_request_id, MonotonicTime now);
  bool has_restoration_in_flight() const { return !restoration_ids_.empty(); }
  // Ignores a reply to anything else. Returns false if the refusal has ended the tracking.
  bool accept_restoration_reply(const v1::Reply& reply, MonotonicTime now,
                                ClientListener& listener);

 private:
  struct Restoration {
    bool is_due = false;
    uint64_t request_id = 0;
  };

  // The application's requests about the focus, the tracking or one channel.
  struct RequestHistory {
    void add_request(uint64_t id);
    // Returns true if the request now determines the state.
    bool add_outcome(uint64_t id, bool is_applied);

    uint64_t newest_id = 0;
    uint64_t newest_applied_id = 0;
    size_t unanswered_count = 0;
  };

  struct Membership {
    v1::Channel channel;
    RequestHistory history;
    bool is_joined = false;
    std::optional<uint64_t> delivered_sequence;
    Restoration restoration;
  };

  using MembershipIterator = std::vector<Membership>::iterator;

  MembershipIterator find_membership(const v1::Channel& channel);
  // Null unless `request` is a SetFocus, Track, JoinChannel or LeaveChannel.
  const RequestHistory* find_history(const QueuedRequest& request) const;
  void record_focus_reply(const QueuedRequest& request, const v1::Reply& reply);
  void record_channel_reply(const v1::Request& request, const v1::Reply& reply);
  void accept_rejoin_reply(MembershipIterator membership, const v1::Reply& reply,
                           ClientListener& listener);
  bool retry_if_transient(Restoration& restoration, const v1::Reply& reply, MonotonicTime now);

  v1::Focus focus_;
  bool has_focus_changed_since_login_ = false;
  RequestHistory focus_history_;
  Restoration focus_restoration_;

  v1::Track tracking_;
  RequestHistory track_history_;
  Restoration track_restoration_;
  // Empty unless the tracking needs a reset. Zero until that has been sent.
  std::optional<uint64_t> track_reset_id_;

  std::vector<Membership> memberships_;
  MonotonicTime restoration_time_ = kNoDeadline;
  std::vector<uint64_t> restoration_ids_;
};

}  // namespace subspace
