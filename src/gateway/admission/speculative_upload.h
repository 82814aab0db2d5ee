#pragma once

#include <cstdint>

#include "gateway/admission/byte_budget.h"

namespace subspace {

// Lets a fast client finish a long frame that still waits for the input budget, which slow uploads
// can hold for minutes. It charges a second budget only for the bytes that have arrived. The frame
// keeps its position in the input budget's queue, so a pause here cannot deadlock.
class SpeculativeUpload {
 public:
  // In both methods, `received_bytes` is a total over the connection's lifetime.
  SpeculativeUpload(ByteBudget& budget, size_t max_frame_bytes, uint64_t received_bytes,
                    MonotonicTime now);

  // Returns whether the connection may read on: the client has been fast, and the rest of its frame
  // fits. `unanswered_bytes` are those of all requests that the gateway has submitted.
  bool record_progress(uint64_t received_bytes, size_t unanswered_bytes, MonotonicTime now);

 private:
  ByteBudget::Reservation reservation_;
  const size_t max_frame_bytes_;
  const uint64_t initial_received_bytes_;
  MonotonicTime progress_time_;
  // Excludes pauses.
  Duration reading_duration_{0};
  bool is_reading_ = false;
};

}  // namespace subspace
