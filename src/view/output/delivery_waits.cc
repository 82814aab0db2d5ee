#include "view/output/delivery_waits.h"

#include "feed/lag_bounds.h"
#include "view/cache/held_version.h"

namespace subspace {

void DeliveryWaits::add_sample(const HeldVersion& version, UniverseTime viewer_time,
                               ClusterTime now) {
  const Milliseconds age = viewer_time - version.stamp;
  const bool is_live = version.log_time != ClusterTime();
  if (age > lag::kMinCorrectionAge) {
    if (is_live) correction.add_sample(now - version.log_time, WaitSampler::kPeriod);
  } else if (is_live && version.log_time + age >= now) {
    update_delivery.add_sample(now - version.log_time, WaitSampler::kPeriod);
  } else {
    replay.add_sample(age, WaitSampler::kPeriod);
  }
}

}  // namespace subspace
