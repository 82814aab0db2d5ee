#pragma once

#include <cstddef>
#include <cstdint>

#include "common/status.h"
#include "common/time.h"
#include "common/token_bucket.h"

namespace subspace {

// Limits the TLS records and WebSocket frames of one connection that deliver no frame, and that the
// connection's owner therefore cannot charge: key updates, alerts, pings, pongs, empty fragments,
// and long runs of very short ones.
class OverheadMeter {
 public:
  static constexpr int kEmptyRecordsPerSecond = 100;
  static constexpr int kEmptyRecordBurst = 200;
  static constexpr size_t kShortRecordBytes = 64;
  // This many short records within one frame cost as much as one empty record.
  static constexpr uint32_t kShortRecordsPerToken = 256;

  // Returns kResourceExhausted past the limit.
  Status count_record(size_t data_bytes) {
    if (data_bytes >= kShortRecordBytes) return absl::OkStatus();
    if (data_bytes > 0 && ++short_record_count_ % kShortRecordsPerToken != 0)
      return absl::OkStatus();
    return consume_token();
  }
  void on_frame_delivered() { short_record_count_ = 0; }

 private:
  Status consume_token();

  uint32_t short_record_count_ = 0;
  TokenBucket<MonotonicTime> budget_{Duration(1s) / kEmptyRecordsPerSecond,
                                     Duration(1s) * kEmptyRecordBurst / kEmptyRecordsPerSecond};
};

}  // namespace subspace
