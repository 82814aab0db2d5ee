#pragma once

#include <cstdint>

#include "gateway/admission/buffer_admission.h"

namespace subspace {

// Lets a fast client finish a long frame that still waits for the input budget, which slow uploads
// can hold for minutes. It charges BufferPool::kSpeculativeInput only for the bytes that have
// arrived. The frame keeps its position in the input budget's queue, so a pause here cannot
// deadlock.
class SpeculativeUpload {
 public:
  // In both methods, `received_bytes` is a total over the connection's lifetime.
  SpeculativeUpload(BufferAdmission& admission, size_t max_frame_bytes, uint64_t received_bytes,
                    MonotonicTime now);

  // Returns whether the connection may read on: the client has been fast or `may_be_slow`, and the
  // rest of its frame fits.
  bool record_progress(uint64_t received_bytes, bool may_be_slow, MonotonicTime now);
  // For how long the node has not read the frame.
  Duration get_paused_duration(MonotonicTime now) const {
    return (is_reading_ ? progress_time_ : now) - start_time_ - reading_duration_;
  }

 private:
  BufferAdmission::Reservation reservation_;
  const size_t max_frame_bytes_;
  const uint64_t initial_received_bytes_;
  const MonotonicTime start_time_;
  MonotonicTime progress_time_;
  // Excludes pauses.
  Duration reading_duration_{0};
  bool is_reading_ = false;
};

}  // namespace subspace
