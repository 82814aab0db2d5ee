#include "cluster/peer_frame.h"
#include "model/protocol.h"
#include "process_fixture.h"

namespace subspace {
namespace {

using SecurityTest = ProcessClusterTest;

// Appends an unknown field, so that the frame has exactly `size` bytes.
std::string pad_frame(v1::ClientFrame frame, size_t size) {
  std::string& padding =
      *frame.GetReflection()->MutableUnknownFields(&frame)->AddLengthDelimited(9);
  padding.resize(size - frame.ByteSizeLong());
  while (frame.ByteSizeLong() > size) padding.pop_back();
  return frame.SerializeAsString();
}

TEST_F(SecurityTest, MalformedFrameHasNoEffectAndClosesOnlyItsConnection) {
  BlockingClient& other = create_player(2);
  const uint64_t message_count = other.send_chat(make_channel("all"), "first")->sequence();
  const std::string valid_frame =
      parse_message<v1::ClientFrame>(
          "requests <request_id: 1 send_chat <channel <name: 'all'> text: 'x'>>")
          .SerializeAsString();
  const std::string truncated_frame = valid_frame.substr(0, valid_frame.size() - 1);
  const std::string second_login = parse_message<v1::ClientFrame>("login <>").SerializeAsString();
  for (const std::string& suffix : {truncated_frame, truncated_frame + "\xff", second_login}) {
    const auto client = connect_raw_player(1);
    client->get_connection().send(valid_frame + suffix);
    EXPECT_EQ(client->wait_until_closed().code(), v1::MALFORMED_FRAME);
  }
  EXPECT_TRUE(other.get_client().is_connected());
  EXPECT_EQ(other.read_chat(make_channel("all"))->sequence(), message_count);
}

TEST_F(SecurityTest, FrameSizeIsLimitedBeforeAndAfterTheWelcome) {
  v1::ClientFrame login;
  *login.mutable_login() = make_login(1);
  auto client = open_raw_connection();
  client->get_connection().send(pad_frame(login, kMaxLoginFrameBytes + 1));
  EXPECT_THAT(client->wait_until_closed().message(), testing::ContainsRegex("16385.*16384"));

  client = open_raw_connection();
  client->get_connection().send(pad_frame(login, kMaxLoginFrameBytes));
  ASSERT_TRUE(wait_until([&] { return client->get_received().has_welcome(); }));
  const auto frame = parse_message<v1::ClientFrame>("requests <request_id: 1 track <>>");
  client->get_connection().send(pad_frame(frame, kMaxClientFrameBytes));
  ASSERT_TRUE(wait_until([&] { return client->get_received().replies_size() == 1; }));
  client->get_connection().send(pad_frame(frame, kMaxClientFrameBytes + 1));
  EXPECT_EQ(client->wait_until_closed().code(), v1::LIMIT_EXCEEDED);
}

TEST_F(SecurityTest, BadLoginCreatesNoAccount) {
  const Identity player{PlayerId(1)};
  const TokenKey foreign_key = TokenKey::parse(TokenKey::generate_secret()).value();
  const std::string valid_token = cluster_->get_directory().sign_token(player);
  for (const std::string& token :
       {std::string(), std::string("a.b.c"), foreign_key.sign_token(player, 1h).value(),
        cluster_->get_directory().sign_token(player, -1h),
        valid_token.substr(0, valid_token.rfind('.') + 1)}) {
    v1::Login login = make_login(1);
    login.set_token(token);
    EXPECT_EQ(open_raw_connection()->log_in(login).disconnect().code(), v1::UNAUTHENTICATED);
  }
  v1::Login login = make_login(1);
  login.set_protocol_version(0);
  EXPECT_EQ(open_raw_connection()->log_in(login).disconnect().code(), v1::UNSUPPORTED_VERSION);
  EXPECT_REFUSED(call_operator("get_account <player_id: 1>"), NOT_FOUND);

  login.set_protocol_version(kProtocolVersion + 1);
  EXPECT_EQ(open_raw_connection()->log_in(login).welcome().protocol_version(), kProtocolVersion);
}

TEST_F(SecurityTest, PlayerReachesNeitherTheOperatorApiNorThePeerPort) {
  EXPECT_REFUSED(create_player(1).call(v1::GetUniverseStatus()), PERMISSION_DENIED);

  const ClusterDirectory& directory = cluster_->get_directory();
  const AdminClient admin = directory.make_admin_client(NodeId(1));
  for (const std::string& token : {directory.sign_token({PlayerId(1)}), std::string()}) {
    AdminClient player = admin;
    player.token = token;
    for (const auto& [method, path, body] :
         {std::tuple("GET", "/metrics", ""), {"POST", "/v1/operator/get_universe_status", "{}"}}) {
      SUBSPACE_EXPECT_OK(admin.send_request(method, path, body).status());
      EXPECT_THAT(player.send_request(method, path, body).status(), FailsWith("token"));
    }
  }

  // The player trusts the cluster's authority, but has no certificate from it.
  RawClient peer(get_runtime(), directory.get_node(NodeId(1)).peer_address());
  peer.get_connection().send(encode_peer_hello({.node = NodeId(4), .boot_id = 1}));
  peer.wait_until_closed();
  EXPECT_EQ(peer.get_received().ByteSizeLong(), 0);
}

}  // namespace
}  // namespace subspace
