#include "bench/link_conditions.h"

#include <algorithm>

namespace subspace::bench {
namespace {

constexpr size_t kPacketBytes = 1448;
// Linux's lower bounds for a tail loss probe and for a retransmission timeout.
constexpr double kMinProbeTimeoutMs = 10;
constexpr double kMinRetransmissionTimeoutMs = 200;

}  // namespace

Duration LinkConditions::draw_delay(size_t byte_count, Random& random) const {
  double longest_recovery_ms = 0;
  for (size_t offset = 0; offset < byte_count && loss_percent > 0; offset += kPacketBytes) {
    double recovery_ms = 0;
    for (double timeout_ms = std::max(2 * delay_ms, kMinProbeTimeoutMs);
         random.draw_bernoulli(loss_percent / 100);
         timeout_ms = std::clamp(2 * timeout_ms, kMinRetransmissionTimeoutMs, 120'000.0)) {
      recovery_ms += timeout_ms;
    }
    longest_recovery_ms = std::max(longest_recovery_ms, recovery_ms);
  }
  return to_duration((delay_ms + longest_recovery_ms) / 1e3);
}

}  // namespace subspace::bench
