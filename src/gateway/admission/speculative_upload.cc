#include "gateway/admission/speculative_upload.h"

#include <algorithm>

namespace subspace {
namespace {

// An upload at 64 KiB/s is paused after 43 KiB.
constexpr int64_t kMinBytesPerSecond = 256 << 10;
constexpr Duration kGracePeriod = 500ms;

}  // namespace

SpeculativeUpload::SpeculativeUpload(BufferAdmission& admission, size_t max_frame_bytes,
                                     uint64_t received_bytes, MonotonicTime now)
    : reservation_(admission, BufferPool::kSpeculativeInput),
      max_frame_bytes_(max_frame_bytes),
      initial_received_bytes_(received_bytes),
      start_time_(now),
      progress_time_(now) {}

bool SpeculativeUpload::record_progress(uint64_t received_bytes, bool may_be_slow,
                                        MonotonicTime now) {
  if (is_reading_) reading_duration_ += now - progress_time_;
  progress_time_ = now;
  const size_t byte_count = received_bytes - initial_received_bytes_;
  reservation_.set_bytes(byte_count);

  const BufferAdmission& admission = reservation_.get_admission();
  const size_t remaining_bytes = max_frame_bytes_ - std::min(byte_count, max_frame_bytes_);
  const Duration max_duration =
      kGracePeriod + Duration(1s) * static_cast<int64_t>(byte_count) / kMinBytesPerSecond;
  // A finished frame becomes unanswered requests, so slow shards must stop these uploads too.
  is_reading_ = (may_be_slow || reading_duration_ <= max_duration) &&
                admission.get_used_bytes(BufferPool::kSpeculativeInput) +
                        admission.get_unanswered_bytes() + remaining_bytes <=
                    admission.get_capacity_bytes(BufferPool::kSpeculativeInput);
  return is_reading_;
}

}  // namespace subspace
