#include "net/overhead_meter.h"

#include <fmt/core.h>

namespace subspace {

Status OverheadMeter::consume_token() {
  const MonotonicTime now = MonotonicTime::clock::now();
  if (budget_.is_exhausted(now)) {
    return absl::ResourceExhaustedError(fmt::format(
        "TLS records and WebSocket frames without data exceed {} a second, with a burst of {}",
        kEmptyRecordsPerSecond, kEmptyRecordBurst));
  }
  budget_.consume_tokens(1, now);
  return absl::OkStatus();
}

}  // namespace subspace
