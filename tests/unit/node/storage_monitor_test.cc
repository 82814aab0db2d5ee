#include "node/storage_monitor.h"

#include <gtest/gtest.h>

#include "support/simulated_machine.h"
#include "support/status_matchers.h"

namespace subspace {
namespace {

TEST(StorageMonitorTest, WritesJustAfterTheStartAreNoGrowth) {
  Simulation simulation;
  SimulatedMachine machine(simulation, "node");
  const StorageMonitor monitor(machine.get_loop(), machine.get_store(), machine.get_file_system());
  const auto write_chat = [&](const std::string& key) {
    WriteBatch batch;
    batch.put(Table::kChat, key, std::string(100'000, 'x'));
    SUBSPACE_ASSERT_OK(machine.get_store().write(batch));
    SUBSPACE_ASSERT_OK(machine.get_store().flush());
  };
  simulation.run_for(20s);
  write_chat("replayed");
  simulation.run_for(1min);
  EXPECT_EQ(monitor.get_growth_period(), 0s);
  EXPECT_EQ(monitor.get_growth_per_hour().chat(), 0);

  simulation.run_for(20min);
  write_chat("later");
  simulation.run_for(14min);
  EXPECT_EQ(monitor.get_growth_period() / 1min, 30);
  EXPECT_NEAR(monitor.get_growth_per_hour().chat(), 200'000, 5000);
}

}  // namespace
}  // namespace subspace
