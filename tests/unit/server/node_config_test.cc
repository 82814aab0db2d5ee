#include "server/node_config.h"

#include "config/text_file.h"
#include "server/credentials.h"
#include "support/status_matchers.h"
#include "support/temporary_directory.h"

namespace subspace {
namespace {

StatusOr<NodeConfig> load_config(std::vector<std::string> overrides) {
  overrides.insert(overrides.begin(),
                   {"node_id=1", "data_directory=data", "tokens.key_files=['token.key']"});
  return load_node_config({.overrides = overrides});
}

TEST(NodeConfig, DefaultsToLoopback) {
  const NodeConfig config = load_config({}).value();
  EXPECT_EQ(config.client.advertised_address, "127.0.0.1:7400");
  EXPECT_EQ(config.node.mesh.listen_address, "127.0.0.1:7401");
  EXPECT_EQ(config.admin.listen_address, "127.0.0.1:7402");
}

TEST(NodeConfig, HasNoDefaultSecret) {
  EXPECT_THAT(load_node_config({.overrides = {"node_id=1", "data_directory=data"}}).status(),
              FailsWith("there is no default secret"));
}

TEST(NodeConfig, OtherAddressesRequireTlsOrProxy) {
  for (const std::string key :
       {"client.listen", "client.websocket_listen", "peer.listen", "admin.listen"}) {
    const std::string listen = key + "=192.0.2.1:7000";
    const std::string table = key.substr(0, key.find('.'));
    EXPECT_THAT(load_config({listen}).status(), FailsWith("is not a loopback address")) << key;
    SUBSPACE_EXPECT_OK(load_config({listen, table + ".behind_tls_proxy=true"}).status());
  }
}

TEST(NodeConfig, RejectsInconsistentKeys) {
  const std::pair<std::vector<std::string>, const char*> cases[] = {
      {{"peer.certificate_file=a", "peer.private_key_file=b"}, "peer.ca_file is required"},
      {{"client.certificate_file=a"}, "client.private_key_file is required"},
      {{"client.listen=0.0.0.0:1", "client.behind_tls_proxy=true"}, "client.advertise must be"},
      {{"admin.listen=localhost"}, "must be host:port"},
      {{"peer.address_overrides.two=127.0.0.1:1"}, "two is not a node id"},
      {{"log_level=verbose"}, "log_level \"verbose\" must be"},
      {{"node_id=4000000000"}, "node_id 4000000000 is outside"},
      {{"advertise_host=a:1"}, "must be a host name"},
      {{"client.proxy_protocol_from=['10.0.0.0/33']"}, "needs a prefix length from 0 to 32"},
      {{"node_id=0"}, "node_id 0 is outside"}};
  for (const auto& [overrides, expected] : cases) {
    EXPECT_THAT(load_config(overrides).status(), FailsWith(expected));
  }
}

TEST(NodeConfig, VariablesSetAnyKeyAndYieldToFlags) {
  NodeConfigSource source{
      .overrides = {"data_directory=data", "tokens.key_files=['token.key']", "machine=flag"},
      .variables = {"SUBSPACE__NODE_ID=7", "SUBSPACE__MACHINE=variable",
                    "SUBSPACE__ADVERTISE_HOST=fd00::7", "SUBSPACE__CLIENT__ADVERTISE=play:443"}};
  const NodeConfig config = load_node_config(source).value();
  EXPECT_EQ(config.node.mesh.local_node, NodeId(7));
  EXPECT_EQ(config.node.machine, "flag");
  EXPECT_EQ(config.peer.advertised_address, "[fd00::7]:7401");
  EXPECT_EQ(config.client.advertised_address, "play:443");
  source.variables.emplace_back("SUBSPACE__PEER__SEED=a:1");
  EXPECT_THAT(load_node_config(source).status(),
              FailsWith("environment variable SUBSPACE__PEER__SEED: unknown key \"peer.seed\""));
}

TEST(NodeConfig, OnlyAGatewayWithSeedsNeedsNoId) {
  NodeConfigSource source{.overrides = {"data_directory=data", "tokens.key_files=['token.key']"}};
  EXPECT_THAT(load_node_config(source).status(), FailsWith("node_id is required"));
  source.overrides.emplace_back("gateway_only=true");
  EXPECT_THAT(load_node_config(source).status(), FailsWith("peer.seeds is required"));
  source.overrides.emplace_back("peer.seeds=['data:7401']");
  SUBSPACE_EXPECT_OK(load_node_config(source).status());
  source.overrides.emplace_back("advertise_host=192.0.2.1");
  EXPECT_THAT(load_node_config(source).status(), FailsWith("cluster_name is required"));
}

TEST(Credentials, FailedReloadChangesNothing) {
  const TemporaryDirectory directory;
  NodeConfig config{.token_key_files = {directory.get_path() / "old.key"}};
  SUBSPACE_ASSERT_OK(write_text_file(config.token_key_files[0], TokenKey::generate_secret()));
  Credentials credentials;
  SUBSPACE_ASSERT_OK(credentials.load_files(config));
  const std::string token = credentials.tokens.keys[0].sign_token({PlayerId(1)}, 1h).value();

  config.token_key_files = {directory.get_path() / "new.key"};
  SUBSPACE_ASSERT_OK(write_text_file(config.token_key_files[0], "short"));
  EXPECT_THAT(credentials.load_files(config), FailsWith("new.key: a token key is"));
  SUBSPACE_EXPECT_OK(credentials.tokens.verify_token(token).status());
}

TEST(CredentialsTest, SecretOfPlayersSignsOperatorTokensOnlyOnALocalNode) {
  const TemporaryDirectory directory;
  NodeConfig config{.token_key_files = {directory.get_path() / "token.key"}};
  SUBSPACE_ASSERT_OK(write_text_file(config.token_key_files[0], TokenKey::generate_secret()));
  const std::string token =
      read_token_key(config.token_key_files[0])->sign_token(Identity::make_operator(), 1h).value();
  const auto verify_token = [&](const NodeConfig& changed_config) {
    Credentials credentials;
    SUBSPACE_EXPECT_OK(credentials.load_files(changed_config));
    return credentials.tokens.verify_token(token).status();
  };
  SUBSPACE_EXPECT_OK(verify_token(config));
  std::vector<NodeConfig> public_configs(4, config);
  public_configs[0].client.listen_address = "0.0.0.0:7400";
  public_configs[1].client.advertised_address = "play.example.com:7400";
  public_configs[2].admin.is_behind_tls_proxy = true;
  public_configs[3].websocket_address = "[::]:7403";
  for (const NodeConfig& public_config : public_configs) {
    EXPECT_THAT(verify_token(public_config), FailsWith("tokens.operator_key_files"));
  }
}

}  // namespace
}  // namespace subspace
