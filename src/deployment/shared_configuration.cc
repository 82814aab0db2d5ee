#include "deployment/shared_configuration.h"

#include <fmt/format.h>

#include "config/text_file.h"
#include "config/toml_reader.h"
#include "deployment/cluster_directory.h"
#include "net/address.h"

namespace subspace {
namespace {

constexpr uint16_t kPeerPort = 7401;

constexpr char kConfigTemplate[] =
    R"(# Each node sets SUBSPACE__ADVERTISE_HOST, and either SUBSPACE__NODE_ID or
# SUBSPACE__GATEWAY_ONLY=true. Relative paths start at the directory of this file.
cluster_name = {cluster_name}
data_directory = "/var/lib/subspace/data"

[client]
listen = "0.0.0.0:7400"
websocket_listen = "0.0.0.0:7403"
certificate_file = "node.crt"
private_key_file = "node.key"

[peer]
listen = "0.0.0.0:7401"
seeds = [{seeds}]
certificate_file = "node.crt"
private_key_file = "node.key"
ca_file = "ca.crt"

[admin]
listen = "0.0.0.0:7402"
certificate_file = "node.crt"
private_key_file = "node.key"

[tokens]
key_files = ["token.key"]
operator_key_files = ["operator.pub"]
)";

StatusOr<Address> parse_seed(const std::string& text) {
  if (is_ip_address(text) || is_host_name(text)) return Address{text, kPeerPort};
  if (auto address = parse_address(text); address.ok() && address->port != 0) return address;
  return absl::InvalidArgumentError(fmt::format("the seed \"{}\" is not HOST or HOST:PORT", text));
}

}  // namespace

StatusOr<std::filesystem::path> write_shared_configuration(
    const std::filesystem::path& cluster_directory, const SharedConfiguration& configuration) {
  std::vector<std::string> seeds;
  std::vector<std::string> hosts = configuration.dns_names;
  for (const std::string& text : configuration.seeds) {
    SUBSPACE_ASSIGN_OR_RETURN(const Address seed, parse_seed(text));
    seeds.push_back(quote_toml_string(format_address(seed)));
    hosts.push_back(seed.host);
    if (!is_ip_address(seed.host)) hosts.push_back("*." + seed.host);
  }
  SUBSPACE_ASSIGN_OR_RETURN(
      ClusterDirectory cluster,
      ClusterDirectory::has_manifest(cluster_directory)
          ? ClusterDirectory::open(cluster_directory)
          : ClusterDirectory::create(cluster_directory, /*has_client_tls=*/true));
  const internal::ClusterManifest& manifest = cluster.get_manifest();
  if (!manifest.has_client_tls()) {
    return absl::FailedPreconditionError(
        fmt::format("the cluster in {} was created with --no-tls, but shared nodes use TLS",
                    cluster_directory.string()));
  }
  if (manifest.cluster_name().empty()) {
    if (!manifest.nodes().empty()) {
      return absl::FailedPreconditionError(
          fmt::format("{} has no cluster_name; run `subspace cluster upgrade` first",
                      cluster.get_manifest_file().string()));
    }
    SUBSPACE_RETURN_IF_ERROR(cluster.set_cluster_name(generate_cluster_name()));
  }
  const std::filesystem::path directory = cluster.get_shared_directory();
  SUBSPACE_RETURN_IF_ERROR(cluster.write_credentials(directory, "subspace node", hosts));
  if (read_text_file(directory / "node.toml").ok()) return directory;
  SUBSPACE_RETURN_IF_ERROR(write_text_file(
      directory / "node.toml",
      fmt::format(kConfigTemplate, fmt::arg("seeds", fmt::join(seeds, ", ")),
                  fmt::arg("cluster_name", quote_toml_string(manifest.cluster_name())))));
  return directory;
}

}  // namespace subspace
