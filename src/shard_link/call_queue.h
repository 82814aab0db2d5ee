#pragma once

#include <optional>
#include <string>
#include <vector>

#include "shard_link/link_frame.h"
#include "shard_link/listeners.h"

namespace subspace {

// A command or query that has no reply yet.
struct ShardCall {
  enum class Kind { kUpdate, kPlayerCommand, kLogin, kOperatorCommand, kQuery };

  Kind kind = Kind::kPlayerCommand;
  // kUpdate and kPlayerCommand only.
  uint64_t login_id = 0;
  uint64_t request_id = 0;
  // Zero unless the request names them.
  VesselId vessel;
  VesselId host;
  // kUpdate only.
  bool has_payload_patch = false;
  // kOperatorCommand and kQuery only.
  ReplyCallback on_reply;
  MonotonicTime submit_time;
};

// The unanswered calls to one shard. Every attachment is sent all of them in the order of their
// numbers, and a leader commits a prefix of what it receives, so they take effect in that order.
class ShardCallQueue {
 public:
  // No further call is sent while this many bytes are neither answered nor known to be applied.
  static constexpr size_t kWindowBytes = size_t{2} << 20;

  uint64_t get_next_number() const { return next_number_; }
  size_t get_encoded_bytes() const { return encoded_bytes_; }
  // The call gets the next number. `encode` writes it to a std::string, which is empty.
  void add_call(ShardCall&& call, auto encode) {
    std::string& encoded = fill_next_slot(std::move(call));
    encode(encoded);
    encoded_bytes_ += encoded.size();
  }
  const ShardCall* find_call(CallId id) const;
  // Whether the login has an unanswered call with `request_id`, and an earlier one that names
  // `vessel`.
  bool has_earlier_write(uint64_t login_id, uint64_t request_id, VesselId vessel) const;
  std::optional<ShardCall> take_call(CallId id);
  // The first call, if it was submitted by `submit_time`.
  std::optional<CallId> find_expired_call(MonotonicTime submit_time) const;

  bool has_unsent_calls() const {
    return std::max(first_number_, last_sent_number_ + 1) < next_number_;
  }
  // On a congested link the window is `min_window_bytes`, so bulk data cannot starve the calls.
  void write_unsent_calls(link::FrameWriter& writer, size_t min_window_bytes);
  // Does nothing unless the call has been sent on the current attachment.
  void rewrite_call(CallId id, link::FrameWriter& writer) const;
  void mark_all_unsent();
  bool is_window_full() const { return sent_bytes_ >= kWindowBytes; }
  uint64_t get_last_sent_number() const { return last_sent_number_; }
  // The calls up to `number`, which were sent on the current attachment, leave the window.
  void mark_applied(uint64_t number);
  // Frees the slots that a burst has left, if no call is unanswered.
  void release_memory();

 private:
  struct CallSlot {
    // Empty once the call is answered.
    std::optional<ShardCall> call;
    // A small allocation is kept for the slot's next call.
    std::string encoded;
  };

  size_t get_index(uint64_t number) const { return number & (slots_.size() - 1); }
  std::string& fill_next_slot(ShardCall&& call);
  void grow_ring();
  void write_call(uint64_t number, link::FrameWriter& writer) const;

  // A ring, whose size is zero or a power of two.
  std::vector<CallSlot> slots_;
  // The oldest unanswered call, or else next_number_.
  uint64_t first_number_ = 1;
  uint64_t next_number_ = 1;
  uint64_t last_sent_number_ = 0;
  uint64_t last_applied_number_ = 0;
  size_t encoded_bytes_ = 0;
  size_t sent_bytes_ = 0;
};

}  // namespace subspace
