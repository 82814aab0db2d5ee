#pragma once

#include "shard/accounts/session_state.h"
#include "shard/chat/chat_archive.h"
#include "shard/mailbox/mailboxes.h"

namespace subspace {

struct ChannelState {
  struct RedactionNotice {
    uint64_t sequence = 0;
    ClusterTime time;
  };

  uint64_t newest_sequence = 0;
  uint32_t slow_mode_ms = 0;
  // In slow mode only.
  std::map<PlayerId, ClusterTime> last_send_times;
  // The newest few, for gateways that were not attached at the time.
  std::vector<RedactionNotice> recent_redactions;
  FieldsSince<4> since_version_4;
  // For all players together. Zero means no limit.
  uint32_t max_messages_per_second = 0;
  // When the whole burst of that limit is available again.
  ClusterTime refill_time;
};

struct SenderRedaction {
  PlayerId sender;
  ClusterTime time;
};

// Orders the messages of the channels of one shard.
class ChatService {
 public:
  ChatService(const ShardContext& context, RecordSet& records, const PlayerTables& players,
              Mailboxes& mailboxes);

  void accept_request(const ChatRequest& message);
  void configure_channel(const v1::ConfigureChannel& request);
  void limit_channel(const v1::Channel& channel, uint32_t max_messages_per_second);
  Refusal append_announcement(const v1::Announce& request, v1::ChatResult& result);
  Refusal redact_message(const v1::RedactChat& request);
  // Redacts what `player` has sent to this shard's channels, and their inbox if it is here.
  void redact_player(PlayerId player);

  const ChannelState& get_channel(const v1::Channel& channel) const;
  ChannelRead prepare_channel_read(const v1::ReadChat& request) const;
  SenderRead prepare_sender_read(PlayerId sender, uint64_t after_serial) const;
  uint64_t get_redaction_count() const { return counters_.get().redaction_count; }
  // The newest few, for gateways that were not attached at the time.
  std::span<const SenderRedaction> get_recent_sender_redactions() const {
    return counters_.get().recent_sender_redactions;
  }

  Checkpoint begin_checkpoint(TieringChanges tiering) {
    return archive_.begin_checkpoint(std::move(tiering));
  }

 private:
  struct Counters {
    uint64_t newest_serial = 0;
    uint64_t redaction_count = 0;
    FieldsSince<2> since_version_2;
    // Those that players have created.
    uint64_t public_channel_count = 0;
    FieldsSince<3> since_version_3;
    std::vector<SenderRedaction> recent_sender_redactions;
  };

  Refusal check_recipient(const v1::Channel& channel, PlayerId sender) const;
  Refusal check_slow_mode(const ChannelState& channel, PlayerId sender) const;
  // Charges one message to the limit of `channel`, if it has one.
  Refusal admit_broadcast(const v1::Channel& channel);
  // Counts `channel` if this message creates it.
  Refusal admit_public_channel(const v1::Channel& channel);
  uint64_t append_message(const v1::SendChat& request, PlayerId sender);
  void apply_redaction(Redaction redaction);

  const ShardContext& context_;
  const PlayerTables& players_;
  Mailboxes& mailboxes_;
  RecordMap<std::string, ChannelState> channels_;
  RecordValue<Counters> counters_;
  ChatArchive archive_;
};

v1::ChatMessage make_redaction_notice(const v1::Channel& channel, uint64_t sequence);

}  // namespace subspace
