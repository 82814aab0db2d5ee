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

  void on_join_sent(const v1::JoinChannel& join);
  void on_result(const SentRequest& sent, const v1::ChatResult& result);
  void on_message(const ChatDigest& message);
  void check_content(const ChatDigest& message);

 private:
  struct Subscription {
    std::optional<uint64_t> last_sequence;
    // The sequences after which a join has asked delivery to start.
    std::vector<uint64_t> start_sequences;
  };

  void check_page(const SentRequest& sent, const v1::ChatResult& result);

  const Run& run_;
  uint64_t player_id_;
  Findings& findings_;
  std::map<uint64_t, Subscription> subscriptions_;
};

}  // namespace subspace::checker
