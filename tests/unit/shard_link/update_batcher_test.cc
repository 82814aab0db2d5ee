#include "shard_link/update_batcher.h"

#include <gtest/gtest.h>

#include "replication/round_timing.h"
#include "support/hint_recording_loop.h"
#include "support/simulated_machine.h"

namespace subspace {
namespace {

TEST(UpdateBatcherTest, OnlyABusyLoopSkipsTheTickBetweenBatches) {
  constexpr Duration kRoundInterval = 4ms;
  Simulation simulation;
  SimulatedMachine machine(simulation, "node");
  HintRecordingLoop loop(machine.get_loop());
  const ClusterClock clock(loop);
  Duration work_time{};
  UpdateBatcher batcher(loop, clock, kRoundInterval, [&] {
    loop.post([&] { machine.get_loop().consume_cpu_time(work_time); });
  });
  const auto run_rounds = [&](Duration work_time_per_round) {
    work_time = work_time_per_round;
    for (int round = 0; round < 4; ++round) {
      batcher.try_defer_update();
      simulation.run_for(kRoundInterval);
    }
    return loop.get_pacing_interval();
  };

  EXPECT_EQ(run_rounds(500us), kGatewayTickInterval);
  EXPECT_EQ(run_rounds(1400us), kRoundInterval);
  EXPECT_EQ(run_rounds(500us), kGatewayTickInterval);
}

}  // namespace
}  // namespace subspace
