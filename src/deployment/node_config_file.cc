#include "deployment/node_config_file.h"

#include <algorithm>

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "config/text_file.h"
#include "config/toml_reader.h"
#include "net/address.h"

namespace subspace {
namespace {

constexpr char kCertificateKeys[] = R"(certificate_file = "node.crt"
private_key_file = "node.key"
)";

constexpr char kConfigTemplate[] = R"(# Relative paths start at the directory of this file.
{cluster_name}node_id = {id}
machine = {machine}
gateway_only = {gateway_only}
data_directory = {data_directory}
{loop_cpu}
[client]
listen = "{client_address}"
websocket_listen = "{websocket_address}"
{client_tls}
[peer]
listen = "{peer_address}"
{peer_tls}ca_file = "ca.crt"

[admin]
listen = "{admin_address}"
{admin_tls}
[tokens]
key_files = ["token.key"]
{operator_keys})";

constexpr char kOperatorKeysLine[] = "operator_key_files = [\"operator.pub\"]\n";

}  // namespace

std::string format_new_config(const NodePlan& plan, const internal::NodeManifest& node,
                              const internal::ClusterManifest& manifest, bool uses_operator_key) {
  const bool has_client_tls = manifest.has_client_tls();
  const std::string cluster_name =
      manifest.cluster_name().empty()
          ? ""
          : fmt::format("cluster_name = {}\n", quote_toml_string(manifest.cluster_name()));
  const std::string& url = node.admin_url();
  const std::string loop_cpu =
      plan.loop_cpu_index ? fmt::format("loop_cpu_index = {}\n", *plan.loop_cpu_index) : "";
  return fmt::format(
      kConfigTemplate, fmt::arg("cluster_name", cluster_name), fmt::arg("loop_cpu", loop_cpu),
      fmt::arg("operator_keys", uses_operator_key ? kOperatorKeysLine : ""),
      fmt::arg("id", node.id()), fmt::arg("machine", quote_toml_string(node.machine())),
      fmt::arg("gateway_only", node.is_gateway_only()),
      fmt::arg("data_directory", quote_toml_string(plan.data_directory.string())),
      fmt::arg("client_address", node.client_address()),
      fmt::arg("websocket_address", node.websocket_address()),
      fmt::arg("client_tls", has_client_tls ? kCertificateKeys : ""),
      fmt::arg("peer_address", node.peer_address()), fmt::arg("peer_tls", kCertificateKeys),
      fmt::arg("admin_address", url.substr(url.rfind('/') + 1)),
      fmt::arg("admin_tls", url.starts_with("https") ? kCertificateKeys : ""));
}

StatusOr<std::string> format_moved_config(const internal::NodeManifest& node,
                                          const std::string& new_host,
                                          const internal::ClusterManifest& manifest) {
  SUBSPACE_ASSIGN_OR_RETURN(std::string text, read_text_file(node.config_file()));
  const int address_count = absl::StrReplaceAll(
      {{'"' + format_host_prefix(get_node_host(node)), '"' + format_host_prefix(new_host)}}, &text);
  if (const size_t offset = text.find("\nseeds"); offset != std::string::npos) {
    text.erase(offset, text.find('\n', offset + 1) - offset);
  }
  std::vector<std::string> seeds;
  for (const internal::NodeManifest& peer : manifest.nodes()) {
    if (peer.id() == node.id() || peer.is_gateway_only()) continue;
    seeds.push_back(quote_toml_string(peer.peer_address()));
  }
  const int table_count = absl::StrReplaceAll(
      {{"\n[peer]", fmt::format("\n[peer]\nseeds = [{}]", fmt::join(seeds, ", "))}}, &text);
  if (address_count > 0 && table_count == 1 && TomlReader::parse_text(text, {}).ok()) return text;
  return absl::FailedPreconditionError(fmt::format(
      "{} must have addresses of the host {}, a [peer] table, and any peer.seeds on one line",
      node.config_file(), get_node_host(node)));
}

StatusOr<std::optional<std::string>> format_config_with_operator_key(
    const std::filesystem::path& file) {
  SUBSPACE_ASSIGN_OR_RETURN(std::string text, read_text_file(file));
  SUBSPACE_ASSIGN_OR_RETURN(TomlReader root, TomlReader::parse_text(text, file));
  if (root.get_table("tokens").has_key("operator_key_files")) return std::nullopt;
  const std::string table = fmt::format("\n[tokens]\n{}", kOperatorKeysLine);
  if (absl::StrReplaceAll({{"\n[tokens]\n", table}}, &text) == 1) return text;
  return absl::FailedPreconditionError(
      fmt::format("{} must have one line \"[tokens]\"", file.string()));
}

StatusOr<bool> set_config_file_key(const std::filesystem::path& file, const std::string& key,
                                   const std::string& value) {
  SUBSPACE_ASSIGN_OR_RETURN(const std::string text, read_text_file(file));
  std::vector<std::string> lines = absl::StrSplit(text, '\n');
  const std::string new_line = fmt::format("{} = {}", key, value);
  if (std::ranges::count(lines, new_line) != 0) return false;
  std::erase_if(lines, [&](const std::string& line) {
    return line.starts_with(key + " =") || line.starts_with(key + '=');
  });
  SUBSPACE_RETURN_IF_ERROR(
      write_text_file(file, fmt::format("{}\n{}", new_line, fmt::join(lines, "\n"))));
  return true;
}

std::string format_host_prefix(const std::string& host) {
  const std::string address = format_address({host});
  return address.substr(0, address.rfind(':') + 1);
}

}  // namespace subspace
