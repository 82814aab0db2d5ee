#include "gateway/admission/read_reservation.h"

#include <deque>
#include <vector>

#include <gmock/gmock.h>

#include "support/simulated_machine.h"

namespace subspace {
namespace {

// Two reads fit into the budget.
class ReadReservationTest : public testing::Test {
 protected:
  static constexpr size_t kReplyBytes = 396;

  void start_reads(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      reservations_.emplace_back(monitor_).run_when_granted(
          400, [=, this] { started_.push_back(index); });
    }
  }

  Simulation simulation_;
  SimulatedMachine machine_{simulation_, "gateway"};
  ByteBudget budget_{machine_.get_loop(), 1200};
  StalledReadMonitor monitor_{machine_.get_loop(), budget_, /*max_released_bytes=*/4800};
  std::deque<ReadReservation> reservations_;
  std::vector<size_t> started_;
};

TEST_F(ReadReservationTest, QueuedReadsKeepTheirReservations) {
  start_reads(30);
  for (size_t index = 0; index < 20; ++index) {
    simulation_.run_for(90ms);
    ASSERT_EQ(started_.size(), index + 2);
    EXPECT_TRUE(reservations_[index].accept_reply(kReplyBytes));
    reservations_[index].set_bytes(0);
  }
}

TEST_F(ReadReservationTest, StalledReadsKeepTheirReservationsBeyondMaxReleasedBytes) {
  start_reads(30);
  simulation_.run_for(5s);
  EXPECT_EQ(started_.size(), 2 + 12);
  reservations_[0].set_bytes(0);
  simulation_.run_for(5s);
  EXPECT_EQ(started_.size(), 2 + 12 + 1);
}

TEST_F(ReadReservationTest, LateReplyNeverOverdrawsTheBudget) {
  start_reads(4);
  simulation_.run_for(1s);
  EXPECT_THAT(started_, testing::ElementsAre(0, 1, 2, 3));
  EXPECT_FALSE(reservations_[0].accept_reply(kReplyBytes));
  reservations_[0].repeat_read();
  EXPECT_EQ(budget_.get_used_bytes(), 800);

  simulation_.run_for(1s);
  EXPECT_THAT(started_, testing::ElementsAre(0, 1, 2, 3, 0));
  EXPECT_TRUE(reservations_[1].accept_reply(kReplyBytes));
  EXPECT_FALSE(reservations_[2].accept_reply(kReplyBytes));
  reservations_[2].repeat_read();

  // A repeated read keeps its reservation, however long it takes.
  simulation_.run_for(1s);
  EXPECT_EQ(started_.size(), 5);
  EXPECT_TRUE(reservations_[0].accept_reply(kReplyBytes));
}

}  // namespace
}  // namespace subspace
