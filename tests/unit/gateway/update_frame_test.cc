#include "gateway/connection/update_frame.h"

#include <random>

#include <gtest/gtest.h>

#include "subspace/v1/frame.pb.h"

namespace subspace {
namespace {

// Each integer has a random width, and is often zero, so that its field is absent.
v1::ClientFrame generate_frame(std::mt19937_64& random, int update_count) {
  const auto draw = [&] {
    return random() % 4 == 0 ? 0 : static_cast<int64_t>(random()) >> random() % 64;
  };
  const auto draw_small = [&] { return static_cast<int32_t>(draw()); };
  v1::ClientFrame frame;
  for (int index = 0; index < update_count; ++index) {
    const std::string payload(random() % 3 * 70, 'x');
    VesselUpdate update{.vessel = VesselId(draw()),
                        .motion = {UniverseTime(draw()),
                                   {draw(), draw(), draw()},
                                   {draw(), draw(), draw()},
                                   {draw_small(), draw_small(), draw_small()},
                                   BodyId(draw()),
                                   draw() != 0},
                        .payload = payload};
    update.update_number = draw();
    update.expected_sequence = draw();
    update.attitude = draw();
    v1::Request& request = *frame.add_requests();
    request.set_request_id(draw());
    encode_update(update, *request.mutable_update());
  }
  return frame;
}

void expect_equal_to_protobuf(const std::string& bytes, const std::vector<UpdateRequest>& updates) {
  v1::ClientFrame expected;
  ASSERT_TRUE(expected.ParseFromString(bytes));
  ASSERT_EQ(std::ssize(updates), expected.requests_size());
  for (int index = 0; index < expected.requests_size(); ++index) {
    EXPECT_EQ(updates[index].request_id, expected.requests(index).request_id());
    EXPECT_TRUE(updates[index].update == decode_update(expected.requests(index).update()));
  }
}

TEST(UpdateFrameTest, AgreesWithProtobufOnValidAndCorruptedFrames) {
  std::mt19937_64 random(1);
  std::vector<UpdateRequest> updates;
  for (int step = 0; step < 5000; ++step) {
    std::string bytes = generate_frame(random, 1 + step % 3).SerializeAsString();
    ASSERT_TRUE(parse_update_frame(bytes, 3, updates));
    expect_equal_to_protobuf(bytes, updates);
    EXPECT_FALSE(parse_update_frame(bytes.substr(0, bytes.size() - 1), 3, updates));

    bytes[random() % bytes.size()] = static_cast<char>(random());
    if (parse_update_frame(bytes, 3, updates)) expect_equal_to_protobuf(bytes, updates);
  }
}

TEST(UpdateFrameTest, DeclinesOtherRequestsLoginsAndTooManyUpdates) {
  std::mt19937_64 random(1);
  std::vector<UpdateRequest> updates;
  v1::ClientFrame frame = generate_frame(random, 2);
  EXPECT_FALSE(parse_update_frame(frame.SerializeAsString(), 1, updates));
  frame.add_requests()->mutable_stop_warp();
  EXPECT_FALSE(parse_update_frame(frame.SerializeAsString(), 3, updates));
  frame.mutable_requests()->RemoveLast();
  frame.mutable_login();
  EXPECT_FALSE(parse_update_frame(frame.SerializeAsString(), 3, updates));
}

}  // namespace
}  // namespace subspace
