#include "fuzz_target.h"
#include "history/codec/chunk.h"
#include "orbit/propagation.h"

namespace subspace {

std::vector<std::string> make_seed_inputs() {
  const SolarSystem& system = SolarSystem::get_built_in();
  const Motion orbit = make_motion(kEarth, {}, {{7e6, 0, 0}, {0, 7500, 0}});
  v1::VesselVersion launch;
  launch.mutable_attributes()->set_name("probe");
  Version version = decode_version(launch);
  ChunkEncoder encoder(system);
  std::vector<std::string> inputs;
  for (int index = 0; index < 12; ++index) {
    version.sequence += 1 + index % 2;
    version.stamp = version.stamp + 100ms * (1 + index / 5);
    version.write_kind = index % 4 == 0 ? v1::WRITE_KIND_TRADE : v1::WRITE_KIND_UPDATE;
    version.motion = make_motion(kEarth, version.stamp, propagate(system, orbit, version.stamp));
    version.payload = std::string(index / 6 * 200 + 10, 'x') + std::to_string(index);
    encoder.append(version);
    inputs.push_back(encoder.finish());
    SUBSPACE_CHECK(decode_chunk(inputs.back(), VesselId(1)).ok());
  }
  return inputs;
}

void check_input(std::string_view input) {
  const StatusOr<std::vector<VersionPtr>> versions = decode_chunk(input, VesselId(1));
  if (!versions.ok()) return;
  SUBSPACE_CHECK(!versions->empty());
  for (const VersionPtr& version : *versions) SUBSPACE_CHECK(version->attributes != nullptr);
}

}  // namespace subspace
