#include "gateway/admission/buffer_admission.h"

#include <deque>
#include <list>
#include <random>
#include <vector>

#include <gmock/gmock.h>

#include "gateway/admission/read_reservation.h"

namespace subspace {
namespace {

using enum BufferPool;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr size_t kReplyBytes = 396;

class BufferAdmissionTest : public testing::Test {
 protected:
  void run_for(Duration duration) {
    const MonotonicTime end_time = now_ + duration;
    while (poll_time_ <= end_time) {
      now_ = std::exchange(poll_time_, MonotonicTime::max());
      admission_.poll(now_);
    }
    now_ = end_time;
  }

  BufferAdmission::Reservation& request_input(size_t byte_count) {
    BufferAdmission::Reservation& input = inputs_.emplace_back(admission_, kInput);
    input.run_when_granted(byte_count, now_,
                           [=, this](MonotonicTime) { granted_.push_back(byte_count); });
    return input;
  }

  // Two of these fit into kOutput.
  void start_reads(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      reads_.emplace_back(admission_).run_when_granted(400, now_, [=, this] {
        started_.push_back(index);
      });
    }
  }

  MonotonicTime now_;
  MonotonicTime poll_time_ = MonotonicTime::max();
  size_t unanswered_bytes_ = 0;
  BufferAdmission admission_{
      {.input_bytes = 1000, .output_bytes = 1200, .stalled_read_bytes = 4800},
      [this] { return unanswered_bytes_; },
      [this](Duration delay) { poll_time_ = now_ + delay; }};
  std::list<BufferAdmission::Reservation> inputs_;
  std::vector<size_t> granted_;
  std::deque<ReadReservation> reads_;
  std::vector<size_t> started_;
};

TEST_F(BufferAdmissionTest, LargeRequestsWaitInOrderAndLeaveRoomForSmallOnes) {
  for (const size_t byte_count : {201, 202, 203, 205, 204, 100}) request_input(byte_count);
  EXPECT_THAT(granted_, ElementsAre(201, 202, 203, 100));
  EXPECT_TRUE(admission_.is_contended(kInput));
  EXPECT_FALSE(admission_.is_contended(kOutput));
  inputs_.pop_front();
  run_for(10ms);
  EXPECT_THAT(granted_, ElementsAre(201, 202, 203, 100, 205));
}

TEST_F(BufferAdmissionTest, OversizedRequestWaitsForUnansweredBytesAndACancelledOneNeverRuns) {
  unanswered_bytes_ = 1000;
  request_input(1).set_bytes(0);
  request_input(5000);
  run_for(10ms);
  EXPECT_THAT(granted_, IsEmpty());
  unanswered_bytes_ = 10;
  run_for(10ms);
  EXPECT_THAT(granted_, ElementsAre(5000));
  inputs_.clear();
  EXPECT_EQ(admission_.get_used_bytes(kInput), 10);
}

TEST_F(BufferAdmissionTest, QueuedReadsKeepTheirReservations) {
  start_reads(30);
  for (size_t index = 0; index < 20; ++index) {
    run_for(90ms);
    ASSERT_EQ(started_.size(), index + 2);
    EXPECT_TRUE(reads_[index].accept_reply(kReplyBytes));
    reads_[index].set_bytes(0);
  }
}

TEST_F(BufferAdmissionTest, StalledReadsKeepTheirReservationsBeyondMaxReleasedBytes) {
  start_reads(30);
  run_for(5s);
  EXPECT_EQ(started_.size(), 2 + 12);
  reads_[0].set_bytes(0);
  run_for(5s);
  EXPECT_EQ(started_.size(), 2 + 12 + 1);
}

TEST_F(BufferAdmissionTest, LateReplyNeverOverdrawsTheBudget) {
  start_reads(4);
  run_for(1s);
  EXPECT_THAT(started_, ElementsAre(0, 1, 2, 3));
  EXPECT_FALSE(reads_[0].accept_reply(kReplyBytes));
  reads_[0].repeat_read(now_);
  EXPECT_EQ(admission_.get_used_bytes(kOutput), 800);

  run_for(1s);
  EXPECT_THAT(started_, ElementsAre(0, 1, 2, 3, 0));
  EXPECT_TRUE(reads_[1].accept_reply(kReplyBytes));
  EXPECT_FALSE(reads_[2].accept_reply(kReplyBytes));
  reads_[2].repeat_read(now_);

  // A repeated read keeps its reservation, however long it takes.
  run_for(1s);
  EXPECT_EQ(started_.size(), 5);
  EXPECT_TRUE(reads_[0].accept_reply(kReplyBytes));
}

TEST_F(BufferAdmissionTest, ChargeForAStalledShardEndsWithItsProgress) {
  BufferAdmission admission({.input_bytes = size_t{12} * 4096}, [] { return size_t{0}; }, nullptr);
  std::array<MonotonicTime, 2> progress_times{now_, now_};
  const auto is_admitted = [&](uint16_t shard) {
    return !admission.admit_shard_request(
        ShardId(shard), 1024, now_, [&](ShardId id) { return now_ - progress_times[id.value]; });
  };
  for (int count = 0; count < 10; ++count) EXPECT_TRUE(is_admitted(0));
  now_ += 3s;
  EXPECT_TRUE(is_admitted(0) && is_admitted(0));
  EXPECT_FALSE(is_admitted(1));
  now_ += 1s;
  progress_times[0] = now_;
  EXPECT_TRUE(is_admitted(1) && is_admitted(1));
  EXPECT_FALSE(is_admitted(1));
}

TEST_F(BufferAdmissionTest, RandomReadsStayWithinBothPoolsAndAllEnd) {
  constexpr size_t kReadCount = 40;
  std::mt19937_64 random(1);
  enum class State : uint8_t { kIdle, kWaiting, kRunning };
  std::vector states(kReadCount, State::kIdle);
  for (size_t index = 0; index < kReadCount; ++index) reads_.emplace_back(admission_);
  size_t repeat_count = 0;
  const auto answer_read = [&](size_t index) {
    if (states[index] != State::kRunning) return;
    states[index] = reads_[index].accept_reply(random() % 600) ? State::kIdle : State::kWaiting;
    if (states[index] == State::kIdle) return reads_[index].set_bytes(0);
    ++repeat_count;
    reads_[index].repeat_read(now_);
  };
  for (int step = 0; step < 20'000; ++step) {
    const size_t index = random() % kReadCount;
    if (states[index] == State::kIdle) {
      states[index] = State::kWaiting;
      reads_[index].run_when_granted(1 + random() % 600, now_,
                                     [&states, index] { states[index] = State::kRunning; });
    } else {
      answer_read(index);
    }
    run_for(1ms * static_cast<int>(random() % 100));
    ASSERT_LE(admission_.get_used_bytes(kOutput), 1200);
    ASSERT_LE(admission_.get_used_bytes(kStalledReads), 4800);
  }
  for (size_t round = 0; round < 2 * kReadCount; ++round) {
    for (size_t index = 0; index < kReadCount; ++index) answer_read(index);
    run_for(10ms);
  }
  EXPECT_THAT(states, testing::Each(State::kIdle));
  EXPECT_GT(repeat_count, 0);
  EXPECT_EQ(admission_.get_used_bytes(kOutput) + admission_.get_used_bytes(kStalledReads), 0);
}

}  // namespace
}  // namespace subspace
