#include "shard/chat/chat_read.h"

#include <algorithm>

namespace subspace {
namespace {

// Continues `page`, which was read from the store, with the overlay, and moves it into a result.
StatusOr<v1::ChatResult> merge_page(const ChatStore& store, std::vector<StoredMessage>& page,
                                    ChatOverlay& overlay, size_t limit) {
  for (const Redaction& redaction : overlay.redactions) {
    for (StoredMessage& stored : page) redaction.apply_to(stored);
  }
  SUBSPACE_RETURN_IF_ERROR(store.load_texts(page));
  std::ranges::move(overlay.messages, std::back_inserter(page));
  page.resize(std::min(page.size(), limit));
  v1::ChatResult result;
  for (StoredMessage& stored : page) *result.add_messages() = std::move(stored.message);
  return result;
}

}  // namespace

bool ChannelRead::needs_store() const {
  return expired_sequence == 0 && (expiry_time ? 0 : after_sequence) < last_stored_sequence;
}

StatusOr<v1::ChatResult> ChannelRead::finish_read(const ChatStore& store) && {
  if (expiry_time && needs_store()) {
    SUBSPACE_ASSIGN_OR_RETURN(
        expired_sequence,
        store.find_expired_sequence(channel_key, last_stored_sequence, *expiry_time));
  }
  after_sequence = std::max(after_sequence, expired_sequence);
  std::vector<StoredMessage> page;
  if (after_sequence < last_stored_sequence) {
    const uint64_t last = std::min(last_stored_sequence, after_sequence + limit);
    SUBSPACE_ASSIGN_OR_RETURN(page, store.read_messages(channel_key, after_sequence + 1, last));
    // Messages can expire during the read. A page with a gap is never returned.
    if (page.size() != last - after_sequence) {
      return absl::AbortedError(
          fmt::format("chat messages after sequence {} are not in the store", after_sequence));
    }
  }
  SUBSPACE_ASSIGN_OR_RETURN(v1::ChatResult result, merge_page(store, page, overlay, limit));
  result.set_sequence(newest_sequence);
  result.set_expired_sequence(expired_sequence);
  return result;
}

StatusOr<v1::ChatResult> SenderRead::finish_read(const ChatStore& store) && {
  std::vector<StoredMessage> page;
  if (needs_store()) {
    SUBSPACE_ASSIGN_OR_RETURN(
        page, store.read_sent_messages(sender, after_serial + 1, last_stored_serial, limit));
  }
  SUBSPACE_ASSIGN_OR_RETURN(v1::ChatResult result, merge_page(store, page, overlay, limit));
  if (page.size() == limit) result.set_sequence(page.back().serial);
  return result;
}

}  // namespace subspace
