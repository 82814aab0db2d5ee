#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "auth/token.h"
#include "deployment/admin_client.h"
#include "net/certificates.h"
#include "subspace/internal/manifest.pb.h"

namespace subspace {

// Client, peer, admin and WebSocket, in this order.
inline constexpr uint16_t kPortsPerNode = 4;

struct NodePlan {
  std::string host;
  uint16_t first_port = 0;
  std::string machine;
  bool is_gateway_only = false;
  // As the node's configuration file states it.
  std::filesystem::path data_directory = "data";
  std::optional<size_t> loop_cpu_index;
};

// Creates `name`.key and `name`.pub. Fails if the former exists.
Status write_key_pair_files(const std::filesystem::path& name);

std::string generate_cluster_name();

std::string get_node_host(const internal::NodeManifest& node);

// The files that describe one cluster:
//
//   cluster.json                       the manifest
//   ca.crt, ca.key                     the certificate authority
//   token.key                          the secret of players' tokens
//   operator.key, operator.pub         the key pair of other tokens; nodes get the public key
//   node<id>/node.toml, node.crt, ...  everything that one node needs
//   shared/node.toml, node.crt, ...    the same for any node; see shared_configuration.h
class ClusterDirectory {
 public:
  static bool has_manifest(const std::filesystem::path& directory);
  // Generates the keys of a cluster without nodes. Fails if `directory` has a manifest.
  // Without an operator key, the players' secret signs all tokens, which only loopback nodes
  // accept.
  static StatusOr<ClusterDirectory> create(const std::filesystem::path& directory,
                                           bool has_client_tls, bool has_operator_key = true);
  // `path` is the directory or its manifest.
  static StatusOr<ClusterDirectory> open(const std::filesystem::path& path);

  // The certificates of all nodes added from now on are valid for `name` too.
  void set_dns_name(const std::string& name) { manifest_.set_dns_name(name); }
  // Writes the files of one node per plan, with the next ids, and then the manifest.
  Status add_nodes(const std::vector<NodePlan>& plans);
  Status record_pid(NodeId node, int pid);
  // Writes the certificates and addresses of nodes whose host has changed, and then the manifest.
  // The rest of each configuration file is preserved.
  Status move_nodes(const std::map<NodeId, std::string>& new_hosts);
  // Gives the directory of an earlier release an operator key pair, and its nodes the public key.
  // Returns the nodes whose files have changed.
  StatusOr<std::vector<NodeId>> add_operator_key();
  // Writes a name that counts as unused into each node's configuration, and then the manifest.
  Status set_cluster_name(const std::string& name);
  Status record_name_use(bool is_used);
  // Sets a top-level key of the node's configuration file. `value` is TOML. Returns false if the
  // file has that line already.
  StatusOr<bool> set_config_key(NodeId node, const std::string& key,
                                const std::string& value) const;
  // Writes node.crt for `hosts`, node.key, and the public keys and secrets that a node needs.
  Status write_credentials(const std::filesystem::path& directory, const std::string& common_name,
                           const std::vector<std::string>& hosts) const;
  // Changes no file until write_manifest().
  void erase_nodes(const std::vector<NodeId>& nodes);
  Status write_manifest() const;

  NodeId get_next_node_id() const;
  // Whether `node` is the only data node that the directory has ever had.
  bool is_sole_data_node(NodeId node) const;
  // Fails if there is none.
  StatusOr<std::vector<NodeId>> list_host_nodes(const std::string& host) const;

  const internal::ClusterManifest& get_manifest() const { return manifest_; }
  std::filesystem::path get_manifest_file() const;
  std::filesystem::path get_shared_directory() const { return directory_ / "shared"; }
  // client_address, websocket_address, peer_address, admin_url, data_directory and config_file.
  const internal::NodeManifest& get_node(NodeId node) const;
  std::filesystem::path get_log_file(NodeId node) const;
  std::vector<std::string> list_client_addresses() const;
  const std::string& get_ca_certificate_pem() const { return ca_certificate_pem_; }

  const TokenKey& get_token_key() const { return token_key_; }
  const TokenKey& get_operator_key() const { return operator_key_; }
  const TokenKey& get_signing_key(const Identity& identity) const {
    return identity.is_player() ? token_key_ : operator_key_;
  }
  std::string sign_token(const Identity& identity, std::chrono::seconds lifetime = 24h) const;
  // With an operator token.
  AdminClient make_admin_client(NodeId node) const;
  std::vector<AdminClient> make_admin_clients() const;

 private:
  ClusterDirectory(const std::filesystem::path& directory, internal::ClusterManifest manifest,
                   std::string ca_certificate_pem, TokenKey token_key, TokenKey operator_key);

  std::filesystem::path get_node_directory(NodeId node) const;
  internal::NodeManifest make_node_manifest(NodeId node, const NodePlan& plan) const;
  Status write_node_files(const NodePlan& plan, const internal::NodeManifest& node) const;
  Status write_certificate(const std::filesystem::path& directory, const std::string& common_name,
                           std::vector<std::string> hosts) const;
  int get_node_index(NodeId node) const;

  std::filesystem::path directory_;
  internal::ClusterManifest manifest_;
  std::string ca_certificate_pem_;
  TokenKey token_key_;
  TokenKey operator_key_;
  // Whether new nodes are configured with the operator key, which must then exist.
  bool uses_operator_key_ = true;
};

}  // namespace subspace
