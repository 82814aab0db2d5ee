#include "index/vessel_sequence.h"

#include <gtest/gtest.h>

namespace subspace {
namespace {

TEST(VesselSequenceTest, PrefixExcludesLaterVessels) {
  constexpr uint32_t kCapacity = 128;
  VesselSequence sequence(kCapacity);
  for (uint32_t index = 0; index < kCapacity; ++index) sequence.append_vessel(VesselId(7 * index));
  for (uint32_t prefix_size = 0; prefix_size <= kCapacity; ++prefix_size) {
    for (uint32_t id = 0; id < 7 * kCapacity; ++id) {
      ASSERT_EQ(sequence.is_in_prefix(VesselId(id), prefix_size),
                id % 7 == 0 && id / 7 < prefix_size);
    }
  }
}

}  // namespace
}  // namespace subspace
