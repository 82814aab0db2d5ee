#pragma once

#include "checker/run.h"

namespace subspace::checker {

// Compares the messages that were sent to `channel` with those that read back.
void check_channel(const Run& run, const Channel& channel, Findings& findings);

// Checks the chat messages that one connection receives.
class ChatReaderCheck {
 public:
  ChatReaderCheck(const Run& run, uint64_t player_id, Findings& findings)
      : run_(run), player_id_(player_id), findings_(findings) {}

  void on_join_sent(uint64_t request_id, const v1::JoinChannel& join);
  void on_leave_sent(const v1::LeaveChannel& leave);
  void on_result(const SentRequest& sent, const v1::ChatResult& result, MonotonicTime received_at);
  void on_message(const ChatDigest& message, MonotonicTime received_at);
  void check_content(const ChatDigest& message);

  // Checks that no message of a joined channel is overdue at `real_time`.
  void check_lag(MonotonicTime real_time);

 private:
  struct Subscription {
    std::optional<uint64_t> last_sequence;
    // The sequences after which a join has asked delivery to start.
    std::vector<uint64_t> start_sequences;
    int unanswered_join_count = 0;
    MonotonicTime answered_at;
    // The last join, unless a leave has followed it.
    uint64_t join_request_id = 0;
    // When that join was acknowledged, if nothing can have ended the subscription.
    MonotonicTime joined_at = kNever;
    // No message up to this sequence is still due.
    uint64_t position = 0;
  };

  void check_order(Subscription& subscription, const ChatDigest& message);
  void check_page(const SentRequest& sent, const v1::ChatResult& result);

  const Run& run_;
  uint64_t player_id_;
  Findings& findings_;
  std::map<uint64_t, Subscription> subscriptions_;
};

}  // namespace subspace::checker
