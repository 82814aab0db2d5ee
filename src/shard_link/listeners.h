#pragma once

#include <cstdint>

#include "common/callback.h"
#include "common/ids.h"
#include "common/time.h"
#include "shard/clocks/event.h"
#include "subspace/v1/frame.pb.h"

// What a ShardClient tells its gateway. Calls run on the event loop in the shard's log order, never
// from within a method of ShardClient or PlayerLink. They may call any such method, and may destroy
// any PlayerLink.

namespace subspace {

// Identifies a command or query among those of one ShardClient to one shard. Never zero.
using CallId = StrongType<struct CallIdTag, uint64_t>;

using ReplyCallback = Callback<void(const v1::Reply&)>;

class PlayerListener {
 public:
  virtual ~PlayerListener() = default;

  // The login is committed. `welcome` has the fields that describe the account and login.
  virtual void on_login_granted(const v1::Welcome& welcome) = 0;
  // The last call: the login was refused, timed out, or has been fenced. The link's time is frozen
  // and unanswered requests get no reply. After a Logout request, this follows its reply.
  virtual void on_login_ended(const v1::Error& error) = 0;

  // One call for each request that is not abandoned: its outcome, or OUTCOME_UNKNOWN after
  // request_timeout_ms. The link's clock and time already cover everything in `reply`.
  virtual void on_reply(CallId call, const v1::Reply& reply) = 0;
  // The same for an update that was submitted `wait` ago. `reply` has its request_id.
  virtual void on_update_reply(const v1::Reply& reply, Duration wait) = 0;
  // A hint that a reply follows soon.
  virtual void prefetch_reply_state() const {}

  virtual void on_clock_changed() = 0;
  virtual void on_groups_changed() = 0;
};

class ChannelListener {
 public:
  virtual ~ChannelListener() = default;

  // At the subscription and after each failover. on_chat_message() continues without gaps after
  // `newest_sequence`; earlier messages are read with ShardClient::read_chat().
  virtual void on_subscribed(uint64_t newest_sequence) = 0;
  virtual void on_chat_message(const v1::ChatMessage& message, bool is_broadcast) = 0;
  // `message` has channel, sequence and is_redacted. It may be repeated after a failover.
  virtual void on_chat_redaction(const v1::ChatMessage& message) = 0;
};

class DirectoryListener {
 public:
  virtual ~DirectoryListener() = default;

  // The sum of all `change`s is the number of online players in `subspace` who are not warping. An
  // unreachable shard keeps its last counts.
  virtual void on_population_changed(SubspaceId subspace, int64_t change) = 0;
  // An online player left `subspace` `age` ago.
  virtual void on_subspace_left(SubspaceId /*subspace*/, Duration /*age*/) {}
  virtual void on_events_changed(const EventsByName& events) = 0;
  // The latest subspace in which a new account may start.
  virtual void on_latest_start_changed(SubspaceId /*subspace*/) {}
  // Until `expiry_time`, the reports of every shard are under a second old.
  virtual void on_expiry_time_changed(MonotonicTime /*expiry_time*/) {}
};

}  // namespace subspace
