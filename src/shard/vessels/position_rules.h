#pragma once

#include <limits>

#include "shard/vessels/host_reading.h"
#include "shard/vessels/vessel_rules.h"

// The checks of writes that depend on where another vessel is.

namespace subspace {

// A vessel that is not docked, and its motion at the stamp of a write.
struct VesselMotion {
  VesselId id;
  Motion motion;
};

struct RangeLimit {
  const char* name;
  double distance_m;
  double speed_m_s = std::numeric_limits<double>::infinity();
};

inline VesselMotion get_vessel_motion(const Version& version, UniverseTime time) {
  return {version.vessel, version.get_path().get_motion(time)};
}

inline RangeLimit get_trade_range(const v1::Settings& settings) {
  return {"trade_distance_m", static_cast<double>(settings.trade_distance_m())};
}

Refusal check_range(const WriteContext& write, const VesselMotion& visitor,
                    const VesselMotion& host, const RangeLimit& limit);

// Moves write.stamp back to the time of `reading`, or returns UNAVAILABLE if the reading is not
// valid for the head of `vessel`. The error names the vessel that was read as `parameter`
// `read_id`.
Refusal stamp_at_reading(WriteContext& write, const VesselSnapshot& vessel,
                         const HostReading& reading, const char* parameter, VesselId read_id);

// The host of `vessel`, or `vessel` itself if it is not docked. If it is, stamp_at_reading() has
// passed.
VesselMotion get_carrier_motion(const WriteContext& write, const VesselSnapshot& vessel,
                                const HostReading& reading);

}  // namespace subspace
