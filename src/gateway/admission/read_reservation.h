#pragma once

#include <functional>

#include "gateway/admission/buffer_admission.h"

namespace subspace {

// The memory for the reply to one read. While others wait for BufferPool::kOutput, it moves to
// kStalledReads if the read stalls, as for the object store or a lost shard.
class ReadReservation {
 public:
  explicit ReadReservation(BufferAdmission& admission)
      : output_(admission, BufferPool::kOutput), stalled_(admission, BufferPool::kStalledReads) {}
  ~ReadReservation() { set_bytes(0); }

  // Runs `read` once `max_reply_bytes` are reserved, possibly before it returns.
  void run_when_granted(size_t max_reply_bytes, MonotonicTime now, std::function<void()> read);
  // `reply_bytes` is zero for an error. False if the read has stalled and kOutput has no room for
  // the reply. The caller then drops it, and calls repeat_read().
  bool accept_reply(size_t reply_bytes);
  // Runs `read` once more, with a reservation that stays in kOutput.
  void repeat_read(MonotonicTime now);
  bool has_started_read() const { return sequence_ != 0; }
  // Ends any read.
  void set_bytes(size_t byte_count);

 private:
  friend class BufferAdmission;

  // At most one of them holds bytes.
  BufferAdmission::Reservation output_;
  BufferAdmission::Reservation stalled_;
  std::function<void()> read_;
  size_t max_reply_bytes_ = 0;
  uint64_t sequence_ = 0;
  MonotonicTime start_time_;
};

}  // namespace subspace
