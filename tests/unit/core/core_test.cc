#include "subspace_core.h"

#include <random>

#include <gmock/gmock.h>
#include <google/protobuf/util/message_differencer.h>

#include "common/bytes.h"
#include "model/protocol.h"
#include "model/welcome.h"
#include "subspace/core/core.pb.h"

namespace subspace {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using google::protobuf::util::MessageDifferencer;
using testing::HasSubstr;

// Sets about half of the fields, so that every type and every message of the protocol occurs.
void fill_randomly(Message& message, std::mt19937_64& random) {
  const auto& reflection = *message.GetReflection();
  for (int index = 0; index < message.GetDescriptor()->field_count(); ++index) {
    const FieldDescriptor* field = message.GetDescriptor()->field(index);
    const auto* oneof = field->real_containing_oneof();
    if (random() % (oneof == nullptr ? 2 : oneof->field_count()) != 0) continue;
    for (uint64_t count = field->is_repeated() ? random() % 4 : 1; count > 0; --count) {
      const uint64_t bits = random() % 8 == 0 ? 0 : random() >> random() % 64 ^ -(random() % 2);
#define SET_FIELD(Type, value)                                           \
  field->is_repeated() ? reflection.Add##Type(&message, field, (value))  \
                       : reflection.Set##Type(&message, field, (value)); \
  break
      switch (field->cpp_type()) {
        case FieldDescriptor::CPPTYPE_INT32:
          SET_FIELD(Int32, static_cast<int32_t>(bits));
        case FieldDescriptor::CPPTYPE_INT64:
          SET_FIELD(Int64, static_cast<int64_t>(bits));
        case FieldDescriptor::CPPTYPE_UINT32:
          SET_FIELD(UInt32, static_cast<uint32_t>(bits));
        case FieldDescriptor::CPPTYPE_UINT64:
          SET_FIELD(UInt64, bits);
        case FieldDescriptor::CPPTYPE_DOUBLE:
          SET_FIELD(Double, static_cast<double>(bits) / 7);
        case FieldDescriptor::CPPTYPE_BOOL:
          SET_FIELD(Bool, bits % 2 == 1);
        case FieldDescriptor::CPPTYPE_ENUM:
          SET_FIELD(EnumValue, static_cast<int>(bits % 40) - 3);
        case FieldDescriptor::CPPTYPE_STRING:
          SET_FIELD(String, std::string(bits % 200, 'a') + "é🚀");
        default:
          fill_randomly(field->is_repeated() ? *reflection.AddMessage(&message, field)
                                             : *reflection.MutableMessage(&message, field),
                        random);
      }
#undef SET_FIELD
    }
  }
}

// The library has its own message code. The other end here is libprotobuf.
class CoreTest : public testing::Test {
 protected:
  ~CoreTest() override { subspace_destroy(client_); }

  void create_client(const std::vector<std::string>& urls) {
    core::Options options;
    options.mutable_urls()->Add(urls.begin(), urls.end());
    options.set_random_seed(1);
    const std::string bytes = options.SerializeAsString();
    subspace_destroy(client_);
    client_ = subspace_create(bytes.data(), bytes.size(), now_ms_);
  }

  void log_in(const std::string& url) {
    create_client({url});
    EXPECT_EQ(poll_client().commands(0).open_url(), url);
    subspace_report_open(client_, 1);
    v1::ServerFrame frame;
    append_bodies(SolarSystem::get_built_in(), *frame.mutable_welcome());
    receive_bytes(url.starts_with("ws") ? frame.SerializeAsString() : add_length(frame));
    ASSERT_TRUE(poll_client().events(0).has_welcome());
  }

  core::Output poll_client() {
    const uint32_t size = subspace_poll(client_, now_ms_);
    core::Output output;
    EXPECT_TRUE(output.ParseFromArray(subspace_get_result(client_), static_cast<int>(size)));
    return output;
  }

  // Returns the time until the client gives up its connection.
  double wait_for_close_command() {
    const double start_ms = now_ms_;
    for (core::Output output = poll_client();; output = poll_client()) {
      for (const core::Command& command : output.commands()) {
        if (command.has_close()) return now_ms_ - start_ms;
      }
      now_ms_ = output.next_poll_ms();
    }
  }

  void send_bytes(uint32_t tag, std::string_view request) {
    subspace_send(client_, tag, request.data(), request.size(), now_ms_);
  }
  void receive_bytes(std::string_view bytes) {
    subspace_receive(client_, 1, bytes.data(), bytes.size(), now_ms_);
  }
  static std::string add_length(const Message& frame) {
    std::string bytes;
    append_big_endian<uint32_t>(bytes, frame.ByteSizeLong());
    return bytes + frame.SerializeAsString();
  }

  SubspaceClient* client_ = nullptr;
  double now_ms_ = 1000;
};

TEST_F(CoreTest, RandomRequestsAndRepliesPassUnchanged) {
  std::mt19937_64 random(1);
  for (uint32_t tag = 1; tag <= 3000; ++tag) {
    log_in("ws://node");
    v1::Request request;
    fill_randomly(request, random);
    // A field of a later protocol version.
    request.GetReflection()->MutableUnknownFields(&request)->AddFixed32(999, tag);
    send_bytes(tag, request.SerializeAsString());
    request.set_request_id(1);
    if (request.has_update()) request.mutable_update()->set_update_number(1);
    v1::ClientFrame expected;
    *expected.add_requests() = request;
    ASSERT_EQ(poll_client().commands(0).write(), expected.SerializeAsString());

    v1::ServerFrame frame;
    v1::Reply& reply = *frame.add_replies();
    fill_randomly(reply, random);
    if (reply.error().code() == v1::OUTCOME_UNKNOWN) continue;
    reply.set_request_id(1);
    receive_bytes(frame.SerializeAsString());
    reply.set_request_id(tag);
    ASSERT_TRUE(MessageDifferencer::Equals(poll_client().events(0).reply(), reply))
        << reply.DebugString();
  }
}

TEST_F(CoreTest, StreamMaySplitFramesAnywhere) {
  log_in("tcp://node:1");
  v1::ServerFrame frame;
  frame.add_chat_messages()->set_text("hello");
  const std::string bytes = add_length(frame) + add_length(v1::ServerFrame()) + add_length(frame);
  for (size_t split = 0; split <= bytes.size(); ++split) {
    receive_bytes(bytes.substr(0, split));
    receive_bytes(bytes.substr(split));
    EXPECT_EQ(poll_client().events_size(), 2);
  }
}

TEST_F(CoreTest, BadFramesEndTheConnection) {
  for (const auto& [bytes, reason] : {std::pair("\x7f\1\1\1", "exceeds max_frame_bytes"),
                                      std::pair("\0\0\0\1\xff", "not a ServerFrame")}) {
    log_in("tcp://node:1");
    receive_bytes(std::string_view(bytes, 5));
    const core::Output output = poll_client();
    EXPECT_TRUE(output.commands(0).has_close());
    EXPECT_THAT(output.events(0).connection_lost().message(), HasSubstr(reason));
  }
}

TEST_F(CoreTest, InvalidUrlsAreNamed) {
  for (const std::string url : {"node:1", "http://node:1", "tcp://node", "tcp://:1", "ws://"}) {
    create_client({url});
    EXPECT_THAT(poll_client().events(0).close().message(), HasSubstr('"' + url + '"'));
  }
  create_client({"tls://node:1", "tcp://node:2"});
  const core::Output output = poll_client();
  EXPECT_THAT(output.events(0).close().message(), HasSubstr("first URL's scheme"));
  EXPECT_TRUE(output.commands().empty());
}

TEST_F(CoreTest, MalformedRequestIsRefusedAndNotSent) {
  log_in("ws://node");
  // SendChat with a text that is not UTF-8.
  send_bytes(7, "\xc2\x02\x03\x12\x01\xff");
  const core::Output output = poll_client();
  EXPECT_TRUE(output.commands().empty());
  EXPECT_EQ(output.events(0).reply().request_id(), 7);
  EXPECT_EQ(output.events(0).reply().error().code(), v1::INVALID_ARGUMENT);
}

TEST_F(CoreTest, InvalidStateIsNotLocated) {
  log_in("ws://node");
  v1::VesselVersion version;
  version.mutable_state()->mutable_motion()->set_body_id(kEarth.value);
  for (const int64_t x_mm : {0L, 7'000'000'000L}) {
    version.mutable_state()->mutable_motion()->set_x_mm(x_mm);
    const std::string bytes = version.SerializeAsString();
    subspace_locate_version(client_, bytes.data(), bytes.size(), INT64_MAX);
    EXPECT_EQ(*static_cast<const uint64_t*>(subspace_get_result(client_)), x_mm != 0);
  }
}

TEST_F(CoreTest, OnlyAWebSocketDownloadExtendsTheSilenceTimeout) {
  v1::Request download;
  download.mutable_get_definition();
  v1::Request read;
  read.mutable_get_vessel();
  for (const auto& [url, request, expected_ms] :
       {std::tuple("ws://node", download, 4800), std::tuple("ws://node", read, 800),
        std::tuple("tcp://node:1", download, 800)}) {
    log_in(url);
    send_bytes(1, request.SerializeAsString());
    EXPECT_NEAR(wait_for_close_command(), expected_ms, 10);
  }
}

TEST(OrbitQueryTest, RandomQueriesGetAResultOrAnError) {
  std::mt19937_64 random(1);
  int answer_count = 0;
  for (int index = 0; index < 5000; ++index) {
    core::OrbitQuery query;
    fill_randomly(query, random);
    query.set_max_leg_count(query.max_leg_count() % 9);
    query.set_body_id(query.body_id() % 20);
    query.clear_system();
    append_bodies(SolarSystem::get_built_in(), *query.mutable_system());
    if (index % 2 == 0) {
      v1::Body& body = *query.mutable_system()->mutable_bodies(kEarth.value - 1);
      fill_randomly(body, random);
      body.set_body_id(kEarth.value);
      body.mutable_orbit()->set_body_id(kSun.value);
    }
    if (query.has_locate()) query.mutable_locate()->mutable_motion()->set_body_id(kEarth.value);
    if (query.has_plan_flight()) query.mutable_plan_flight()->mutable_motion()->set_body_id(1);
    if (query.has_convert_to_frame()) query.mutable_convert_to_frame()->set_body_id(kMoon.value);
    if (query.has_convert_elements()) query.mutable_convert_elements()->set_parent_id(kEarth.value);
    std::string bytes = query.SerializeAsString();
    if (index % 5 == 0) bytes.resize(random() % bytes.size());

    std::string output(subspace_query_orbit(bytes.data(), bytes.size(), nullptr, 0), '\0');
    ASSERT_EQ(subspace_query_orbit(bytes.data(), bytes.size(), output.data(), output.size()),
              output.size());
    core::OrbitResult result;
    ASSERT_TRUE(result.ParseFromString(output));
    answer_count += !result.has_error();
  }
  EXPECT_GT(answer_count, 50);
}

}  // namespace
}  // namespace subspace
