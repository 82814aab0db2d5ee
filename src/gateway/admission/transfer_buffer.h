#pragma once

#include <cstdint>

#include "gateway/admission/buffer_admission.h"

namespace subspace {

// The reservation for one direction of a connection. The client decides how long it lasts, so it
// is revoked if others wait while the client transfers too little.
struct TransferBuffer {
  static constexpr int64_t kMinProgressBytes = 64 << 10;
  static constexpr Milliseconds kProgressTimeout = 2s;

  TransferBuffer(BufferAdmission& admission, BufferPool pool) : reservation(admission, pool) {}

  bool is_reserved() const { return reservation.get_bytes() > 0; }

  // In both, `transferred_bytes` is a total over the connection's lifetime.
  void restart_timeout(int64_t transferred_bytes, MonotonicTime now) {
    required_bytes = transferred_bytes + kMinProgressBytes;
    deadline = now + kProgressTimeout;
  }

  bool should_revoke(int64_t transferred_bytes, MonotonicTime now) {
    if (transferred_bytes >= required_bytes) restart_timeout(transferred_bytes, now);
    return now > deadline && reservation.is_pool_contended();
  }

  BufferAdmission::Reservation reservation;
  int64_t required_bytes = 0;
  MonotonicTime deadline;
};

}  // namespace subspace
