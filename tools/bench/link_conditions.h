#pragma once

#include "bench/random.h"

namespace subspace::bench {

// What one direction of an emulated link does to the bytes of a reliable, ordered stream.
struct LinkConditions {
  bool is_impaired() const { return delay_ms > 0 || loss_percent > 0; }
  // The two links in series.
  LinkConditions operator+(const LinkConditions& other) const {
    return {delay_ms + other.delay_ms,
            loss_percent + other.loss_percent - loss_percent * other.loss_percent / 100};
  }

  // The delay of one write, including the retransmissions of its packets.
  Duration draw_delay(size_t byte_count, Random& random) const;

  double delay_ms = 0;
  double loss_percent = 0;
};

}  // namespace subspace::bench
