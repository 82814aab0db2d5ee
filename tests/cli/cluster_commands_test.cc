#include <csignal>

#include "cli/cli_fixture.h"
#include "config/text_file.h"
#include "config/toml_reader.h"
#include "deployment/cluster_calls.h"
#include "net/address.h"
#include "support/sample_vessel.h"

namespace subspace {
namespace {

using testing::HasSubstr;

Status wait_until_stopped(const ClusterDirectory& directory) {
  return retry_until_available(60s, [&] {
    const bool is_running = find_cluster_member(directory.make_admin_clients()).ok();
    return is_running ? absl::UnavailableError("a node still runs") : absl::OkStatus();
  });
}

TEST_F(Cli, UpServesPlayersAndKeepsDataAcrossRestarts) {
  const std::string log_file = get_path("up.log");
  const std::vector<std::string> arguments = {"cluster",       "up",        "--data-directory",
                                              get_path("a b"), "--setting", "shard_count=6"};
  auto process = spawn_program(arguments, log_file);
  SUBSPACE_ASSERT_OK(wait_for_text(log_file, "The cluster is ready."));
  EXPECT_THAT(run_program(arguments).status(), FailsWith("already running"));

  const ClusterDirectory directory = ClusterDirectory::open(get_path("a b")).value();
  std::string token = run_program({"token", "--cluster", get_path("a b"), "--player", "7"}).value();
  token.pop_back();
  const auto player = connect_client(directory, token);
  EXPECT_EQ(player->get_player_id(), PlayerId(7));
  const VesselId vessel = player->launch(make_landed_vessel()).value();
  player->set_focus(vessel).value();
  EXPECT_TRUE(
      player->wait_until([&] { return player->get_view().find_vessel(vessel) != nullptr; }));
  process->send_signal(SIGINT);
  EXPECT_EQ(process->wait_for_exit(kTimeout), 0);

  process = spawn_program(arguments, log_file);
  SUBSPACE_ASSERT_OK(wait_for_text(log_file, "The cluster is ready."));
  EXPECT_TRUE(player->get_vessel(vessel).ok());
  process->send_signal(SIGKILL);
  SUBSPACE_EXPECT_OK(wait_until_stopped(directory));
}

TEST_F(Cli, ConfigureDealsDataNodesOutToTheHosts) {
  const std::string cluster = "--cluster=" + get_path("hosts");
  const auto list_data_nodes = [&] {
    std::vector<uint32_t> ids;
    const ClusterDirectory directory = ClusterDirectory::open(get_path("hosts")).value();
    for (const internal::NodeManifest& node : directory.get_manifest().nodes()) {
      if (!node.is_gateway_only()) ids.push_back(node.id());
    }
    return ids;
  };
  SUBSPACE_ASSERT_OK(
      run_program({"cluster", "configure", cluster, "--nodes-per-host=5", "a", "b", "c"}).status());
  EXPECT_THAT(list_data_nodes(), testing::ElementsAre(1, 2, 6, 11));
  EXPECT_THAT(run_program({"cluster", "configure", cluster, "--data-nodes=2", "d"}).status(),
              FailsWith("--data-nodes 2 exceeds the 1 new nodes"));
  SUBSPACE_ASSERT_OK(
      run_program({"cluster", "configure", cluster, "--nodes-per-host=3", "d"}).status());
  EXPECT_THAT(list_data_nodes(), testing::ElementsAre(1, 2, 6, 11, 16));
}

TEST_F(Cli, ConfigureBindsNoTwoContainersOfAMachineToOneCpu) {
  const auto configure_hosts = [&](std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), {"cluster", "configure", "--cluster", get_path("hosts"),
                                         "--allow-unsafe-placement"});
    SUBSPACE_EXPECT_OK(run_program(arguments).status());
  };
  configure_hosts({"--nodes-per-host=2", "a=first", "b=first", "c=second"});
  configure_hosts({"--first-port=7500", "b=first"});
  configure_hosts({"d=third", "e=third"});
  std::vector<int> cpu_indexes;
  const ClusterDirectory directory = ClusterDirectory::open(get_path("hosts")).value();
  for (const internal::NodeManifest& node : directory.get_manifest().nodes()) {
    TomlReader config =
        TomlReader::parse_text(read_text_file(node.config_file()).value(), {}).value();
    config.read_integer("loop_cpu_index", cpu_indexes.emplace_back(-1), 0, 100);
  }
  EXPECT_THAT(cpu_indexes, testing::ElementsAre(0, 1, 2, 3, 0, 1, 4, -1, -1));
}

TEST_F(Cli, ConfigureWritesFilesThatInitAccepts) {
  const std::string cluster = "--cluster=" + get_path("hosts");
  EXPECT_THAT(run_program({"cluster", "configure", cluster, "127.0.0.1", "127.0.0.2"}).status(),
              FailsWith("would not survive the loss of a machine"));
  EXPECT_FALSE(std::filesystem::exists(get_path("hosts")));

  const auto port_reservation = open_cluster("ports");
  const std::string free_address = port_reservation->get_directory().list_client_addresses()[0];
  const std::string port = std::to_string(parse_address(free_address)->port);
  SUBSPACE_ASSERT_OK(run_program({"cluster", "configure", cluster, "--first-port", port,
                                  "--dns-name", "localhost", "--data-root", get_path("data"),
                                  "127.0.0.1", "127.0.0.2", "127.0.0.3=rack \"3\""})
                         .status());
  std::vector<std::unique_ptr<ChildProcess>> nodes;
  for (const std::string name : {"hosts/node1/node", "hosts/node2/node", "hosts/node3/node"}) {
    nodes.push_back(
        spawn_program({"node", "--config", get_path(name + ".toml")}, get_path(name + ".log")));
    SUBSPACE_ASSERT_OK(wait_for_text(get_path(name + ".log"), "waiting for"));
  }
  EXPECT_THAT(run_program({"cluster", "status", cluster}).status(), FailsWith("cluster init"));
  EXPECT_THAT(run_program({"cluster", "init", cluster, "--setting", "shards=3"}).status(),
              FailsWith("unknown key \"shards\""));
  EXPECT_THAT(run_program({"cluster", "init", cluster, "--setting", "shard_count=3"}).value(),
              HasSubstr("rack \"3\""));
  SUBSPACE_EXPECT_OK(run_program({"cluster", "init", cluster}).status());
  EXPECT_THAT(run_program({"cluster", "init", cluster, "--setting", "shard_count=4"}).status(),
              FailsWith("already belongs"));

  // TLS verifies the DNS name, which is none of the three hosts.
  const ClusterDirectory directory = ClusterDirectory::open(get_path("hosts")).value();
  BlockingClient client(
      make_tls_runtime(directory.get_ca_certificate_pem()).value(),
      {.addresses = {"localhost:" + port}, .token = directory.sign_token({PlayerId(1)})});
  EXPECT_EQ(client.launch(make_landed_vessel()).error().message(), "");
}

TEST_F(Cli, ReplacesNode) {
  const auto cluster = open_cluster("cluster");
  SUBSPACE_ASSERT_OK(cluster->start());
  const ClusterDirectory& directory = cluster->get_directory();
  const VesselId vessel = connect_player(directory)->launch(make_landed_vessel()).value();
  EXPECT_THAT(run_on(*cluster, {"cluster", "drain", "1"}).status(), FailsWith("quorum"));

  const NodeId node = cluster->create_node().value();
  SUBSPACE_ASSERT_OK(cluster->start_nodes());
  SUBSPACE_ASSERT_OK(run_on(*cluster, {"cluster", "add"}).status());
  EXPECT_THAT(run_on(*cluster, {"cluster", "remove", "1"}).status(), FailsWith("not drained"));
  EXPECT_THAT(run_on(*cluster, {"cluster", "drain", "1"}).value(), HasSubstr("drained"));
  SUBSPACE_ASSERT_OK(run_on(*cluster, {"cluster", "remove", "1"}).status());
  cluster->stop_node(NodeId(1));
  cluster->kill_node(NodeId(2));

  EXPECT_TRUE(connect_player(directory)->get_vessel(vessel).ok());
  internal::ClusterStatus status;
  SUBSPACE_ASSERT_OK(
      decode_json(run_on(*cluster, {"cluster", "status", "--json"}).value(), status));
  ASSERT_EQ(status.nodes_size(), 3);
  EXPECT_EQ(status.nodes(0).state(), "unreachable");
  EXPECT_EQ(status.nodes(2).record().id(), node.value);
  EXPECT_EQ(status.nodes(2).replica_count(), 7);
}

TEST_F(Cli, RecoverNeedsConfirmation) {
  const auto cluster = open_cluster("cluster");
  SUBSPACE_ASSERT_OK(cluster->start());
  for (const NodeId node : cluster->list_nodes()) cluster->kill_node(node);
  for (const NodeId node : {NodeId(1), NodeId(2)}) SUBSPACE_ASSERT_OK(cluster->restart_node(node));
  SUBSPACE_ASSERT_OK(retry_until_available(kTimeout, [&] {
    SUBSPACE_ASSIGN_OR_RETURN(
        const auto status,
        get_cluster_status(cluster->get_directory().make_admin_client(NodeId(1))));
    return status.nodes(1).has_report() ? Status() : absl::UnavailableError("no link");
  }));
  EXPECT_THAT(run_on(*cluster, {"cluster", "status"}).value(),
              testing::AllOf(HasSubstr("waiting for these nodes: 3."),
                             testing::Not(HasSubstr("empty data"))));
  EXPECT_THAT(run_on(*cluster, {"cluster", "recover", "3"}).status(),
              FailsWith("--accept-data-loss"));
  SUBSPACE_ASSERT_OK(run_on(*cluster, {"cluster", "recover", "3", "--accept-data-loss"}).status());
  EXPECT_TRUE(connect_player(cluster->get_directory())->launch(make_landed_vessel()).ok());
}

TEST_F(Cli, BackupRestoresInNewEpoch) {
  const auto source = open_cluster("source");
  SUBSPACE_ASSERT_OK(source->start());
  const auto launch_vessel = [&] {
    return connect_player(source->get_directory())->launch(make_landed_vessel()).value();
  };
  const VesselId earlier_vessel = launch_vessel();
  const std::string backup = get_path("backup");
  SUBSPACE_ASSERT_OK(run_on(*source, {"backup", "create", backup}).status());
  const VesselId later_vessel = launch_vessel();
  EXPECT_THAT(run_on(*source, {"backup", "create", backup}).status(), FailsWith("not empty"));
  EXPECT_THAT(run_on(*source, {"backup", "restore", backup}).status(),
              FailsWith("already belongs"));
  source->stop();

  const auto target = open_cluster("target");
  SUBSPACE_ASSERT_OK(target->start_nodes());
  const std::string file = backup + "/shard-0005.snapshot";
  const std::string contents = read_text_file(file).value();
  SUBSPACE_ASSERT_OK(write_text_file(file, contents.substr(0, contents.size() - 1)));
  EXPECT_THAT(run_on(*target, {"backup", "restore", backup}).status(), FailsWith(file));
  SUBSPACE_ASSERT_OK(write_text_file(file, contents));
  SUBSPACE_ASSERT_OK(run_on(*target, {"backup", "restore", backup}).status());

  const auto player = connect_player(target->get_directory());
  EXPECT_GT(player->log_in()->epoch(), 1);
  EXPECT_TRUE(player->get_vessel(earlier_vessel).ok());
  EXPECT_EQ(player->get_vessel(later_vessel).code(), v1::NOT_FOUND);
}

TEST_F(Cli, ClusterRoutesNeedOperatorToken) {
  const auto cluster = open_cluster("cluster");
  SUBSPACE_ASSERT_OK(cluster->start_nodes());
  AdminClient client = cluster->get_directory().make_admin_client(NodeId(1));
  for (const char* path : {"/v1/cluster/init", "/v1/cluster/recover", "/v1/backup/read"}) {
    client.token = cluster->get_directory().sign_token({PlayerId(1)});
    EXPECT_TRUE(absl::IsPermissionDenied(client.send_request("POST", path).status())) << path;
    client.token.clear();
    EXPECT_TRUE(absl::IsUnauthenticated(client.send_request("POST", path).status())) << path;
  }
  SUBSPACE_EXPECT_OK(client.send_request("GET", "/healthz").status());
  EXPECT_THAT(client.send_request("GET", "/readyz").status(), FailsWith("in no cluster"));
}

TEST_F(Cli, SighupReplacesKeysAndCertificatesWithoutDisconnecting) {
  const auto cluster = open_cluster("cluster");
  const auto donor = open_cluster("donor");
  SUBSPACE_ASSERT_OK(cluster->start());
  const ClusterDirectory& directory = cluster->get_directory();
  const auto player = connect_player(directory);
  player->log_in().value();

  for (const NodeId node : cluster->list_nodes()) {
    for (const char* name : {"ca.crt", "node.crt", "node.key", "token.key", "operator.pub"}) {
      const std::string suffix = fmt::format("/node{}/{}", node, name);
      std::filesystem::rename(get_path("donor" + suffix), get_path("cluster" + suffix));
    }
    ::kill(cluster->get_pid(node), SIGHUP);
    SUBSPACE_ASSERT_OK(wait_for_text(directory.get_log_file(node), "reloaded"));
  }
  // With its old token and CA, this client could not have reconnected.
  EXPECT_TRUE(player->launch(make_landed_vessel()).ok());
  EXPECT_THAT(run_on(*cluster, {"cluster", "status"}).status(),
              FailsWith("not valid under any key"));
  BlockingClient new_player(
      make_tls_runtime(donor->get_directory().get_ca_certificate_pem()).value(),
      {directory.list_client_addresses(), donor->get_directory().sign_token({PlayerId(2)})});
  EXPECT_TRUE(new_player.log_in().ok());
}

}  // namespace
}  // namespace subspace
