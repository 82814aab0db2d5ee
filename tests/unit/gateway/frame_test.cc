#include <gtest/gtest.h>

#include "gateway/connection/frame_codec.h"
#include "gateway/connection/frame_scheduler.h"
#include "support/simulated_machine.h"

namespace subspace {
namespace {

TEST(FrameCodec, AssemblesFieldsIntoOneServerFrame) {
  v1::Reply reply;
  reply.mutable_write()->set_sequence(4);
  std::string bytes;
  append_reply_field(300, reply, bytes);
  append_time_field(kMaxUniverseTime, bytes);
  append_reply_field(301, {}, bytes);

  v1::ServerFrame frame;
  ASSERT_TRUE(frame.ParseFromString(bytes));
  EXPECT_EQ(frame.universe_time(), kMaxUniverseTime.value);
  ASSERT_EQ(frame.replies_size(), 2);
  EXPECT_EQ(frame.replies(0).request_id(), 300U);
  EXPECT_EQ(frame.replies(0).write().sequence(), 4U);
  EXPECT_EQ(frame.replies(1).request_id(), 301U);
}

TEST(FrameCodec, DropsNestedUnknownFields) {
  v1::ClientFrame sent;
  v1::AccessPolicy& access = *sent.add_requests()->mutable_set_access()->mutable_access();
  // Field 1 is a message, so a varint with that number is unknown too.
  access.GetReflection()->MutableUnknownFields(&access)->AddVarint(1, 5);
  v1::ClientFrame parsed;
  EXPECT_FALSE(parse_client_frame(sent.SerializeAsString(), 100, parsed));
  EXPECT_EQ(parsed.requests(0).set_access().access().ByteSizeLong(), 0U);
}

TEST(FrameCodec, CountsNestedFieldsAgainstTheLimit) {
  v1::ClientFrame sent;
  v1::SetOffers& offers = *sent.add_requests()->mutable_set_offers();
  for (int index = 0; index < 98; ++index) offers.add_offers();
  v1::ClientFrame parsed;
  EXPECT_FALSE(parse_client_frame(sent.SerializeAsString(), 100, parsed));
  EXPECT_EQ(parse_client_frame(sent.SerializeAsString(), 99, parsed)->code(), v1::LIMIT_EXCEEDED);
  EXPECT_EQ(parse_client_frame(sent.SerializeAsString().substr(0, 50), 100, parsed)->code(),
            v1::MALFORMED_FRAME);
}

TEST(FrameCodec, CountsPackedNumbersAgainstTheLimit) {
  v1::ClientFrame sent;
  v1::AccessPolicy& access = *sent.add_requests()->mutable_set_access()->mutable_access();
  access.mutable_docking()->mutable_player_ids()->Resize(96 * 8, 1);
  v1::ClientFrame parsed;
  const Refusal refusal = parse_client_frame(sent.SerializeAsString(), 100, parsed);
  ASSERT_TRUE(refusal);
  EXPECT_EQ(refusal->code(), v1::LIMIT_EXCEEDED);
  EXPECT_FALSE(parse_client_frame(sent.SerializeAsString(), 101, parsed));
}

TEST(FrameCodec, RefusesATagThatTheParserWouldTruncate) {
  v1::Request request;
  for (int index = 0; index < 200; ++index) request.mutable_set_offers()->add_offers();
  std::string frame;
  append_varint(frame, uint64_t{1} << 32 | v1::ClientFrame::kRequestsFieldNumber << 3 | 2);
  append_length_prefixed(frame, request.SerializeAsString());
  v1::ClientFrame parsed;
  const Refusal refusal = parse_client_frame(frame, 100, parsed);
  ASSERT_TRUE(refusal);
  EXPECT_EQ(refusal->code(), v1::MALFORMED_FRAME);
  EXPECT_EQ(parsed.requests_size(), 0);
}

struct CountingSender : FrameSender {
  using FrameSender::FrameSender;
  void send_frame(MonotonicTime /*now*/) override { ++frame_count; }
  int frame_count = 0;
};

class FrameSchedulerTest : public testing::Test {
 protected:
  Simulation simulation{1};
  SimulatedMachine machine{simulation, "node1"};
  FrameScheduler scheduler{machine.get_loop(), 50ms, 350ms};
  CountingSender sender{scheduler};
};

TEST_F(FrameSchedulerTest, DeliveriesShareOneFrameAtTheFirstDeadline) {
  scheduler.schedule_frame(sender, Urgency::kDelivery);
  simulation.run_for(40ms);
  scheduler.schedule_frame(sender, Urgency::kDelivery);
  scheduler.schedule_frame(sender, scheduler.spread_chat_deadlines(true, 1).latest);
  EXPECT_EQ(sender.frame_count, 0);
  simulation.run_for(12ms);
  EXPECT_EQ(sender.frame_count, 1);
  simulation.run_for(1s);
  EXPECT_EQ(sender.frame_count, 1);
}

TEST_F(FrameSchedulerTest, ABatchAssemblesEachFrameInItsOwnBufferBeforeItSendsAny) {
  struct LoggingSender : FrameSender {
    LoggingSender(FrameScheduler& scheduler, std::string& output)
        : FrameSender(scheduler), log(output) {}
    void assemble_frame(MonotonicTime /*now*/, std::string& buffer) override {
      frame = &buffer.assign(std::to_string(get_sender_index()));
      log += "a";
    }
    void send_frame(MonotonicTime /*now*/) override { log += *frame; }

    std::string& log;
    const std::string* frame = nullptr;
  };
  std::string log;
  std::deque<LoggingSender> senders;
  for (int count = 0; count < 3; ++count)
    scheduler.schedule_frame(senders.emplace_back(scheduler, log), Urgency::kImmediate);
  simulation.run_for(1ms);
  EXPECT_EQ(log, "aaa123");
}

TEST_F(FrameSchedulerTest, PostedTasksRunAfterEachSliceOf64DueFrames) {
  // Like a UDP socket, it posts a flush with its first frame.
  struct Socket {
    EventLoop& loop;
    int queued_count = 0;
    std::vector<int> flushed_counts;
  };
  struct QueueingSender : FrameSender {
    QueueingSender(FrameScheduler& scheduler, Socket& output)
        : FrameSender(scheduler), socket(output) {}
    void send_frame(MonotonicTime /*now*/) override {
      if (socket.queued_count++ > 0) return;
      socket.loop.post(
          [this] { socket.flushed_counts.push_back(std::exchange(socket.queued_count, 0)); });
    }

    Socket& socket;
  };
  Socket socket{machine.get_loop()};
  std::deque<QueueingSender> senders;
  for (int count = 0; count < 150; ++count)
    scheduler.schedule_frame(senders.emplace_back(scheduler, socket), Urgency::kDelivery);
  simulation.run_for(100ms);
  EXPECT_EQ(socket.flushed_counts, (std::vector{64, 64, 22}));
}

TEST_F(FrameSchedulerTest, OlderDeliveryAdvancesTheDeadline) {
  scheduler.schedule_delivery(sender.get_sender_index(), {0ms});
  simulation.run_for(5ms);
  scheduler.schedule_delivery(sender.get_sender_index(), {20ms});
  simulation.run_for(27ms);
  EXPECT_EQ(sender.frame_count, 0);
  simulation.run_for(5ms);
  EXPECT_EQ(sender.frame_count, 1);
  simulation.run_for(1s);
  EXPECT_EQ(sender.frame_count, 1);
}

TEST_F(FrameSchedulerTest, OverdueDeliveryStillWaitsHalfTheDelay) {
  scheduler.schedule_delivery(sender.get_sender_index(), {1s});
  simulation.run_for(22ms);
  EXPECT_EQ(sender.frame_count, 0);
  simulation.run_for(5ms);
  EXPECT_EQ(sender.frame_count, 1);
}

TEST_F(FrameSchedulerTest, ABroadcastIsSpreadBeforeItsDeadline) {
  std::deque<CountingSender> readers;
  const DeadlineSeries deadlines = scheduler.spread_chat_deadlines(true, 1000);
  for (size_t index = 0; index < 1000; ++index) {
    scheduler.schedule_frame(readers.emplace_back(scheduler), deadlines.get_deadline(index));
  }
  int64_t sent_count = 0;
  for (int step = 0; step < 71; ++step) {
    simulation.run_for(5ms);
    const int64_t count = std::ranges::count(readers, 1, &CountingSender::frame_count);
    EXPECT_LE(count - std::exchange(sent_count, count), 80);
  }
  EXPECT_EQ(sent_count, 1000);
}

TEST_F(FrameSchedulerTest, ChatDeadlinesFitHalfTheDeliveryDelay) {
  const MonotonicTime now = machine.get_loop().get_time();
  for (const size_t reader_count : {1, 10, 5000}) {
    const DeadlineSeries deadlines = scheduler.spread_chat_deadlines(false, reader_count);
    EXPECT_EQ(deadlines.get_deadline(0), now + 25ms);
    EXPECT_GT(deadlines.get_deadline(reader_count - 1), now + (reader_count > 10 ? 6ms : 24ms));
  }
}

TEST_F(FrameSchedulerTest, EachDeadlineIsServedOnceAndOnTimeHoweverDistant) {
  const MonotonicTime start_time = machine.get_loop().get_time();
  const auto get_delay = [](int index) { return (index * 37 % 3000 - 600) * 1ms; };
  std::deque<CountingSender> senders;
  for (int index = 0; index < 400; ++index) {
    scheduler.schedule_frame(senders.emplace_back(scheduler),
                             start_time + get_delay(index) + 512ms);
    scheduler.schedule_frame(senders.back(), start_time + get_delay(index));
  }
  for (Duration elapsed = 10ms; elapsed < 4s; elapsed += 10ms) {
    simulation.run_for(10ms);
    for (int index = 0; index < 400; ++index) {
      if (std::chrono::abs(get_delay(index) - elapsed) <= 3ms) continue;
      ASSERT_EQ(senders[index].frame_count, get_delay(index) < elapsed ? 1 : 0) << index;
    }
  }
}

TEST_F(FrameSchedulerTest, ANewSenderInheritsNoFrameOfADestroyedOne) {
  for (const Urgency urgency : {Urgency::kImmediate, Urgency::kDelivery}) {
    scheduler.schedule_frame(CountingSender(scheduler), urgency);
    const auto successor = std::make_unique<CountingSender>(scheduler);
    simulation.run_for(1s);
    EXPECT_EQ(successor->frame_count, 0);
  }
}

TEST_F(FrameSchedulerTest, AcknowledgementCarriesPendingOutput) {
  scheduler.schedule_frame(sender, Urgency::kDelivery);
  scheduler.schedule_frame(sender, Urgency::kImmediate);
  simulation.run_for(1ms);
  EXPECT_EQ(sender.frame_count, 1);
  simulation.run_for(1s);
  EXPECT_EQ(sender.frame_count, 1);
}

TEST_F(FrameSchedulerTest, DeliveryNeverPostponesAnEarlierDeadline) {
  scheduler.schedule_frame(sender, scheduler.spread_chat_deadlines(true, 1).latest);
  simulation.run_for(340ms);
  scheduler.schedule_frame(sender, Urgency::kDelivery);
  simulation.run_for(12ms);
  EXPECT_EQ(sender.frame_count, 1);
}

}  // namespace
}  // namespace subspace
