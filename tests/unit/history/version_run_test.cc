#include "history/heads/version_run.h"

#include <algorithm>
#include <random>

#include <gtest/gtest.h>

namespace subspace {
namespace {

TEST(VersionRunTest, UpdatesKeepAllVersionsAndNeverOverwriteASharedOne) {
  std::mt19937_64 random(1);
  UpdateLog log;
  VersionRun run(std::make_shared<const Version>());
  VersionRun copy = run;
  std::vector<Version> expected(1);
  std::vector<VersionPtr> shared_versions;
  for (uint64_t sequence = 1; sequence < 1000; ++sequence) {
    Version version = expected.back();
    version.sequence = sequence;
    // Some of these differences exceed 32 bits.
    version.motion.epoch.value += static_cast<int64_t>(random() >> (31 + random() % 32));
    version.motion.position_mm[random() % 3] +=
        static_cast<int64_t>(random()) >> (30 + random() % 32);
    version.motion.velocity_um_s[random() % 3] +=
        static_cast<int64_t>(random()) >> (30 + random() % 32);
    version.motion.is_landed ^= random() % 50 == 0;
    version.attitude = random();
    version.payload.resize(random() % 40, static_cast<char>(random()));
    const UpdateStep step = run.pack_last_version(
        {.motion = version.motion, .attitude = version.attitude, .payload = version.payload}, log);
    run.append_update(step);
    copy.append_update(step);
    expected.push_back(version);
    if (random() % 5 == 0) shared_versions.push_back(run.get_last());
  }

  const auto expect_unchanged = [&](const Version& version) {
    const Version& original = expected.at(version.sequence);
    EXPECT_TRUE(version.motion == original.motion && version.stamp == original.motion.epoch);
    EXPECT_EQ(version.attitude, original.attitude);
    EXPECT_EQ(version.payload, original.payload);
  };
  for (const VersionPtr& version : shared_versions) expect_unchanged(*version);
  const std::vector<SkipPointer> skip_pointers = log.list_skip_pointers();
  ASSERT_GT(skip_pointers.size(), 1);
  EXPECT_TRUE(std::ranges::is_sorted(skip_pointers, {}, &SkipPointer::sequence));
  for (const SkipPointer& pointer : skip_pointers)
    EXPECT_EQ(pointer.update->attitude, expected.at(pointer.sequence).attitude);
  for (const VersionRun* versions : {&run, &copy}) {
    std::vector<Version> buffer;
    ASSERT_EQ(versions->unpack_versions(buffer, skip_pointers).size(), expected.size());
    for (const Version& version : buffer) expect_unchanged(version);
  }
}

}  // namespace
}  // namespace subspace
