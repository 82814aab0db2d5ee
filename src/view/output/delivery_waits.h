#pragma once

#include "common/time.h"
#include "common/wait_histogram.h"

namespace subspace {

struct HeldVersion;

// Samples of how long near updates take to reach the frames of 1x viewers.
struct DeliveryWaits {
  void add_sample(const HeldVersion& version, UniverseTime viewer_time, ClusterTime now);

  // Of an update that was written after the viewer had passed it. From its log time, because its
  // stamp is older by the lead of the viewer's subspace.
  WaitHistogram update_delivery;
  // From the stamp, of an update that was written earlier.
  WaitHistogram replay;
  // From its log time, because the stamp of a past write tells no real time.
  WaitHistogram correction;
};

}  // namespace subspace
