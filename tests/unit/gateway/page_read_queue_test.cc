#include "operations/page_read_queue.h"

#include <gmock/gmock.h>

#include <deque>

#include "support/simulated_machine.h"

namespace subspace {
namespace {

constexpr size_t kMaxRunningCount = PageReadQueue::kMaxRunningCount;

class PageReadQueueTest : public testing::Test {
 protected:
  PageReadQueueTest() {
    settings_.set_request_timeout_ms(1500);
    for (size_t count = 0; count < 3 * kMaxRunningCount; ++count) {
      queue_.add_read(
          [this](ReplyCallback on_reply) { started_reads_.push_back(std::move(on_reply)); },
          [this](const v1::Reply& reply) { outcomes_.push_back(reply.error().code()); });
    }
  }

  Simulation simulation_;
  SimulatedMachine machine_{simulation_, "gateway"};
  v1::Settings settings_;
  PageReadQueue queue_{machine_.get_loop(), settings_};
  std::deque<ReplyCallback> started_reads_;
  std::vector<v1::ErrorCode> outcomes_;
};

TEST_F(PageReadQueueTest, EachReplyStartsOneWaitingRead) {
  ASSERT_EQ(started_reads_.size(), kMaxRunningCount);
  v1::Reply large_page;
  large_page.mutable_chat()->add_messages()->set_text(std::string(size_t{1} << 20, 'x'));
  started_reads_.back()(large_page);
  simulation_.run_for(100ms);
  EXPECT_EQ(started_reads_.size(), kMaxRunningCount + 1);
  EXPECT_EQ(outcomes_, std::vector{v1::ERROR_CODE_UNSPECIFIED});
}

TEST_F(PageReadQueueTest, SmallPageRaisesTheLimit) {
  started_reads_.back()(v1::Reply());
  simulation_.run_for(100ms);
  EXPECT_EQ(started_reads_.size(), kMaxRunningCount + 2);
}

TEST_F(PageReadQueueTest, StalledReadsStopCountingAndWaitingReadsTimeOut) {
  simulation_.run_for(3s);
  EXPECT_EQ(started_reads_.size(), 2 * kMaxRunningCount);
  EXPECT_EQ(outcomes_, std::vector(kMaxRunningCount, v1::UNAVAILABLE));
}

}  // namespace
}  // namespace subspace
