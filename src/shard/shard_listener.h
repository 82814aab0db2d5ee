#pragma once

#include "shard/records/command.h"

namespace subspace {

struct Account;
struct Login;

// Receives the effects of applied commands that gateways must learn of, in log order.
class ShardListener {
 public:
  virtual ~ShardListener() = default;

  virtual void on_reply(const Origin& origin, const v1::Reply& reply) = 0;
  // The reply to a successful update. `sequence` is zero for a retry.
  virtual void on_update_applied(const Origin& origin, uint64_t sequence) = 0;

  // The reply to a successful LoginCommand.
  virtual void on_login_granted(PlayerId player, const Login& login, const Account& account) = 0;
  virtual void on_connection_fenced(const Login& login, const v1::Error& error) = 0;
  // The clock or the groups of an online player have changed.
  virtual void on_account_changed(const Login& login, const Account& account) = 0;

  // A player has logged out in `subspace`, or has left it by a warp or sync.
  virtual void on_subspace_left(SubspaceId subspace) = 0;
  // A new message or, if `message` is_redacted, a redaction.
  virtual void on_chat_message(const v1::ChatMessage& message) = 0;
  // Every message that `sender` has sent so far is redacted.
  virtual void on_sender_redacted(PlayerId sender) = 0;
  virtual void on_events_changed() = 0;
  virtual void on_median_changed() {}
};

}  // namespace subspace
