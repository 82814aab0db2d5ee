#include "server/node_config.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>

#include <absl/strings/numbers.h>

#include "config/http_url.h"
#include "config/toml_reader.h"
#include "net/address.h"
#include "node/loop_layout.h"
#include "server/object_store_config.h"

namespace subspace {
namespace {

std::optional<Address> read_address(TomlReader& table, std::string_view key, std::string& text) {
  table.read_string(key, text);
  const StatusOr<Address> address = parse_address(text);
  if (address.ok() && address->port != 0) return *address;
  table.add_error(key, fmt::format("{} must be host:port, with a port from 1 to 65535",
                                   quote_toml_string(text)));
  return std::nullopt;
}

void read_listen_address(TomlReader& table, std::string_view key, const EndpointConfig& endpoint,
                         std::string& text) {
  const std::optional<Address> address = read_address(table, key, text);
  if (!address || is_loopback(*address) || endpoint.has_tls() || endpoint.is_behind_tls_proxy) {
    return;
  }
  table.add_error(key, fmt::format("\"{}\" is not a loopback address, so it requires "
                                   "certificate_file or behind_tls_proxy = true",
                                   text));
}

void read_endpoint(TomlReader table, const std::string& advertised_host, EndpointConfig& endpoint) {
  table.read_path("certificate_file", endpoint.certificate_file);
  table.read_path("private_key_file", endpoint.private_key_file);
  table.read_boolean("behind_tls_proxy", endpoint.is_behind_tls_proxy);
  if (table.has_key("certificate_file")) table.require_key("private_key_file");
  if (table.has_key("private_key_file")) table.require_key("certificate_file");

  read_listen_address(table, "listen", endpoint, endpoint.listen_address);
  const uint16_t port = parse_address(endpoint.listen_address).value_or(Address()).port;
  endpoint.advertised_address =
      advertised_host.empty() ? endpoint.listen_address : format_address({advertised_host, port});
  const auto advertised = read_address(table, "advertise", endpoint.advertised_address);
  if (advertised && (advertised->host == "0.0.0.0" || advertised->host == "::")) {
    table.add_error("advertise", fmt::format("must be an address that others can reach, not \"{}\"",
                                             endpoint.advertised_address));
  }
}

void read_client_address_keys(TomlReader& table, ClientAddressOptions& options) {
  table.read_integer("max_connections_per_address", options.max_connections_per_address, 1,
                     1'000'000);
  std::vector<std::string> texts;
  table.read_strings("proxy_protocol_from", texts);
  for (const std::string& text : texts) {
    const StatusOr<IpNetwork> network = IpNetwork::parse(text);
    if (network.ok()) {
      options.proxy_networks.push_back(*network);
    } else {
      table.add_error("proxy_protocol_from",
                      fmt::format("has {}, which {}", quote_toml_string(text),
                                  std::string(network.status().message())));
    }
  }
}

void read_client_table(TomlReader table, NodeConfig& config) {
  read_endpoint(table, config.advertised_host, config.client);
  read_client_address_keys(table, config.client_addresses);
  config.node.client_address = config.client.advertised_address;
  if (table.has_key("websocket_listen")) {
    read_listen_address(table, "websocket_listen", config.client, config.websocket_address);
  }
  GatewayOptions& gateway = config.node.gateway;
  table.read_boolean("datagrams", config.offers_datagrams);
  table.read_integer("max_connections", gateway.max_connections, 1, 1'000'000);
  table.read_boolean("redirect_players", gateway.redirects_players);
  table.read_duration("delivery_delay_ms", gateway.delivery_delay, 1ms, 10ms);
  table.read_number("overload_utilization", config.overload_utilization, 0.01, 1);
}

void read_peer_table(TomlReader table, NodeConfig& config) {
  read_endpoint(table, config.advertised_host, config.peer);
  table.read_path("ca_file", config.peer.ca_file);
  if (config.peer.has_tls()) table.require_key("ca_file");
  if (table.has_key("ca_file")) table.require_key("certificate_file");
  config.node.mesh.listen_address = config.peer.listen_address;
  config.node.mesh.advertised_address = config.peer.advertised_address;
  table.read_strings("seeds", config.node.mesh.seed_addresses);
  for (const std::string& seed : config.node.mesh.seed_addresses) {
    if (parse_address(seed).ok()) continue;
    table.add_error("seeds",
                    fmt::format("has {}, which is not host:port", quote_toml_string(seed)));
  }

  if (config.node.mesh.local_node == NodeId() && config.node.mesh.seed_addresses.empty())
    table.add_error("seeds", "is required for a gateway-only node without node_id");

  TomlReader overrides = table.get_table("address_overrides");
  for (const std::string& key : overrides.list_keys()) {
    NodeId peer;
    if (!absl::SimpleAtoi(key, &peer.value)) overrides.add_error(key, "is not a node id");
    read_address(overrides, key, config.node.mesh.address_overrides[peer]);
  }
}

void read_admin_table(TomlReader table, NodeConfig& config) {
  read_endpoint(std::move(table), config.advertised_host, config.admin);
  const bool is_https = config.admin.has_tls() || config.admin.is_behind_tls_proxy;
  config.node.admin_url = (is_https ? "https://" : "http://") + config.admin.advertised_address;
}

void read_replication_table(TomlReader table, NodeOptions& options) {
  ReplicationOptions& replication = options.replication;
  table.read_duration("election_timeout_ms", replication.election_timeout, 1ms,
                      2 * replication.heartbeat_interval);
  table.read_duration("round_interval_ms", replication.round_interval, 1ms, 1ms);
  table.read_duration("update_commit_target_ms", replication.update_commit_target, 1ms);
  table.read_duration("sync_delay_ms", replication.sync_delay, 1ms);
  table.read_duration("slow_disk_timeout_ms", replication.slow_disk_timeout, 1ms, 10ms);
  table.read_duration("checkpoint_interval_s", replication.checkpoint_interval, 1s, 100ms);
  table.read_duration("rebuild_delay_s", options.control.rebuild_delay, 1s, 1s);
  table.read_duration("gateway_removal_delay_s", options.control.gateway_removal_delay, 1s, 1s);
  // Configurations of earlier releases may have this key.
  Duration unused_delay{};
  table.read_duration("sole_start_delay_s", unused_delay, 1s);
  table.read_duration("leader_return_delay_s", options.control.leader_return_delay, 1s);
  table.read_integer("max_incoming_moves", options.control.max_incoming_moves, 1, 1024);
  size_t snapshot_mib = replication.snapshot_bytes_per_second >> 20;
  table.read_integer("snapshot_mib_per_second", snapshot_mib, 1, 100'000);
  replication.snapshot_bytes_per_second = snapshot_mib << 20;
}

void read_storage_table(TomlReader table, NodeConfig& config) {
  table.read_integer("memory_mib", config.store_memory_mib, 16, 1 << 20);
  table.read_duration("floor_delay_s", config.node.shard_server.floor_delay, 1s);
  table.read_duration("floor_interval_s", config.node.shard_server.floor_interval, 1s, 100ms);
}

void read_chat_table(TomlReader table, ShardServerOptions& options) {
  table.read_integer("broadcast_reader_count", options.broadcast_reader_count, 1, 100'000'000);
  table.read_integer("max_broadcasts_per_second", options.max_broadcasts_per_second, 0, 1000);
}

// A provider signs for other applications too, and perhaps for other tenants.
void read_jwks_keys(TomlReader& table, NodeConfig& config) {
  table.read_string("jwks_url", config.jwks_url);
  table.read_path("jwks_ca_file", config.jwks_ca_file);
  const std::string& url = config.jwks_url;
  if (url.empty()) return;
  if (config.token_audience.empty() || config.token_issuer.empty()) {
    table.add_error("jwks_url", "requires tokens.audience and tokens.issuer");
  }
  // Some providers have '@' or '?' after the host.
  const StatusOr<HttpUrl> origin = parse_http_url(url.substr(0, url.find('/', url.find("//") + 2)));
  if (!origin.ok()) return table.add_error("jwks_url", std::string(origin.status().message()));
  if (origin->has_tls || is_loopback(origin->server)) return;
  table.add_error("jwks_url",
                  quote_toml_string(url) + " is not a loopback address, so it requires https://");
}

void read_tokens_table(TomlReader table, NodeConfig& config) {
  table.read_paths("key_files", config.token_key_files);
  table.read_paths("operator_key_files", config.operator_key_files);
  if (table.has_key("operator_key_files") && config.operator_key_files.empty()) {
    table.add_error("operator_key_files", "must name at least one file, or be absent");
  }
  table.read_string("audience", config.token_audience);
  table.read_string("issuer", config.token_issuer);
  table.read_string("operator_issuer", config.operator_token_issuer);
  read_jwks_keys(table, config);
  if (config.token_key_files.empty() && config.jwks_url.empty()) {
    table.add_error("key_files", "must name at least one file: there is no default secret");
  }
}

void read_buffer_memory(TomlReader& table, NodeOptions& options) {
  constexpr size_t kDefaultMib = 384;
  size_t total_mib = kDefaultMib;
  table.read_integer("buffer_memory_mib", total_mib, 128, 1 << 20);
  // The defaults of these, max_stalled_read_bytes aside, add up to kDefaultMib.
  for (size_t* share :
       {&options.replication.log_memory_bytes, &options.shard_server.max_proposal_queue_bytes,
        &options.gateway.input_budget_bytes, &options.gateway.output_budget_bytes,
        &options.gateway.max_stalled_read_bytes, &options.gateway.definition_cache_bytes}) {
    *share = *share * total_mib / kDefaultMib;
  }
}

void read_cluster_name(TomlReader& table, std::string& name) {
  constexpr size_t kMaxNameBytes = 64;
  table.read_string("cluster_name", name);
  if (name.empty() || (is_host_name(name) && name.size() <= kMaxNameBytes)) return;
  table.add_error("cluster_name",
                  fmt::format("{} must have at most {} letters, digits, '.', '-' and '_'",
                              quote_toml_string(name), kMaxNameBytes));
}

void read_advertised_host(TomlReader& table, std::string& host) {
  table.read_string("advertise_host", host);
  if (!table.has_key("advertise_host") || is_host_name(host) || is_ip_address(host)) return;
  table.add_error("advertise_host", quote_toml_string(host) +
                                        " must be a host name or an IP address, without a port");
}

void read_log_format(TomlReader& table, LogFormat& format) {
  std::string name = "text";
  table.read_string("log_format", name);
  if (name != "text" && name != "json")
    table.add_error("log_format", quote_toml_string(name) + " must be text or json");
  format = name == "json" ? LogFormat::kJson : LogFormat::kText;
}

void read_log_level(TomlReader& table, LogLevel& level) {
  constexpr std::array<std::string_view, 4> kNames = {"debug", "info", "warning", "error"};
  std::string name(kNames[static_cast<size_t>(level)]);
  table.read_string("log_level", name);
  const auto position = std::ranges::find(kNames, name);
  if (position == kNames.end())
    table.add_error("log_level",
                    quote_toml_string(name) + " must be debug, info, warning or error");
  level = static_cast<LogLevel>(position - kNames.begin());
}

}  // namespace

std::string get_host_name() {
  char name[HOST_NAME_MAX + 1] = {};
  ::gethostname(name, HOST_NAME_MAX);
  return name;
}

bool NodeConfig::is_local() const {
  const auto is_local_address = [](const std::string& text) {
    return text.empty() || is_loopback(parse_address(text).value_or(Address()));
  };
  return is_local_address(websocket_address) &&
         std::ranges::all_of(std::array{&client, &peer, &admin}, [&](const auto* endpoint) {
           return !endpoint->is_behind_tls_proxy && is_local_address(endpoint->listen_address) &&
                  is_local_address(endpoint->advertised_address);
         });
}

StatusOr<NodeConfig> load_node_config(const NodeConfigSource& source) {
  SUBSPACE_ASSIGN_OR_RETURN(TomlReader root, TomlReader::parse_with_overrides(
                                                 source.file, source.overrides, source.variables));
  NodeConfig config;
  config.node.machine = get_host_name();
  root.read_boolean("gateway_only", config.is_gateway_only);
  if (!config.is_gateway_only) root.require_key("node_id");
  root.require_key("data_directory");
  root.read_integer("node_id", config.node.mesh.local_node.value, 1, kFirstEphemeralNodeId - 1);
  root.read_path("data_directory", config.data_directory);
  root.read_string("machine", config.node.machine);
  config.has_explicit_machine = root.has_key("machine");
  root.read_boolean("is_sole_data_node", config.node.is_sole_data_node);
  root.read_integers("cpus", config.cpus, 0, CPU_SETSIZE - 1);
  root.read_integer("loop_cpu_index", config.loop_cpu_index, 0, CPU_SETSIZE - 1);
  root.read_integer("scene_loop_count", config.scene_loop_count, 0, kMaxSceneLoopCount);
  root.read_integer("gateway_loop_count", config.gateway_loop_count, 0, kMaxGatewayLoopCount);
  root.read_string("tls_groups", config.tls_groups);
  read_cluster_name(root, config.node.join_policy.cluster_name);
  read_advertised_host(root, config.advertised_host);
  read_log_format(root, config.log_format);
  read_log_level(root, config.log_level);
  read_buffer_memory(root, config.node);
  read_client_table(root.get_table("client"), config);
  read_peer_table(root.get_table("peer"), config);
  read_admin_table(root.get_table("admin"), config);
  read_tokens_table(root.get_table("tokens"), config);
  read_storage_table(root.get_table("storage"), config);
  read_chat_table(root.get_table("chat"), config.node.shard_server);
  config.object_store =
      read_object_store_table(root.get_table("object_store"), config.node.history.tiering);
  read_replication_table(root.get_table("replication"), config.node);
  config.node.join_policy.joins_any_cluster = config.is_local();
  if (config.node.mesh.local_node == NodeId() && !config.is_local() &&
      config.node.join_policy.cluster_name.empty()) {
    root.add_error("cluster_name", "is required for a gateway-only node without node_id");
  }
  SUBSPACE_RETURN_IF_ERROR(root.finish());
  return config;
}

}  // namespace subspace
