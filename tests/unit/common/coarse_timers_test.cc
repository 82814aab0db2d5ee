#include "common/coarse_timers.h"

#include <gmock/gmock.h>

#include "support/simulated_machine.h"

namespace subspace {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct RecordingHandler final : DeadlineHandler {
  void on_deadline(MonotonicTime now) override {
    times.push_back(now);
    if (action) std::exchange(action, nullptr)();
  }

  std::vector<MonotonicTime> times;
  Task action;
};

class CoarseTimersTest : public testing::Test {
 protected:
  Simulation simulation{1};
  SimulatedMachine machine{simulation, "node1"};
  const MonotonicTime start = machine.get_loop().get_time();
  CoarseTimers<> timers{machine.get_loop(), 10ms};
  RecordingHandler first;
  RecordingHandler second;
  const uint32_t first_index = timers.add_owner(first);
  const uint32_t second_index = timers.add_owner(second);
};

TEST_F(CoarseTimersTest, OnlyTheLastDeadlineThatWasSetExpires) {
  timers.set_deadline(first_index, start + 50ms);
  timers.set_deadline(first_index, start + 200ms);
  timers.set_deadline(second_index, start + 300ms);
  timers.set_deadline(second_index, start + 20ms);
  simulation.run_for(1s);
  EXPECT_THAT(first.times, ElementsAre(start + 200ms));
  EXPECT_THAT(second.times, ElementsAre(start + 20ms));
}

TEST_F(CoarseTimersTest, ScansAreOneResolutionApart) {
  timers.set_deadline(first_index, start + 50ms);
  timers.set_deadline(second_index, start + 51ms);
  first.action = [&] { timers.set_deadline(first_index, start); };
  simulation.run_for(1s);
  EXPECT_THAT(first.times, ElementsAre(start + 50ms, start + 60ms));
  EXPECT_THAT(second.times, ElementsAre(start + 60ms));
}

TEST_F(CoarseTimersTest, AReusedIndexInheritsNoExpiredDeadline) {
  RecordingHandler successor;
  first.action = [&] {
    timers.remove_owner(second_index);
    EXPECT_EQ(timers.find_owner(second_index), nullptr);
    EXPECT_EQ(timers.add_owner(successor), second_index);
  };
  timers.set_deadline(first_index, start + 50ms);
  timers.set_deadline(second_index, start + 50ms);
  simulation.run_for(1s);
  EXPECT_EQ(timers.find_owner(second_index), &successor);
  EXPECT_THAT(second.times, IsEmpty());
  EXPECT_THAT(successor.times, IsEmpty());
}

}  // namespace
}  // namespace subspace
