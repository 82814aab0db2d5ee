#include "net/websocket/websocket_network.h"

#include "common/bytes.h"
#include "transport_fixture.h"

namespace subspace {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// The key and its digest are the example of RFC 6455, section 1.3.
constexpr std::string_view kUpgradeRequest =
    "GET / HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
    "Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\r\n";
constexpr const char* kExpectedDigest = "s3pPLMBiTxaQ9kYGzzhZRbK+xOo=";

constexpr uint8_t kFinal = 0x80;
constexpr uint8_t kBinary = 0x02;
constexpr uint8_t kClose = 0x08;
constexpr uint8_t kPing = 0x09;
constexpr uint8_t kPong = 0x0a;

std::string encode_client_frame(uint8_t first_byte, std::string payload) {
  constexpr char kMask = 0x55;
  std::string bytes(1, static_cast<char>(first_byte));
  if (payload.size() < 126) {
    bytes.push_back(static_cast<char>(0x80 | payload.size()));
  } else {
    bytes.push_back('\xff');
    append_big_endian<uint64_t>(bytes, payload.size());
  }
  for (char& byte : payload) byte ^= kMask;
  return bytes.append(4, kMask) + payload;
}

class WebSocketTest : public TransportFixture {
 protected:
  Endpoint& upgrade_connection() {
    client_.send_bytes(kUpgradeRequest);
    return wait_for_accept();
  }

  bool wait_for_suffix(std::string_view suffix) {
    return run_until([&] { return client_.receive_bytes().ends_with(suffix); });
  }

  void send_in_pieces(std::string_view bytes, size_t piece_size) {
    for (size_t offset = 0; offset < bytes.size(); offset += piece_size) {
      client_.send_bytes(bytes.substr(offset, piece_size));
      loop_.run_once(1ms);
    }
  }

  void expect_limit_on_repeated_frame(const std::string& frame) {
    Endpoint& server = upgrade_connection();
    client_.send_bytes(encode_client_frame(kBinary, "start"));
    std::string frames;
    for (int index = 0; index < 4000; ++index) frames += frame;
    for (int index = 0; index < 1000 && !server.close_reason; ++index) {
      send_in_pieces(frames, frames.size());
    }
    EXPECT_THAT(wait_for_close(server).ToString(), HasSubstr("without data"));
  }

  RawClient client_{start_listener(*make_websocket_network(loop_, {.handshake_timeout = 60s}))};
};

TEST_F(WebSocketTest, ReassemblesFragmentsAndAnswersPings) {
  send_in_pieces(std::string(kUpgradeRequest) + encode_client_frame(kBinary, "ab") +
                     encode_client_frame(kFinal | kPing, "p") + encode_client_frame(kFinal, "c"),
                 1);
  client_.send_bytes(encode_client_frame(kFinal | kBinary, "") +
                     encode_client_frame(kFinal | kBinary, "d"));
  Endpoint& server = wait_for_accept();
  ASSERT_TRUE(wait_for_frames(server, 3));
  EXPECT_THAT(server.frames, ElementsAre("abc", "", "d"));
  server.connection->send("reply");
  EXPECT_TRUE(wait_for_suffix("\x8a\x01p\x82\x05reply"));
  EXPECT_THAT(client_.receive_bytes(), HasSubstr(kExpectedDigest));
}

TEST_F(WebSocketTest, ChangesItsLoopAfterTheFirstMessage) {
  EpollLoop& other_loop = loop_.add_sibling();
  RawClient client(start_listener(*make_websocket_network(std::vector{&loop_, &other_loop})));
  client.send_bytes(std::string(kUpgradeRequest) + encode_client_frame(kFinal | kBinary, "login"));
  Endpoint& server = wait_for_accept();
  ASSERT_TRUE(wait_for_frames(server, 1));
  ASSERT_TRUE(server.connection->detach_from_loop());
  server.connection->attach_to_loop(1);
  server.connection->set_handler(server, kTestMaxFrameBytes);

  const std::string message(70'000, 'x');
  client.send_bytes(encode_client_frame(kFinal | kBinary, message));
  run_for(20ms);
  EXPECT_EQ(server.frames.size(), 1);
  ASSERT_TRUE(run_until([&] {
    other_loop.run_once(0s);
    return server.frames.size() == 2;
  }));
  EXPECT_EQ(server.frames[1], message);
}

TEST_F(WebSocketTest, CarriesLongMessages) {
  Endpoint& server = upgrade_connection();
  const std::string message(300'000, 'x');
  send_in_pieces(encode_client_frame(kFinal | kBinary, message), 10'000);
  ASSERT_TRUE(wait_for_frames(server, 1));
  EXPECT_TRUE(server.frames[0] == message);
  server.connection->send(message);
  EXPECT_TRUE(wait_for_suffix(message));
}

TEST_F(WebSocketTest, OversizedMessageLeavesSendUsable) {
  Endpoint& server = upgrade_connection();
  server.connection->set_handler(server, 3);
  client_.send_bytes(encode_client_frame(kFinal | kBinary, "four"));
  EXPECT_TRUE(absl::IsResourceExhausted(wait_for_close(server)));
  server.connection->send("limit");
  server.connection.reset();
  EXPECT_TRUE(wait_for_suffix("\x82\x05limit\x88\x02\x03\xf1"));
}

TEST_F(WebSocketTest, UnfinishedLongMessageIsReportedWithTheSizeLimit) {
  const Endpoint& server = upgrade_connection();
  client_.send_bytes(encode_client_frame(kBinary, std::string(2 * kLongFrameBytes, 'x')));
  ASSERT_TRUE(run_until([&] { return server.long_frame_bytes != 0; }));
  EXPECT_EQ(server.long_frame_bytes, kTestMaxFrameBytes);
}

TEST_F(WebSocketTest, UnfragmentedLongMessageIsReportedWithItsSize) {
  const Endpoint& server = upgrade_connection();
  const std::string message(3 * kLongFrameBytes, 'x');
  client_.send_bytes(encode_client_frame(kFinal | kBinary, message).substr(0, 2 * kLongFrameBytes));
  ASSERT_TRUE(run_until([&] { return server.long_frame_bytes != 0; }));
  EXPECT_EQ(server.long_frame_bytes, message.size());
}

TEST_F(WebSocketTest, PingBetweenFragmentsDoesNotDetermineTheMessageSize) {
  const Endpoint& server = upgrade_connection();
  client_.send_bytes(encode_client_frame(kBinary, std::string(2 * kLongFrameBytes, 'x')));
  send_in_pieces(encode_client_frame(kFinal | kPing, "p"), 1);
  ASSERT_TRUE(wait_for_suffix("\x8a\x01p"));
  EXPECT_EQ(server.long_frame_bytes, kTestMaxFrameBytes);
}

TEST_F(WebSocketTest, IncompletePingDoesNotDetermineTheMessageSize) {
  const Endpoint& server = upgrade_connection();
  // A first fragment with a 16-bit length, which is short enough to arrive in one read with the
  // ping.
  std::string bytes = "\x02\xfe";
  append_big_endian<uint16_t>(bytes, kLongFrameBytes + 1);
  bytes +=
      "mask" + std::string(kLongFrameBytes + 1, 'x') + encode_client_frame(kFinal | kPing, "p");
  bytes.pop_back();
  client_.send_bytes(bytes);
  ASSERT_TRUE(run_until([&] { return server.long_frame_bytes != 0; }));
  EXPECT_EQ(server.long_frame_bytes, kTestMaxFrameBytes);
}

TEST_F(WebSocketTest, LimitsPings) {
  expect_limit_on_repeated_frame(encode_client_frame(kFinal | kPing, "p"));
}

TEST_F(WebSocketTest, LimitsPongs) {
  expect_limit_on_repeated_frame(encode_client_frame(kFinal | kPong, ""));
}

TEST_F(WebSocketTest, LimitsEmptyFragments) {
  expect_limit_on_repeated_frame(encode_client_frame(0, ""));
}

TEST_F(WebSocketTest, ShortAndEmptyMessagesAreNoOverhead) {
  Endpoint& server = upgrade_connection();
  std::string frames;
  for (int index = 0; index < 1000; ++index) {
    frames += encode_client_frame(kBinary, "a") + encode_client_frame(kFinal, "") +
              encode_client_frame(kFinal | kBinary, "") +
              encode_client_frame(kFinal | kBinary, std::string(100, 'x'));
  }
  send_in_pieces(frames, 13);
  EXPECT_TRUE(wait_for_frames(server, 3000));
}

TEST_F(WebSocketTest, EchoesTheCloseFrame) {
  Endpoint& server = upgrade_connection();
  client_.send_bytes(encode_client_frame(kFinal | kClose, "\x03\xe8"));
  EXPECT_TRUE(absl::IsUnavailable(wait_for_close(server)));
  EXPECT_TRUE(wait_for_suffix("\x88\x02\x03\xe8"));
}

TEST_F(WebSocketTest, UnmaskedFrameClosesTheConnection) {
  Endpoint& server = upgrade_connection();
  client_.send_bytes("\x82\x01x");
  EXPECT_FALSE(wait_for_close(server).ok());
  EXPECT_TRUE(server.frames.empty());
}

std::string make_upgrade_request(size_t size) {
  std::string request(kUpgradeRequest.substr(0, kUpgradeRequest.size() - 2));
  request.append("Cookie: ").resize(size - 4, 'x');
  return request + "\r\n\r\n";
}

TEST_F(WebSocketTest, UpgradeRequestMayHoldALongCookie) {
  client_.send_bytes(make_upgrade_request(size_t{16} << 10) +
                     encode_client_frame(kFinal | kBinary, "a"));
  EXPECT_TRUE(wait_for_frames(wait_for_accept(), 1));
}

TEST_F(WebSocketTest, OversizedUpgradeRequestIsRefused) {
  send_in_pieces(make_upgrade_request((size_t{16} << 10) + 1), 1000);
  ASSERT_TRUE(run_until([&] { return client_.is_closed(); }));
  EXPECT_TRUE(accepted_.empty());
}

TEST_F(WebSocketTest, PlainHttpRequestIsRefused) {
  client_.send_bytes("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n");
  ASSERT_TRUE(run_until([&] { return client_.is_closed(); }));
  EXPECT_THAT(client_.receive_bytes(), HasSubstr("400 Bad Request"));
  EXPECT_TRUE(accepted_.empty());
}

TEST_F(WebSocketTest, ConnectIsUnimplemented) {
  const Endpoint client(make_websocket_network(loop_)->connect(listener_->get_address()));
  EXPECT_TRUE(absl::IsUnimplemented(wait_for_close(client)));
}

}  // namespace
}  // namespace subspace
