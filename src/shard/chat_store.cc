#include "shard/chat_store.h"

#include <limits>

#include "shard/channel_key.h"
#include "shard/record_codec.h"

namespace subspace {
namespace {

StatusOr<std::optional<StoredMessage>> decode_message(std::string_view value) {
  StoredMessage stored;
  if (!decode_record(value, stored)) return absl::DataLossError("a chat record is malformed");
  return stored;
}

}  // namespace

bool Redaction::apply_to(StoredMessage& stored) const {
  v1::ChatMessage& message = stored.message;
  const bool is_selected = sender != PlayerId()
                               ? message.sender_id() == sender.value && stored.serial <= last_serial
                               : message.sequence() >= first_sequence &&
                                     message.sequence() <= last_sequence &&
                                     make_channel_key(message.channel()) == channel_key;
  if (!is_selected || message.is_redacted()) return false;
  message.clear_text();
  message.set_is_redacted(true);
  return true;
}

template <typename Visit>
Status ChatStore::scan_messages(const std::string& first_key, const std::string& last_key,
                                bool is_index, Visit visit) const {
  const std::unique_ptr<Cursor> cursor = store_.create_cursor(Table::kChat);
  for (cursor->seek_at_or_after(first_key); cursor->is_valid() && cursor->get_key() <= last_key;
       cursor->move_next()) {
    const std::string_view value = cursor->get_value();
    SUBSPACE_ASSIGN_OR_RETURN(std::optional<StoredMessage> stored,
                              is_index ? find_message(value) : decode_message(value));
    if (stored && !visit(*stored)) break;
  }
  return cursor->get_status();
}

StatusOr<std::vector<StoredMessage>> ChatStore::read_messages(const std::string& channel_key,
                                                              uint64_t first_sequence,
                                                              uint64_t last_sequence) const {
  std::vector<StoredMessage> messages;
  const auto collect = [&](StoredMessage& stored) {
    messages.push_back(std::move(stored));
    return true;
  };
  SUBSPACE_RETURN_IF_ERROR(scan_messages(make_message_key(channel_key, first_sequence),
                                         make_message_key(channel_key, last_sequence), false,
                                         collect));
  return messages;
}

StatusOr<std::vector<StoredMessage>> ChatStore::read_sent_messages(PlayerId sender,
                                                                   uint64_t first_serial,
                                                                   uint64_t last_serial,
                                                                   size_t limit) const {
  std::vector<StoredMessage> messages;
  const auto collect = [&](StoredMessage& stored) {
    messages.push_back(std::move(stored));
    return messages.size() < limit;
  };
  SUBSPACE_RETURN_IF_ERROR(scan_messages(make_sender_key(sender, first_serial),
                                         make_sender_key(sender, last_serial), true, collect));
  return messages;
}

StatusOr<uint64_t> ChatStore::find_expired_sequence(const std::string& channel_key,
                                                    uint64_t last_sequence,
                                                    ClusterTime expiry_time) const {
  uint64_t expired = 0;
  uint64_t retained = last_sequence + 1;
  while (retained - expired > 1) {
    const uint64_t middle = expired + (retained - expired) / 2;
    SUBSPACE_ASSIGN_OR_RETURN(const auto stored,
                              find_message(make_message_key(channel_key, middle)));
    const bool is_retained = stored && stored->message.cluster_time() >= expiry_time.value;
    (is_retained ? retained : expired) = middle;
  }
  return expired;
}

void ChatStore::write_message(const StoredMessage& stored, bool can_expire,
                              WriteBatch& batch) const {
  const std::string key = make_message_key(stored.message);
  batch.put(Table::kChat, key, encode_record(stored));
  batch.put(Table::kChat, make_sender_key(PlayerId(stored.message.sender_id()), stored.serial),
            key);
  if (can_expire) batch.put(Table::kChat, make_expiry_key(stored.serial), key);
}

Status ChatStore::write_redaction(const Redaction& redaction, WriteBatch& batch) const {
  const auto redact = [&](StoredMessage& stored) {
    if (redaction.apply_to(stored)) {
      batch.put(Table::kChat, make_message_key(stored.message), encode_record(stored));
    }
    return true;
  };
  if (redaction.sender != PlayerId()) {
    return scan_messages(make_sender_key(redaction.sender, 0),
                         make_sender_key(redaction.sender, redaction.last_serial), true, redact);
  }
  return scan_messages(make_message_key(redaction.channel_key, redaction.first_sequence),
                       make_message_key(redaction.channel_key, redaction.last_sequence), false,
                       redact);
}

Status ChatStore::delete_expired_messages(ClusterTime expiry_time, size_t limit,
                                          WriteBatch& batch) const {
  const auto erase_if_expired = [&](const StoredMessage& stored) {
    if (stored.message.cluster_time() >= expiry_time.value) return false;
    batch.erase(Table::kChat, make_message_key(stored.message));
    batch.erase(Table::kChat, make_sender_key(PlayerId(stored.message.sender_id()), stored.serial));
    batch.erase(Table::kChat, make_expiry_key(stored.serial));
    return --limit > 0;
  };
  return scan_messages(make_expiry_key(0), make_expiry_key(std::numeric_limits<uint64_t>::max()),
                       true, erase_if_expired);
}

StatusOr<std::optional<StoredMessage>> ChatStore::find_message(std::string_view message_key) const {
  SUBSPACE_ASSIGN_OR_RETURN(const auto value, store_.get(Table::kChat, message_key));
  if (!value) return std::nullopt;
  return decode_message(*value);
}

std::string ChatStore::make_message_key(const std::string& channel_key, uint64_t sequence) const {
  std::string key = shard_prefix_ + 'm' + channel_key;
  append_big_endian(key, sequence);
  return key;
}

std::string ChatStore::make_message_key(const v1::ChatMessage& message) const {
  return make_message_key(make_channel_key(message.channel()), message.sequence());
}

std::string ChatStore::make_sender_key(PlayerId sender, uint64_t serial) const {
  std::string key = shard_prefix_ + 's';
  append_big_endian(key, sender.value);
  append_big_endian(key, serial);
  return key;
}

std::string ChatStore::make_expiry_key(uint64_t serial) const {
  std::string key = shard_prefix_ + 'x';
  append_big_endian(key, serial);
  return key;
}

}  // namespace subspace
