#include "view/cache/held_version.h"

#include <gtest/gtest.h>

#include "view/output/release.h"

namespace subspace {
namespace {

Version make_update() {
  v1::VesselAttributes attributes;
  attributes.set_name("probe");
  return {.vessel = VesselId(1),
          .sequence = 1,
          .motion = {.body = kEarth},
          .attributes = std::make_shared<const Attributes>(attributes)};
}

// Every field is set, most of them to an extreme value.
Version make_event() {
  constexpr int64_t kMin = std::numeric_limits<int64_t>::min();
  constexpr uint64_t kMax = std::numeric_limits<uint64_t>::max();
  return {.vessel = VesselId(kMax),
          .sequence = kMax,
          .stamp = kMaxUniverseTime,
          .write_kind = v1::WRITE_KIND_DOCK,
          .motion = {UniverseTime(5),
                     {kMin, -1, 64},
                     {-(kMin + 1), kMin, 3},
                     {std::numeric_limits<int32_t>::min(), 1, -64},
                     kMoon,
                     true},
          .attitude = kMax,
          .payload = std::string(1024, 'p'),
          .attributes = make_update().attributes,
          .pair_time = ClusterTime(7),
          .actor = PlayerId(kMax),
          .cluster_time = ClusterTime(9),
          .partner = VesselId(2),
          .partner_sequence = 128};
}

TEST(HeldVersionTest, EncodingEqualsThatOfTheGeneratedMessage) {
  VersionDecoder decoder(SolarSystem::get_built_in());
  for (const Version& version : {make_update(), make_event()}) {
    std::string bytes;
    append_version_record(version, true, bytes);
    ByteReader reader(bytes);
    const VersionRecord record = read_version_record(reader);
    ASSERT_TRUE(reader.is_empty() && !reader.has_failed());
    const HeldVersionPtr held =
        decoder.decode_version(record, decoder.decode_attributes(record.attributes.value()));

    v1::VesselVersion expected;
    encode_version_without_attributes(version, expected);
    std::string released;
    release_version(*held, kEndOfTime, PlayerId()).append_message(false, released);
    EXPECT_EQ(ByteReader(released).read_length_prefixed(), expected.SerializeAsString());
    EXPECT_EQ(held->motion, version.motion);
    EXPECT_EQ(held->pair_time, version.pair_time);
    EXPECT_EQ(held->attributes->encoded, version.attributes->get_encoded());
  }
}

// A new field of these messages has to be added to the feed's records and to their encoding.
TEST(HeldVersionTest, EncodingKnowsEveryField) {
  // One of these, real_time_ms, comes from the event stream and never from a feed.
  EXPECT_EQ(v1::VesselVersion::descriptor()->field_count(), 14);
  EXPECT_EQ(v1::VesselState::descriptor()->field_count(), 3);
  EXPECT_EQ(v1::Motion::descriptor()->field_count(), 11);
}

TEST(HeldVersionTest, TruncatedRecordIsRefused) {
  std::string bytes;
  append_version_record(make_event(), true, bytes);
  for (size_t size = 0; size < bytes.size(); ++size) {
    ByteReader reader(std::string_view(bytes).substr(0, size));
    read_version_record(reader);
    ASSERT_TRUE(reader.has_failed()) << size;
  }
}

}  // namespace
}  // namespace subspace
