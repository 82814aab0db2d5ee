#include "vessel_table.h"

#include <cstring>

#include "common/check.h"
#include "subspace_core.h"

namespace subspace {

static_assert(sizeof(SubspaceVessel) == 104);

VesselTable::VesselTable(size_t vessel_count, std::string& output)
    : output_(output), payloads_offset_(offset_ + vessel_count * sizeof(SubspaceVessel)) {
  const uint64_t count = vessel_count;
  output_.resize(payloads_offset_);
  std::memcpy(output_.data(), &count, sizeof(count));
}

void VesselTable::add_vessel(const v1::VesselVersion& version,
                             const std::optional<Location>& location) {
  SUBSPACE_CHECK(offset_ < payloads_offset_);
  const auto [body, state, is_crashed] = location.value_or(Location());
  const SubspaceVessel vessel{
      .vessel_id = version.vessel_id(),
      .sequence = version.sequence(),
      .stamp = version.stamp(),
      .attitude = version.state().attitude(),
      .host_id = version.attributes().host_id(),
      .position_m = {state.position.x, state.position.y, state.position.z},
      .velocity_m_s = {state.velocity.x, state.velocity.y, state.velocity.z},
      .body_id = body.value,
      .flags = (location ? SUBSPACE_IS_LOCATED : 0) | (is_crashed ? SUBSPACE_IS_CRASHED : 0) |
               (version.state().motion().is_landed() ? SUBSPACE_IS_LANDED : 0),
      .payload_offset = static_cast<uint32_t>(output_.size()),
      .payload_size = static_cast<uint32_t>(version.state().payload().size())};
  std::memcpy(&output_[offset_], &vessel, sizeof(vessel));
  offset_ += sizeof(vessel);
  output_.append(version.state().payload());
}

}  // namespace subspace
