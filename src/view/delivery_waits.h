#pragma once

#include "common/wait_histogram.h"

namespace subspace {

struct HeldVersion;

// Samples of how long near updates take to reach the frames of 1x viewers.
struct DeliveryWaits {
  void add_sample(const HeldVersion& version, UniverseTime viewer_time, MonotonicTime now);

  // From the stamp, of an update that reached the gateway after the viewer had passed it.
  WaitHistogram update_delivery;
  // From the stamp, of an update that the gateway held earlier or fetched.
  WaitHistogram replay;
  // From its arrival at the gateway, because the stamp of a past write tells no real time.
  WaitHistogram correction;
};

}  // namespace subspace
