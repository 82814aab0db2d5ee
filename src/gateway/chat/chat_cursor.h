#pragma once

#include <optional>
#include <string>
#include <vector>

#include <boost/container/small_vector.hpp>

#include "gateway/admission/account_budgets.h"
#include "gateway/chat/channel_access.h"
#include "gateway/connection/client_connection.h"

namespace subspace {

class ChatCursor;
using PendingCursors = boost::container::small_vector<ChatCursor*, 3>;

// A connection's position in one joined channel. It moves one sequence at a time, so a reader that
// is slow or was cut off gets every message late rather than some never.
class ChatCursor final : private ChatSubscriber {
 public:
  // Adds itself to `pending_cursors` whenever append_fields() has work to do.
  ChatCursor(GatewayContext& context, ClientConnection& connection, AccountBudgets& budgets,
             ChannelAccess& access, const v1::Channel& channel, PendingCursors& pending_cursors);
  ~ChatCursor() override;

  const v1::Channel& get_channel() const { return feed_.get_channel(); }
  bool is_started() const { return delivered_sequence_.has_value(); }
  void start_after(uint64_t sequence);
  void begin_join() { ++pending_join_count_; }
  // Returns false if no join has succeeded, and no other is in flight.
  bool finish_join() { return --pending_join_count_ > 0 || is_started(); }
  // True while the player is not in the group whose channel they have joined.
  bool is_suspended() const { return is_started() && !has_access_; }
  // Call it when the player's groups change.
  void update_access();

  // Call it after removing the cursor from `pending_cursors`.
  void append_fields(std::string& frame);

 private:
  void prefetch_connection() const override;
  void on_channel_advanced(MonotonicTime deadline) override;
  void on_redaction(const v1::ChatMessage& message) override;

  void confirm_access();
  void mark_pending();
  void request_frame(Urgency urgency);
  bool append_next_message(std::string& frame);
  void record_wait();
  void request_backlog();
  void read_backlog(uint32_t message_count);
  void accept_backlog(const v1::Reply& reply);
  void discard_backlog();

  GatewayContext& context_;
  ClientConnection& connection_;
  PendingCursors& pending_cursors_;
  bool is_pending_ = false;
  bool has_access_;
  ChatFeed& feed_;
  // The player has had access since this message was sent. Unlimited, unless it is a group's.
  uint64_t confirmed_sequence_;
  std::optional<uint64_t> delivered_sequence_;
  // Messages read from the shard, with the next one last.
  std::vector<v1::ChatMessage> backlog_;
  // Exists while a read waits or is in flight; resetting it drops the reply.
  std::optional<TaskScope> backlog_read_;
  std::string redaction_fields_;
  AccountBudgets& budgets_;
  // From before the read until the backlog is sent.
  ReadReservation backlog_reservation_;
  ChannelAccess& access_;
  size_t pending_join_count_ = 0;
  // Exists while confirm_access() awaits its answer.
  std::optional<TaskScope> confirmation_;
};

}  // namespace subspace
