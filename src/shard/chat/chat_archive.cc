#include "shard/chat/chat_archive.h"

#include "shard/chat/channel_key.h"
#include "shard/shard_settings.h"
#include "tiering/segment_catalog.h"

namespace subspace {
namespace {

// Per checkpoint, beyond the number of messages that it adds.
constexpr size_t kMaxExpiredMessageCount = 4096;

std::pair<std::string, uint64_t> make_index_key(const v1::ChatMessage& message) {
  return {make_channel_key(message.channel()), message.sequence()};
}

Status write_changes(const ChatStore& store, const ChatOverlay& changes,
                     std::optional<ClusterTime> expiry_time, ChatBatch& batch) {
  SUBSPACE_RETURN_IF_ERROR(store.backfill_upload_queue(batch));
  if (expiry_time) SUBSPACE_RETURN_IF_ERROR(store.backfill_expiry_index(batch));
  for (const Redaction& redaction : changes.redactions) {
    SUBSPACE_RETURN_IF_ERROR(store.write_redaction(redaction, batch));
  }
  for (const StoredMessage& stored : changes.messages) {
    store.write_message(stored, expiry_time.has_value(), batch);
  }
  if (!batch.tiering.segments.empty()) return store.drop_moved_texts(changes, batch);
  if (!expiry_time) return absl::OkStatus();
  return store.delete_expired_messages(*expiry_time,
                                       changes.messages.size() + kMaxExpiredMessageCount, batch);
}

}  // namespace

void ChatArchive::append_message(StoredMessage stored) {
  const StoredMessage& appended = tail_.emplace_back(std::move(stored));
  tail_index_.emplace(make_index_key(appended.message), &appended);
}

void ChatArchive::apply_redaction(Redaction redaction) {
  for (StoredMessage& stored : tail_) redaction.apply_to(stored);
  redactions_.push_back(std::move(redaction));
}

ChannelRead ChatArchive::prepare_channel_read(const v1::ReadChat& request,
                                              uint64_t newest_sequence) const {
  // RequestValidator has bounded a client's limit. A gateway that catches a reader up sets its own.
  const uint32_t limit = request.limit() == 0 ? context_.settings.max_page_size() : request.limit();
  ChannelRead read{.channel_key = make_channel_key(request.channel()),
                   .after_sequence = request.after_sequence(),
                   .limit = limit,
                   .newest_sequence = newest_sequence,
                   .last_stored_sequence = newest_sequence,
                   .expiry_time = get_expiry_time(),
                   .overlay = {.redactions = redactions_}};
  for (auto entry = tail_index_.lower_bound({read.channel_key, 0});
       entry != tail_index_.end() && entry->first.first == read.channel_key; ++entry) {
    const v1::ChatMessage& message = entry->second->message;
    read.last_stored_sequence = std::min(read.last_stored_sequence, message.sequence() - 1);
    if (read.expiry_time && message.cluster_time() < read.expiry_time->value) {
      read.expired_sequence = message.sequence();
    } else if (message.sequence() > read.after_sequence) {
      read.overlay.messages.push_back(*entry->second);
      if (read.overlay.messages.size() == read.limit) break;
    }
  }
  return read;
}

SenderRead ChatArchive::prepare_sender_read(PlayerId sender, uint64_t after_serial,
                                            uint64_t newest_serial) const {
  SenderRead read{.sender = sender,
                  .after_serial = after_serial,
                  .limit = context_.settings.max_page_size(),
                  .last_stored_serial = newest_serial - tail_.size(),
                  .overlay = {.redactions = redactions_}};
  for (const StoredMessage& stored : tail_) {
    if (stored.message.sender_id() == sender.value && stored.serial > after_serial) {
      read.overlay.messages.push_back(stored);
    }
  }
  return read;
}

Checkpoint ChatArchive::begin_checkpoint(TieringChanges tiering) {
  ChatOverlay changes{.redactions = redactions_};
  for (const StoredMessage& stored : tail_) {
    if (stored.serial > checkpointed_serial_) changes.messages.push_back(stored);
  }
  if (!tail_.empty()) checkpointed_serial_ = tail_.back().serial;
  auto encode = [shard = context_.shard, now = context_.now, changes = std::move(changes),
                 tiering = std::move(tiering), expiry_time = get_expiry_time()](
                    const KeyValueReader& store, WriteBatch& records) {
    ChatBatch batch{records, tiering};
    SUBSPACE_RETURN_IF_ERROR(write_changes(ChatStore(shard, store), changes, expiry_time, batch));
    for (const uint64_t id : batch.purged_segment_ids) {
      SUBSPACE_RETURN_IF_ERROR(
          SegmentCatalog(shard, store).write_purge_request({id, now}, records));
    }
    return absl::OkStatus();
  };
  return {.encode = std::move(encode),
          .on_written = [this, count = redactions_.size()] { release_written(count); }};
}

void ChatArchive::release_written(size_t redaction_count) {
  redactions_.erase(redactions_.begin(), redactions_.begin() + redaction_count);
  while (tail_.size() > kTailSize && tail_.front().serial <= checkpointed_serial_) {
    tail_index_.erase(make_index_key(tail_.front().message));
    tail_.pop_front();
  }
}

std::optional<ClusterTime> ChatArchive::get_expiry_time() const {
  return context_.settings_state.get_chat_expiry_time(context_.now);
}

}  // namespace subspace
