#include "history/codec/chunk.h"

#include <gmock/gmock.h>
#include <xxhash.h>

#include "history/heads/version_run.h"
#include "unit/history/version_generator.h"

namespace subspace {
namespace {

std::vector<Version> generate_versions(VersionGenerator& generator, size_t count) {
  std::vector<Version> versions = {
      generator.make_launch(VesselId(7), generator.generate_orbit(kEarth, UniverseTime(1000)), {})};
  while (versions.size() < count) {
    const Version& head = versions.back();
    if (generator.generate_bool(0.8)) {
      versions.push_back(generator.make_update(head, generator.generate_next_motion(head)));
      continue;
    }
    v1::VesselAttributes attributes = head.attributes->decode();
    attributes.set_definition_hash(generator.generate_bytes(32 * generator.generate_below(2)));
    attributes.set_owner_id(generator.generate_below(300));
    const ClusterTime time(static_cast<int64_t>(generator.generate_below(1 << 30)));
    Version event = VersionGenerator::make_event(head, v1::WRITE_KIND_TRADE, head.stamp + 7ms, time,
                                                 attributes);
    event.pair_time = time;
    event.partner = VesselId(generator.generate_bits());
    event.partner_sequence = generator.generate_below(1000);
    event.payload.resize(24 + generator.generate_below(1000), 'p');
    versions.push_back(event);
  }
  return versions;
}

std::string encode_versions(const std::vector<Version>& versions) {
  ChunkEncoder encoder(SolarSystem::get_built_in());
  for (const Version& version : versions) encoder.append(version);
  return encoder.finish();
}

void expect_round_trip(const std::vector<Version>& versions) {
  const auto decoded = decode_chunk(encode_versions(versions), VesselId(7));
  ASSERT_TRUE(decoded.ok()) << decoded.status();
  ASSERT_EQ(decoded->size(), versions.size());
  for (size_t index = 0; index < versions.size(); ++index) {
    ASSERT_EQ(serialize_version(*(*decoded)[index]), serialize_version(versions[index])) << index;
  }
}

TEST(ChunkTest, RoundTripsFlightsAndEvents) {
  VersionGenerator generator(1);
  for (size_t count = 1; count < 200; ++count)
    expect_round_trip(generate_versions(generator, count));
}

TEST(VersionRunTest, RoundTripsPayloadsOfAnySizeIntoAReusedBuffer) {
  VersionGenerator generator(5);
  std::vector<Version> buffer;
  for (size_t count = 100; count > 0; --count) {
    std::vector<Version> versions = generate_versions(generator, count);
    for (Version& version : versions) {
      if (generator.generate_bool(0.3)) version.payload.erase(0, generator.generate_below(200));
      if (generator.generate_bool(0.3)) version.payload.resize(generator.generate_below(200));
    }
    VersionRun run(std::make_shared<Version>(versions.front()));
    for (const Version& version : std::span(versions).subspan(1)) {
      run.append_version(std::make_shared<Version>(version));
    }
    const std::span<const Version> unpacked = run.take_versions().unpack_versions(buffer);
    ASSERT_EQ(unpacked.size(), count);
    for (size_t index = 0; index < count; ++index) {
      ASSERT_EQ(serialize_version(unpacked[index]), serialize_version(versions[index])) << index;
    }
    EXPECT_EQ(run.get_first_sequence(), versions.back().sequence);
  }
}

TEST(ChunkTest, ResumedEncoderWritesTheSameBytes) {
  VersionGenerator generator(4);
  std::vector<Version> versions = generate_versions(generator, 600);
  std::erase_if(versions, [&](const Version&) { return generator.generate_bool(0.5); });
  ChunkEncoder expected(SolarSystem::get_built_in());
  expected.append(versions.front());
  for (const Version& version : std::span(versions).subspan(1)) {
    const std::string state = expected.save_state(version);
    const std::string segment = expected.get_segment_size() > 0 ? expected.finish() : "";
    ChunkEncoder truncated(SolarSystem::get_built_in());
    EXPECT_TRUE(absl::IsDataLoss(
        truncated.restore_state(state.substr(0, state.size() - 1), segment, version)));

    ChunkEncoder resumed(SolarSystem::get_built_in());
    ASSERT_TRUE(resumed.restore_state(state, segment, version).ok());
    resumed.append(version);
    expected.append(version);
    ASSERT_EQ(resumed.finish(), expected.finish());
    ASSERT_EQ(resumed.is_full(8192), expected.is_full(8192));
    if (generator.generate_bool(0.2)) expected.begin_next_segment();
  }
}

TEST(ChunkTest, RoundTripsExtremeFieldsAndScatteredPayloadChanges) {
  VersionGenerator generator(2);
  std::vector<Version> versions = generate_versions(generator, 2000);
  const auto generate_integer = [&] {
    return static_cast<int64_t>(generator.generate_bits()) >> generator.generate_below(64);
  };
  for (Version& version : versions) {
    version.sequence = generate_integer();
    version.attitude = generator.generate_bits();
    for (int64_t& component : version.motion.position_mm) component = generate_integer();
    for (int64_t& component : version.motion.velocity_um_s) component = generate_integer();
    version.motion.thrust_um_s2[1] = static_cast<int32_t>(generate_integer());
    for (int count = 0; count < 10; ++count) ++generator.choose_element(version.payload);
    if (generator.generate_bool(0.1)) version.payload.clear();
  }
  expect_round_trip(versions);
}

TEST(ChunkTest, SteadyBurnCostsLittleMoreThanItsChangedBytes) {
  VersionGenerator generator(3);
  std::vector<Version> versions = generate_versions(generator, 1);
  const size_t first_version_bytes = encode_versions(versions).size();
  for (int count = 0; count < 100; ++count) {
    const Version& head = versions.back();
    versions.push_back(generator.make_update(
        head, generator.continue_motion(head.motion, head.stamp + 200ms, {3, 4, 5})));
  }
  // The payload and the attitude have 11.5 random bytes.
  EXPECT_LT(encode_versions(versions).size() - first_version_bytes, 100 * 18);
}

TEST(ChunkTest, StateAfterALongCoastIsPredicted) {
  VersionGenerator generator(7);
  for (const double eccentricity : {0.001, 0.3, 0.9}) {
    std::vector<Version> versions = {
        generator.make_launch(VesselId(7), generator.generate_orbit(kEarth, {}, eccentricity), {})};
    const size_t first_version_bytes = encode_versions(versions).size();
    for (int count = 0; count < 100; ++count) {
      const Version& head = versions.back();
      versions.push_back(generator.make_update(
          head, generator.continue_motion(head.motion, head.stamp + 30 * kDay)));
    }
    // The payload, the attitude and the stamp take 17 bytes, and an unpredicted state 26.
    EXPECT_LT(encode_versions(versions).size() - first_version_bytes, 100 * 21);
  }
}

TEST(ChunkTest, ThinnedTurnAndPayloadCounterArePredicted) {
  VersionGenerator generator(8);
  std::vector<Version> keyframes = generate_versions(generator, 1);
  const size_t first_version_bytes = encode_versions(keyframes).size();
  Version head = keyframes.front();
  for (uint32_t count = 1; count <= 700; ++count) {
    const double angle = 0.02 * count;
    head = generator.make_update(
        head, generator.continue_motion(head.motion, head.stamp + 200ms,
                                        {5 * std::cos(angle), 5 * std::sin(angle), 0}));
    const auto quantize = [](double value) -> uint64_t {
      return std::lround(32767 * value) & 0xffff;
    };
    head.attitude = quantize(std::cos(angle / 2)) << 48 | quantize(std::sin(angle / 2)) << 32;
    head.payload = keyframes.front().payload;
    boost::endian::store_little_u32(reinterpret_cast<unsigned char*>(&head.payload[8]),
                                    123457 * count);
    if (count % 7 == 0) keyframes.push_back(head);
  }
  expect_round_trip(keyframes);
  // As differences from the previous keyframe, the changed fields take 31 bytes.
  EXPECT_LT(encode_versions(keyframes).size() - first_version_bytes, 100 * 19);
}

// Any change to the predictor's rounding changes this hash, and would corrupt stored history.
TEST(ChunkTest, FormatIsStable) {
  std::vector<Version> versions;
  for (int64_t index = 0; index < 9; ++index) {
    const UniverseTime stamp(index * index * index * 70);
    versions.push_back({.vessel = VesselId(7),
                        .sequence = static_cast<uint64_t>(index < 4 ? index + 1 : index * index),
                        .stamp = stamp,
                        .motion = {stamp,
                                   {6800000000, stamp.value * 7600, 123456789},
                                   {stamp.value * -8600, 7600000000, 42},
                                   {1000000, static_cast<int32_t>(stamp.value * 90), -5},
                                   kEarth},
                        .attitude = 0x7ff0'0100'0020'fff0 + static_cast<uint64_t>(index << 38),
                        .payload = "payload " + std::to_string(index),
                        .attributes = Attributes::parse("")});
  }
  const std::string chunk = encode_versions(versions);
  EXPECT_EQ(XXH3_64bits(chunk.data(), chunk.size()), 18359865381672119726U);
}

TEST(ChunkTest, PermanentChunkCompressesItsFirstPayload) {
  VersionGenerator generator(9);
  Version version = generate_versions(generator, 1).front();
  const auto encode_payload = [&](std::string payload) {
    version.payload = std::move(payload);
    ChunkEncoder encoder(SolarSystem::get_built_in(), ChunkEncoder::Lifetime::kPermanent);
    encoder.append(version);
    EXPECT_EQ(decode_chunk(encoder.finish(), version.vessel).value().at(0)->payload,
              version.payload);
    return encoder.finish();
  };
  const size_t incompressible_size = encode_payload(generator.generate_bytes(500)).size();
  EXPECT_EQ(incompressible_size, encode_versions({version}).size());
  const std::string chunk = encode_payload(generator.generate_bytes(50) + std::string(450, '\0'));
  EXPECT_LT(chunk.size(), incompressible_size - 400);
  for (size_t size = 0; size < chunk.size(); ++size) {
    EXPECT_TRUE(absl::IsDataLoss(decode_chunk(chunk.substr(0, size), version.vessel).status()));
  }
}

TEST(ChunkTest, RefusesUnknownFormatVersion) {
  VersionGenerator generator(4);
  std::string chunk = encode_versions(generate_versions(generator, 3));
  chunk[0] = 9;
  EXPECT_THAT(decode_chunk(chunk, VesselId(7)).status().ToString(),
              testing::HasSubstr("format version 9"));
}

TEST(ChunkTest, RefusesEveryTruncation) {
  VersionGenerator generator(5);
  const std::string chunk = encode_versions(generate_versions(generator, 20));
  for (size_t size = 0; size < chunk.size(); ++size) {
    EXPECT_TRUE(absl::IsDataLoss(decode_chunk(chunk.substr(0, size), VesselId(7)).status()))
        << size;
  }
}

TEST(ChunkTest, MutatedChunkDecodesOrReportsDataLoss) {
  VersionGenerator generator(6);
  const std::string original = encode_versions(generate_versions(generator, 20));
  for (int round = 0; round < 20000; ++round) {
    std::string chunk = original;
    generator.choose_element(chunk) = static_cast<char>(generator.generate_bits());
    const auto decoded = decode_chunk(chunk, VesselId(7));
    ASSERT_TRUE(decoded.ok() ? !decoded->empty() : absl::IsDataLoss(decoded.status()));
  }
}

}  // namespace
}  // namespace subspace
