#include "metadata/outlier_detector.h"

#include <vector>

#include <gmock/gmock.h>

namespace subspace {
namespace {

using enum SlowResource;

NodeDelays make_delays(SlowResource resource, Duration delay) {
  NodeDelays delays{{1ms, 1ms, 1ms, 1ms}};
  delays[resource] = delay;
  return delays;
}

const NodeDelays kHealthy = make_delays(kDisk, 1ms);
const NodeDelays kSlowSyncsAndReads{{40ms, 20ms, 1ms, 1ms}};
const NodeDelays kSlowCpu = make_delays(kCpu, 40ms);

class OutlierDetectorTest : public testing::Test {
 protected:
  SlowResource add_samples(const NodeDelays& local, Duration duration) {
    for (; duration > 0s; duration -= OutlierDetector::kSampleInterval)
      detector.add_sample(local, busy_delay, peers, is_peer_slow);
    return detector.get_slow_resource();
  }

  OutlierDetector detector;
  std::vector<NodeDelays> peers{kHealthy, kHealthy};
  Duration busy_delay{};
  bool is_peer_slow = false;
};

TEST_F(OutlierDetectorTest, NamesTheResourceAfterTwoSeconds) {
  EXPECT_EQ(add_samples(make_delays(kNetwork, 100ms), 1500ms), kNone);
  EXPECT_EQ(add_samples(make_delays(kNetwork, 100ms), 500ms), kNetwork);
  EXPECT_EQ(detector.get_reason(),
            "network: a round trip takes 100.0 ms, against 1.0 ms on its peers");
}

TEST_F(OutlierDetectorTest, LoopDelayExplainsTheOtherDelays) {
  EXPECT_EQ(add_samples({{50ms, 50ms, 50ms, 40ms}}, 2s), kCpu);
}

TEST_F(OutlierDetectorTest, BusyLoopHidesOnlyTheDelaysThatItExplains) {
  busy_delay = 8ms;
  EXPECT_EQ(add_samples({{20ms, 20ms, 20ms, 12ms}}, 1min), kNone);
  EXPECT_EQ(add_samples({{20ms, 20ms, 120ms, 12ms}}, 2s), kNetwork);
}

TEST_F(OutlierDetectorTest, OverloadedNodeIsNotSlow) {
  busy_delay = 20ms;
  EXPECT_EQ(add_samples({{40ms, 40ms, 140ms, 20ms}}, 1min), kNone);
}

TEST_F(OutlierDetectorTest, IntermittentDelayProlongsAVerdict) {
  const NodeDelays slow_link = make_delays(kNetwork, 40ms);
  ASSERT_EQ(add_samples(slow_link, 2s), kNetwork);
  for (int count = 0; count < 20; ++count) {
    ASSERT_EQ(add_samples(kHealthy, 9s), kNetwork);
    ASSERT_EQ(add_samples(slow_link, 500ms), kNetwork);
  }
  EXPECT_EQ(add_samples(kHealthy, 10s), kNone);
}

TEST_F(OutlierDetectorTest, IgnoresShortDelaysAndOccasionalStalls) {
  EXPECT_EQ(add_samples(make_delays(kDisk, 9ms), 1min), kNone);
  for (int count = 0; count < 10; ++count) {
    EXPECT_EQ(add_samples(make_delays(kCpu, 5s), 500ms), kNone);
    EXPECT_EQ(add_samples(kHealthy, 500ms), kNone);
  }
}

TEST_F(OutlierDetectorTest, DelayBelowTwiceTheLimitMustLastLonger) {
  EXPECT_EQ(add_samples(make_delays(kNetwork, 25ms), 7s), kNone);
  EXPECT_EQ(add_samples(make_delays(kNetwork, 25ms), 500ms), kNetwork);
}

TEST_F(OutlierDetectorTest, SlowDiskLendsNoEvidenceToAnotherResource) {
  ASSERT_EQ(add_samples(make_delays(kDisk, 40ms), 20s), kDisk);
  EXPECT_EQ(add_samples(make_delays(kNetwork, 100ms), 1500ms), kDisk);
  EXPECT_EQ(add_samples(make_delays(kNetwork, 100ms), 500ms), kNetwork);
}

TEST_F(OutlierDetectorTest, SlowReadsCountOnlyBesideSlowSyncs) {
  EXPECT_EQ(add_samples(make_delays(kDiskReads, 50ms), 1min), kNone);
  EXPECT_EQ(add_samples(kSlowSyncsAndReads, 2s), kDiskReads);
  EXPECT_EQ(detector.get_reason(), "disk: a read takes 20.0 ms, against 1.0 ms on its peers");
}

TEST_F(OutlierDetectorTest, OccasionalSlowReadsDoNotExtendADiskVerdict) {
  for (int count = 0; count < 20; ++count) {
    ASSERT_EQ(add_samples(make_delays(kDisk, 40ms), 2s), kDisk);
    ASSERT_EQ(add_samples(kSlowSyncsAndReads, 1s), kDisk);
  }
}

TEST_F(OutlierDetectorTest, ReadVerdictLastsAsLongAsTheSyncsAreSlow) {
  ASSERT_EQ(add_samples(kSlowSyncsAndReads, 2s), kDiskReads);
  EXPECT_EQ(add_samples(make_delays(kDisk, 40ms), 1min), kDiskReads);
  EXPECT_EQ(add_samples(make_delays(kDiskReads, 20ms), 10s), kNone);
}

TEST_F(OutlierDetectorTest, NeedsTwoQuickerPeers) {
  peers = {kHealthy, kSlowCpu};
  EXPECT_EQ(add_samples(kSlowCpu, 1min), kNone);
  peers = {kHealthy};
  EXPECT_EQ(add_samples(kSlowCpu, 1min), kNone);
}

TEST_F(OutlierDetectorTest, VerdictEndsOnlyWellBelowTheLimit) {
  ASSERT_EQ(add_samples(make_delays(kDisk, 40ms), 2s), kDisk);
  EXPECT_EQ(add_samples(make_delays(kDisk, 8ms), 1min), kDisk);
  EXPECT_EQ(add_samples(kHealthy, 500ms), kNone);
  EXPECT_EQ(detector.get_reason(), "");
}

TEST_F(OutlierDetectorTest, CpuVerdictEndsOnlyAfterALoadTest) {
  ASSERT_EQ(add_samples(kSlowCpu, 2s), kCpu);
  for (const NodeDelays& under_load : {make_delays(kCpu, 8ms), make_delays(kCpu, 8ms), kHealthy}) {
    ASSERT_EQ(add_samples(kHealthy, 7500ms), kCpu);
    ASSERT_FALSE(detector.needs_load_test());
    add_samples(kHealthy, 500ms);
    for (int count = 0; count < 4; ++count) {
      ASSERT_TRUE(detector.needs_load_test());
      add_samples(under_load, 500ms);
    }
    ASSERT_FALSE(detector.needs_load_test());
  }
  EXPECT_EQ(detector.get_slow_resource(), kNone);
}

TEST_F(OutlierDetectorTest, EachRelapseDoublesTheRecoveryTime) {
  for (const Duration recovery_time : {10s, 20s, 40s}) {
    ASSERT_EQ(add_samples(kSlowCpu, 2s), kCpu);
    EXPECT_EQ(add_samples(kHealthy, recovery_time - 1s), kCpu);
    EXPECT_EQ(add_samples(kHealthy, 1s), kNone);
  }
  add_samples(kHealthy, 10min);
  ASSERT_EQ(add_samples(kSlowCpu, 2s), kCpu);
  EXPECT_EQ(add_samples(kHealthy, 10s), kNone);
}

TEST_F(OutlierDetectorTest, RecoveredNodeReturnsEarlyBesideASlowPeer) {
  ASSERT_EQ(add_samples(kSlowCpu, 2s), kCpu);
  is_peer_slow = true;
  EXPECT_EQ(add_samples(kHealthy, 1s), kNone);
}

}  // namespace
}  // namespace subspace
