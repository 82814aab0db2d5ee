#include "server/load_monitor.h"

#include <gtest/gtest.h>

#include "gateway/admission/admission_control.h"
#include "support/simulated_machine.h"

namespace subspace {
namespace {

struct Load {
  double utilization = 0.8;
  // The loop does not poll for this long in every 25 ms.
  Duration stall = 0ms;
  uint32_t late_percent = 0;
};

class LoadMonitorTest : public testing::Test {
 protected:
  double measure_pressure(Duration duration, const Load& load) {
    for (; duration > 0s; duration -= 25ms) {
      totals_.busy_time += std::chrono::duration_cast<Duration>(load.utilization * 25ms);
      totals_.update_ack.add_sample(25ms, 100 - load.late_percent);
      totals_.update_ack.add_sample(26ms, load.late_percent);
      stall_loop(load.stall);
      simulation_.run_for(25ms - load.stall);
    }
    return monitor_.get_pressure();
  }

  void stall_loop(Duration duration) {
    machine_.pause_process();
    simulation_.run_for(duration);
    machine_.resume_process();
  }

  Simulation simulation_;
  SimulatedMachine machine_{simulation_, "node1"};
  LoadTotals totals_;
  LoadMonitor monitor_{machine_.get_loop(), 0.5, [this] { return totals_; }};
};

TEST_F(LoadMonitorTest, LoopWithoutDelayHasPressureOnlyWhenSaturated) {
  EXPECT_EQ(measure_pressure(30s, {.utilization = 0.7, .late_percent = 50}), 0);
  EXPECT_GT(measure_pressure(30s, {.utilization = 1}), 1);
}

TEST_F(LoadMonitorTest, DelaysOfAnIdleLoopAreNoPressure) {
  EXPECT_EQ(measure_pressure(30s, {.utilization = 0.4, .stall = 20ms, .late_percent = 50}), 0);
}

TEST_F(LoadMonitorTest, TimelyAcknowledgementsLeaveHeadroom) {
  const double pressure = measure_pressure(30s, {.stall = 20ms});
  EXPECT_GT(pressure, 0.5);
  EXPECT_LT(pressure, 0.8);
}

TEST_F(LoadMonitorTest, OneLongStallLeavesHeadroom) {
  totals_.busy_time += 10s;
  totals_.update_ack.add_sample(10s, 100'000);
  stall_loop(10s);
  EXPECT_LT(measure_pressure(25ms, {}), 1);
}

TEST_F(LoadMonitorTest, BurstStopsGrowthAndOnlyLastingLoadIsOverload) {
  const Load heavy_load{.stall = 20ms, .late_percent = 20};
  EXPECT_EQ(measure_pressure(2s, heavy_load), 1);
  EXPECT_GT(measure_pressure(10s, heavy_load), kOverloadPressure);
  EXPECT_GT(measure_pressure(2s, {}), 1);
  EXPECT_LT(measure_pressure(15s, {}), 0.5);
}

}  // namespace
}  // namespace subspace
