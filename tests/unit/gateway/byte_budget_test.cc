#include "gateway/admission/byte_budget.h"

#include <deque>
#include <vector>

#include <gmock/gmock.h>

#include "support/simulated_machine.h"

namespace subspace {
namespace {

class ByteBudgetTest : public testing::Test {
 protected:
  ByteBudget::Reservation& request_bytes(size_t byte_count) {
    ByteBudget::Reservation& reservation = reservations_.emplace_back(budget_);
    reservation.run_when_granted(byte_count, [=, this] { granted_.push_back(byte_count); });
    return reservation;
  }

  Simulation simulation_;
  SimulatedMachine machine_{simulation_, "gateway"};
  size_t other_bytes_ = 0;
  ByteBudget budget_{machine_.get_loop(), 1000, [this] { return other_bytes_; }};
  std::deque<ByteBudget::Reservation> reservations_;
  std::vector<size_t> granted_;
};

TEST_F(ByteBudgetTest, LargeRequestsWaitInOrderAndLeaveRoomForSmallOnes) {
  for (const size_t byte_count : {201, 202, 203, 205, 204, 100}) request_bytes(byte_count);
  EXPECT_THAT(granted_, testing::ElementsAre(201, 202, 203, 100));
  EXPECT_TRUE(budget_.is_contended());
  reservations_.pop_front();
  simulation_.run_for(10ms);
  EXPECT_THAT(granted_, testing::ElementsAre(201, 202, 203, 100, 205));
}

TEST_F(ByteBudgetTest, OversizedRequestWaitsForOtherBytesAndACancelledOneNeverRuns) {
  other_bytes_ = 1000;
  request_bytes(1).set_bytes(0);
  request_bytes(5000);
  simulation_.run_for(10ms);
  EXPECT_THAT(granted_, testing::IsEmpty());
  other_bytes_ = 10;
  simulation_.run_for(10ms);
  EXPECT_THAT(granted_, testing::ElementsAre(5000));
  reservations_.clear();
  EXPECT_EQ(budget_.get_used_bytes(), 10);
}

}  // namespace
}  // namespace subspace
