#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/log.h"
#include "net/client_address_policy.h"
#include "node/node_options.h"
#include "object_store/s3_config.h"
#include "server/log_writer.h"

// docs/configuration.md describes each key.

namespace subspace {

struct EndpointConfig {
  bool has_tls() const { return !certificate_file.empty(); }

  std::string listen_address;
  // Where others reach the listener.
  std::string advertised_address;
  std::filesystem::path certificate_file;
  std::filesystem::path private_key_file;
  // Peers only, where it makes TLS mutual.
  std::filesystem::path ca_file;
  bool is_behind_tls_proxy = false;
};

struct NodeConfig {
  // Whether only programs on this machine can reach the node.
  bool is_local() const;

  // Without its boot id. The node id is zero for an ephemeral gateway, until it has drawn one.
  NodeOptions node;
  bool has_explicit_machine = false;
  bool is_gateway_only = false;
  std::filesystem::path data_directory;
  std::vector<int> cpus;
  // Of the first busy loop; the others follow. Negative if each may run on any of `cpus`.
  int loop_cpu_index = -1;
  // Negative to follow the CPUs.
  int scene_loop_count = -1;
  int gateway_loop_count = -1;
  LogLevel log_level = LogLevel::kInfo;
  LogFormat log_format = LogFormat::kText;
  size_t store_memory_mib = 128;
  std::optional<S3Config> object_store;

  EndpointConfig client{.listen_address = "127.0.0.1:7400"};
  EndpointConfig peer{.listen_address = "127.0.0.1:7401"};
  EndpointConfig admin{.listen_address = "127.0.0.1:7402"};
  // Empty for no WebSocket listener. It shares the client endpoint's certificate.
  std::string websocket_address;
  ClientAddressOptions client_addresses;
  // The default host of the advertised addresses. Empty selects that of each listener.
  std::string advertised_host;
  bool offers_datagrams = true;
  std::string tls_groups = "X25519:P-256";
  double overload_utilization = 0.75;

  std::vector<std::filesystem::path> token_key_files;
  // Empty selects the secrets among `token_key_files` if is_local(), and otherwise none.
  std::vector<std::filesystem::path> operator_key_files;
  std::string token_audience;
  std::string token_issuer;
  std::string operator_token_issuer;
  // Empty for none.
  std::string jwks_url;
  std::filesystem::path jwks_ca_file;
};

struct NodeConfigSource {
  // Optional.
  std::filesystem::path file;
  // Each is "dotted.key=value".
  std::vector<std::string> overrides;
  // From list_override_variables(). They override the file, but not `overrides`.
  std::vector<std::string> variables;
};

std::string get_host_name();

StatusOr<NodeConfig> load_node_config(const NodeConfigSource& source);

}  // namespace subspace
