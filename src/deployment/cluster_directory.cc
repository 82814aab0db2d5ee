#include "deployment/cluster_directory.h"

#include <algorithm>
#include <set>

#include <fmt/format.h>

#include "common/check.h"
#include "config/text_file.h"
#include "config/toml_reader.h"
#include "deployment/node_config_file.h"
#include "net/address.h"

namespace subspace {
namespace {

constexpr uint32_t kManifestFormatVersion = 1;
constexpr char kManifestFile[] = "cluster.json";
constexpr char kCaCertificateFile[] = "ca.crt";
constexpr char kCaKeyFile[] = "ca.key";
constexpr char kTokenKeyFile[] = "token.key";
constexpr char kOperatorKeyName[] = "operator";
constexpr char kOperatorKeyFile[] = "operator.key";
constexpr char kOperatorPublicKeyFile[] = "operator.pub";
constexpr char kConfigFile[] = "node.toml";

bool has_file(const std::filesystem::path& file) {
  std::error_code ignored;
  return std::filesystem::exists(file, ignored);
}

std::filesystem::path get_operator_key_file(const std::filesystem::path& directory) {
  return directory / (has_file(directory / kOperatorKeyFile) ? kOperatorKeyFile : kTokenKeyFile);
}

StatusOr<TokenKey> read_signing_key(const std::filesystem::path& file) {
  SUBSPACE_ASSIGN_OR_RETURN(const std::string text, read_text_file(file));
  StatusOr<TokenKey> key = TokenKey::parse(text);
  SUBSPACE_RETURN_IF_ERROR(
      add_file_name(file, key.ok() ? key->sign_token({}, 1s).status() : key.status()));
  return key;
}

Status copy_key_file(const std::filesystem::path& source, const std::filesystem::path& directory) {
  SUBSPACE_ASSIGN_OR_RETURN(const std::string text, read_text_file(source));
  return write_text_file(directory / source.filename(), text, FileAccess::kOwnerOnly);
}

std::string format_common_name(NodeId node) { return fmt::format("subspace node {}", node); }

void replace_host(internal::NodeManifest& node, const std::string& new_host) {
  const std::string old_prefix = format_host_prefix(get_node_host(node));
  for (std::string* address : {node.mutable_client_address(), node.mutable_websocket_address(),
                               node.mutable_peer_address(), node.mutable_admin_url()}) {
    const size_t offset = address->rfind(old_prefix);
    if (offset == std::string::npos) continue;
    address->replace(offset, old_prefix.size(), format_host_prefix(new_host));
  }
}

}  // namespace

// The private key is written last, because its presence stands for the pair.
Status write_key_pair_files(const std::filesystem::path& name) {
  const std::filesystem::path private_key_file = name.string() + ".key";
  if (has_file(private_key_file)) return make_file_error("create", private_key_file, EEXIST);
  const KeyPairText pair = generate_key_pair();
  SUBSPACE_RETURN_IF_ERROR(write_text_file(name.string() + ".pub", pair.public_key_pem));
  return write_text_file(private_key_file, pair.private_key_pem, FileAccess::kOwnerOnly);
}

std::string generate_cluster_name() { return TokenKey::generate_secret().substr(0, 16); }

std::string get_node_host(const internal::NodeManifest& node) {
  return parse_address(node.client_address()).value_or(Address()).host;
}

bool ClusterDirectory::has_manifest(const std::filesystem::path& directory) {
  return has_file(directory / kManifestFile);
}

StatusOr<ClusterDirectory> ClusterDirectory::create(const std::filesystem::path& directory,
                                                    bool has_client_tls, bool has_operator_key) {
  for (const char* name :
       {kManifestFile, kCaCertificateFile, kCaKeyFile, kTokenKeyFile, kOperatorKeyFile}) {
    if (has_file(directory / name)) return make_file_error("create", directory / name, EEXIST);
  }
  SUBSPACE_ASSIGN_OR_RETURN(const CertifiedKey authority,
                            generate_certificate_authority("subspace cluster"));
  const std::string secret = TokenKey::generate_secret() + "\n";
  SUBSPACE_RETURN_IF_ERROR(
      write_text_file(directory / kCaCertificateFile, authority.certificate_pem));
  SUBSPACE_RETURN_IF_ERROR(
      write_text_file(directory / kCaKeyFile, authority.private_key_pem, FileAccess::kOwnerOnly));
  SUBSPACE_RETURN_IF_ERROR(
      write_text_file(directory / kTokenKeyFile, secret, FileAccess::kOwnerOnly));
  if (has_operator_key)
    SUBSPACE_RETURN_IF_ERROR(write_key_pair_files(directory / kOperatorKeyName));
  internal::ClusterManifest manifest;
  manifest.set_format_version(kManifestFormatVersion);
  manifest.set_has_client_tls(has_client_tls);
  SUBSPACE_RETURN_IF_ERROR(write_text_file(directory / kManifestFile, encode_json(manifest)));
  SUBSPACE_ASSIGN_OR_RETURN(ClusterDirectory created, open(directory));
  created.uses_operator_key_ = has_operator_key;
  return created;
}

StatusOr<ClusterDirectory> ClusterDirectory::open(const std::filesystem::path& path) {
  std::filesystem::path directory = std::filesystem::absolute(path).lexically_normal();
  if (directory.filename() == kManifestFile) directory = directory.parent_path();
  SUBSPACE_ASSIGN_OR_RETURN(const std::string text, read_text_file(directory / kManifestFile));
  internal::ClusterManifest manifest;
  Status status = decode_json(text, manifest);
  if (status.ok() && manifest.format_version() != kManifestFormatVersion) {
    status =
        absl::InvalidArgumentError(fmt::format("format_version {} is not the supported {}",
                                               manifest.format_version(), kManifestFormatVersion));
  }
  for (int index = 0; status.ok() && index < manifest.nodes_size(); ++index) {
    if (manifest.nodes(index).id() > (index == 0 ? 0 : manifest.nodes(index - 1).id())) continue;
    status = absl::InvalidArgumentError("node ids must be positive and ascending");
  }
  if (!status.ok()) {
    return absl::InvalidArgumentError(
        fmt::format("{}: {}", (directory / kManifestFile).string(), std::string(status.message())));
  }
  SUBSPACE_ASSIGN_OR_RETURN(std::string authority, read_text_file(directory / kCaCertificateFile));
  SUBSPACE_ASSIGN_OR_RETURN(TokenKey token_key, read_signing_key(directory / kTokenKeyFile));
  SUBSPACE_ASSIGN_OR_RETURN(TokenKey operator_key,
                            read_signing_key(get_operator_key_file(directory)));
  return ClusterDirectory(directory, std::move(manifest), std::move(authority),
                          std::move(token_key), std::move(operator_key));
}

ClusterDirectory::ClusterDirectory(const std::filesystem::path& directory,
                                   internal::ClusterManifest manifest,
                                   std::string ca_certificate_pem, TokenKey token_key,
                                   TokenKey operator_key)
    : directory_(directory),
      manifest_(std::move(manifest)),
      ca_certificate_pem_(std::move(ca_certificate_pem)),
      token_key_(std::move(token_key)),
      operator_key_(std::move(operator_key)) {
  // The directory may have been moved or copied since the manifest was written.
  manifest_.set_ca_certificate_file(directory_ / kCaCertificateFile);
  manifest_.set_token_key_file(directory_ / kTokenKeyFile);
  manifest_.set_operator_key_file(get_operator_key_file(directory_));
  for (internal::NodeManifest& node : *manifest_.mutable_nodes()) {
    const std::filesystem::path node_directory = get_node_directory(NodeId(node.id()));
    const std::filesystem::path data_directory = node.data_directory();
    if (data_directory.parent_path() == std::filesystem::path(node.config_file()).parent_path()) {
      node.set_data_directory(node_directory / data_directory.filename());
    }
    node.set_config_file(node_directory / kConfigFile);
  }
}

Status ClusterDirectory::add_nodes(const std::vector<NodePlan>& plans) {
  if (uses_operator_key_ && !has_file(directory_ / kOperatorKeyFile)) {
    return absl::FailedPreconditionError(
        fmt::format("{} has no {}; run `subspace cluster upgrade` first, or, if the nodes have "
                    "operator_key_files of their own, copy that key pair to it and to operator.pub",
                    directory_.string(), kOperatorKeyFile));
  }
  for (const NodePlan& plan : plans) {
    internal::NodeManifest node = make_node_manifest(get_next_node_id(), plan);
    SUBSPACE_RETURN_IF_ERROR(write_node_files(plan, node));
    *manifest_.add_nodes() = std::move(node);
  }
  return write_manifest();
}

Status ClusterDirectory::record_pid(NodeId node, int pid) {
  manifest_.mutable_nodes(get_node_index(node))->set_pid(pid);
  return write_manifest();
}

Status ClusterDirectory::move_nodes(const std::map<NodeId, std::string>& new_hosts) {
  internal::ClusterManifest moved = manifest_;
  for (const auto& [node, host] : new_hosts) {
    const std::string old_host = get_node_host(get_node(node));
    if (is_loopback({old_host}) && !is_loopback({host})) {
      return absl::InvalidArgumentError(
          fmt::format("node {} is configured for the loopback address {}, so it cannot move to {}",
                      node, old_host, host));
    }
    replace_host(*moved.mutable_nodes(get_node_index(node)), host);
  }
  std::set<std::string> addresses;
  for (const internal::NodeManifest& node : moved.nodes()) {
    if (addresses.insert(node.client_address()).second) continue;
    return absl::InvalidArgumentError(
        fmt::format("two nodes would have the address {}", node.client_address()));
  }
  std::map<NodeId, std::string> configs;
  for (const auto& [node, host] : new_hosts) {
    SUBSPACE_ASSIGN_OR_RETURN(configs[node], format_moved_config(get_node(node), host, moved));
  }
  for (const auto& [node, host] : new_hosts) {
    SUBSPACE_RETURN_IF_ERROR(
        write_certificate(get_node_directory(node), format_common_name(node), {host}));
    SUBSPACE_RETURN_IF_ERROR(write_text_file(get_node(node).config_file(), configs[node]));
  }
  manifest_ = std::move(moved);
  return write_manifest();
}

StatusOr<std::vector<NodeId>> ClusterDirectory::add_operator_key() {
  std::map<NodeId, std::string> configs;
  for (const internal::NodeManifest& node : manifest_.nodes()) {
    SUBSPACE_ASSIGN_OR_RETURN(auto text, format_config_with_operator_key(node.config_file()));
    if (text) configs[NodeId(node.id())] = *std::move(text);
  }
  // Nodes that all name their own operator keys would refuse a new one.
  if (configs.empty()) return std::vector<NodeId>();
  if (!has_file(directory_ / kOperatorKeyFile))
    SUBSPACE_RETURN_IF_ERROR(write_key_pair_files(directory_ / kOperatorKeyName));
  SUBSPACE_ASSIGN_OR_RETURN(operator_key_, read_signing_key(directory_ / kOperatorKeyFile));
  manifest_.set_operator_key_file(directory_ / kOperatorKeyFile);
  std::vector<NodeId> nodes;
  for (const auto& [node, text] : configs) {
    SUBSPACE_RETURN_IF_ERROR(
        copy_key_file(directory_ / kOperatorPublicKeyFile, get_node_directory(node)));
    SUBSPACE_RETURN_IF_ERROR(write_text_file(get_node(node).config_file(), text));
    nodes.push_back(node);
  }
  SUBSPACE_RETURN_IF_ERROR(write_manifest());
  return nodes;
}

Status ClusterDirectory::set_cluster_name(const std::string& name) {
  for (const internal::NodeManifest& node : manifest_.nodes()) {
    SUBSPACE_RETURN_IF_ERROR(
        set_config_key(NodeId(node.id()), "cluster_name", quote_toml_string(name)).status());
  }
  if (const auto file = get_shared_directory() / kConfigFile; has_file(file))
    SUBSPACE_RETURN_IF_ERROR(
        set_config_file_key(file, "cluster_name", quote_toml_string(name)).status());
  manifest_.set_cluster_name(name);
  return record_name_use(false);
}

Status ClusterDirectory::record_name_use(bool is_used) {
  manifest_.set_is_cluster_name_used(is_used);
  return write_manifest();
}

StatusOr<bool> ClusterDirectory::set_config_key(NodeId node, const std::string& key,
                                                const std::string& value) const {
  return set_config_file_key(get_node(node).config_file(), key, value);
}

bool ClusterDirectory::is_sole_data_node(NodeId node) const {
  return manifest_.max_removed_node_id() == 0 &&
         std::ranges::all_of(manifest_.nodes(), [&](const internal::NodeManifest& other) {
           return other.is_gateway_only() != (other.id() == node.value);
         });
}

void ClusterDirectory::erase_nodes(const std::vector<NodeId>& nodes) {
  for (const NodeId node : std::set(nodes.begin(), nodes.end())) {
    manifest_.mutable_nodes()->DeleteSubrange(get_node_index(node), 1);
    manifest_.set_max_removed_node_id(std::max(manifest_.max_removed_node_id(), node.value));
  }
}

NodeId ClusterDirectory::get_next_node_id() const {
  const uint32_t max_id = manifest_.nodes().empty() ? 0 : manifest_.nodes().rbegin()->id();
  return NodeId(std::max(max_id, manifest_.max_removed_node_id()) + 1);
}

StatusOr<std::vector<NodeId>> ClusterDirectory::list_host_nodes(const std::string& host) const {
  std::vector<NodeId> nodes;
  std::set<std::string> hosts;
  for (const internal::NodeManifest& node : manifest_.nodes()) {
    if (*hosts.insert(get_node_host(node)).first == host) nodes.emplace_back(node.id());
  }
  if (!nodes.empty()) return nodes;
  return absl::NotFoundError(fmt::format("{} has no host \"{}\"; its hosts are {}", kManifestFile,
                                         host, fmt::join(hosts, ", ")));
}

internal::NodeManifest ClusterDirectory::make_node_manifest(NodeId id, const NodePlan& plan) const {
  const auto make_address = [&](int offset) {
    return format_address({plan.host, static_cast<uint16_t>(plan.first_port + offset)});
  };
  internal::NodeManifest node;
  node.set_id(id.value);
  node.set_machine(plan.machine.empty() ? fmt::format("local{}", id) : plan.machine);
  node.set_is_gateway_only(plan.is_gateway_only);
  node.set_client_address(make_address(0));
  node.set_peer_address(make_address(1));
  node.set_admin_url((is_loopback({plan.host}) ? "http://" : "https://") + make_address(2));
  node.set_websocket_address(make_address(3));
  node.set_config_file(get_node_directory(id) / kConfigFile);
  node.set_data_directory(get_node_directory(id) / plan.data_directory);
  return node;
}

Status ClusterDirectory::write_certificate(const std::filesystem::path& directory,
                                           const std::string& common_name,
                                           std::vector<std::string> hosts) const {
  SUBSPACE_ASSIGN_OR_RETURN(const std::string ca_key, read_text_file(directory_ / kCaKeyFile));
  if (!manifest_.dns_name().empty()) hosts.push_back(manifest_.dns_name());
  SUBSPACE_ASSIGN_OR_RETURN(const CertifiedKey identity,
                            issue_certificate({ca_certificate_pem_, ca_key}, common_name, hosts));
  SUBSPACE_RETURN_IF_ERROR(write_text_file(directory / "node.crt", identity.certificate_pem));
  return write_text_file(directory / "node.key", identity.private_key_pem, FileAccess::kOwnerOnly);
}

Status ClusterDirectory::write_credentials(const std::filesystem::path& directory,
                                           const std::string& common_name,
                                           const std::vector<std::string>& hosts) const {
  SUBSPACE_RETURN_IF_ERROR(write_certificate(directory, common_name, hosts));
  SUBSPACE_RETURN_IF_ERROR(write_text_file(directory / kCaCertificateFile, ca_certificate_pem_));
  SUBSPACE_RETURN_IF_ERROR(copy_key_file(directory_ / kTokenKeyFile, directory));
  if (!uses_operator_key_) return absl::OkStatus();
  return copy_key_file(directory_ / kOperatorPublicKeyFile, directory);
}

Status ClusterDirectory::write_node_files(const NodePlan& plan,
                                          const internal::NodeManifest& node) const {
  const NodeId id(node.id());
  SUBSPACE_RETURN_IF_ERROR(
      write_credentials(get_node_directory(id), format_common_name(id), {plan.host}));
  return write_text_file(node.config_file(),
                         format_new_config(plan, node, manifest_, uses_operator_key_));
}

Status ClusterDirectory::write_manifest() const {
  return write_text_file(get_manifest_file(), encode_json(manifest_));
}

std::filesystem::path ClusterDirectory::get_manifest_file() const {
  return directory_ / kManifestFile;
}

std::filesystem::path ClusterDirectory::get_node_directory(NodeId node) const {
  return directory_ / fmt::format("node{}", node);
}

std::filesystem::path ClusterDirectory::get_log_file(NodeId node) const {
  return get_node_directory(node) / "node.log";
}

int ClusterDirectory::get_node_index(NodeId node) const {
  const auto& nodes = manifest_.nodes();
  const auto position = std::ranges::find(nodes, node.value, &internal::NodeManifest::id);
  SUBSPACE_CHECK(position != nodes.end());
  return static_cast<int>(position - nodes.begin());
}

const internal::NodeManifest& ClusterDirectory::get_node(NodeId node) const {
  return manifest_.nodes(get_node_index(node));
}

std::vector<std::string> ClusterDirectory::list_client_addresses() const {
  std::vector<std::string> addresses;
  for (const auto& node : manifest_.nodes()) addresses.push_back(node.client_address());
  return addresses;
}

std::string ClusterDirectory::sign_token(const Identity& identity,
                                         std::chrono::seconds lifetime) const {
  return get_signing_key(identity).sign_token(identity, lifetime, {kToolAudience}).value();
}

AdminClient ClusterDirectory::make_admin_client(NodeId node) const {
  return {.url = get_node(node).admin_url(),
          .token = sign_token(Identity::make_operator()),
          .trusted_certificates_pem = ca_certificate_pem_,
          .token_key_file = manifest_.operator_key_file(),
          .is_legacy_node = !uses_operator_key_};
}

std::vector<AdminClient> ClusterDirectory::make_admin_clients() const {
  std::vector<AdminClient> clients;
  for (const auto& node : manifest_.nodes())
    clients.push_back(make_admin_client(NodeId(node.id())));
  return clients;
}

}  // namespace subspace
