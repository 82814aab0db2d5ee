#include "cli/shared_arguments.h"

#include <algorithm>

#include <absl/strings/numbers.h>

#include "cli/role_arguments.h"
#include "cluster/placement.h"
#include "config/text_file.h"
#include "config/toml_reader.h"
#include "deployment/backup_files.h"
#include "deployment/cluster_calls.h"
#include "deployment/cluster_founding.h"
#include "node/settings_changes.h"
#include "node/universe_rules.h"

namespace subspace {
namespace {

void read_good_allowances(TomlReader table, v1::Settings& settings) {
  for (const std::string& key : table.list_keys()) {
    uint32_t good_id = 0;
    if (!absl::SimpleAtoi(key, &good_id)) table.add_error(key, "is not a good id");
    uint64_t daily_allowance = 0;
    table.read_integer(key, daily_allowance);
    v1::GoodAllowance& allowance = *settings.add_good_allowances();
    allowance.set_good_id(good_id);
    allowance.set_daily_allowance(daily_allowance);
  }
}

void read_launch_sites(std::vector<TomlReader> tables, v1::Settings& settings) {
  for (TomlReader& table : tables) {
    v1::LaunchSite& site = *settings.add_launch_sites();
    table.require_key("body_id");
    table.read_message(site);
    double latitude_deg = 0;
    double longitude_deg = 0;
    table.read_number("latitude_deg", latitude_deg, -90, 90);
    table.read_number("longitude_deg", longitude_deg, -360, 360);
    if (latitude_deg != 0) site.set_latitude_deg(latitude_deg);
    if (longitude_deg != 0) site.set_longitude_deg(longitude_deg);
  }
}

}  // namespace

void add_cluster_directory_option(CommandLine& command, std::string& directory) {
  command.add_option("--cluster,--data-directory", directory,
                     "The directory that holds cluster.json and the cluster's keys");
  command.set_environment_variable("--cluster", "SUBSPACE_CLUSTER");
}

void ConnectionArguments::add_options(CommandLine& command) {
  add_cluster_directory_option(command, directory);
  command.add_option("--url", urls, "A node's HTTP API, in place of those in cluster.json");
  command.add_option("--token", token, "An operator token; with --url, no directory is needed");
  command.set_environment_variable("--token", "SUBSPACE_TOKEN");
  command.add_option("--ca-file", ca_file, "The CA certificates that verify https URLs");
  command.add_flag("--json", prints_json, "Print the result as JSON");
}

StatusOr<std::vector<AdminClient>> ConnectionArguments::list_nodes() const {
  AdminClient client{.token = token};
  std::vector<std::string> node_urls = urls;
  if (urls.empty() || token.empty()) {
    if (directory == kDefaultClusterDirectory && !ClusterDirectory::has_manifest(directory)) {
      return absl::InvalidArgumentError(fmt::format(
          "there is no cluster in ./{}; pass --cluster, or --url and --token", directory));
    }
    SUBSPACE_ASSIGN_OR_RETURN(const auto cluster, ClusterDirectory::open(directory));
    if (token.empty()) {
      client.token = cluster.sign_token({.is_operator = true, .subject = get_user_name()});
      client.token_key_file = cluster.get_manifest().operator_key_file();
    }
    client.trusted_certificates_pem = cluster.get_ca_certificate_pem();
    for (const internal::NodeManifest& node : cluster.get_manifest().nodes()) {
      if (urls.empty()) node_urls.push_back(node.admin_url());
    }
  }
  if (!ca_file.empty()) {
    SUBSPACE_ASSIGN_OR_RETURN(client.trusted_certificates_pem, read_text_file(ca_file));
  }
  if (node_urls.empty()) {
    return absl::InvalidArgumentError(
        fmt::format("the cluster.json in {} lists no node; pass --url", directory));
  }
  std::vector<AdminClient> nodes;
  for (const std::string& url : node_urls) nodes.emplace_back(client).url = url;
  return nodes;
}

StatusOr<AdminClient> ConnectionArguments::find_member() const {
  SUBSPACE_ASSIGN_OR_RETURN(const std::vector<AdminClient> nodes, list_nodes());
  return find_cluster_member(nodes);
}

Status ConnectionArguments::found_cluster(
    const internal::Topology& topology,
    const std::function<Status(const internal::Topology&)>& found) const {
  SUBSPACE_ASSIGN_OR_RETURN(const std::vector<AdminClient> nodes, list_nodes());
  if (!urls.empty()) return found_named_cluster(nullptr, nodes, topology, found);
  SUBSPACE_ASSIGN_OR_RETURN(auto cluster, ClusterDirectory::open(directory));
  return found_named_cluster(&cluster, nodes, topology, found);
}

void PlacementArguments::add_options(CommandLine& command) {
  command.add_flag("--allow-unsafe-placement", allows_unsafe_placement,
                   "Accept a cluster that cannot survive the loss of a machine");
}

Status PlacementArguments::check_placement(const internal::Topology& topology) const {
  const Status status = check_survives_machine_loss(topology);
  if (status.ok() || allows_unsafe_placement) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("the cluster would not survive the loss of a machine: {}; use at least three "
                  "machines of similar size, or pass --allow-unsafe-placement",
                  std::string(status.message())));
}

void SettingsArguments::add_options(CommandLine& command) {
  command.add_option("--settings", file, "A TOML file with the settings of the new universe");
  command.add_option("--setting", overrides, "One such setting, as key=value");
}

StatusOr<v1::Settings> SettingsArguments::parse_settings() const {
  SUBSPACE_ASSIGN_OR_RETURN(TomlReader root, TomlReader::parse_with_overrides(file, overrides));
  v1::Settings settings;
  std::filesystem::path bodies_file;
  root.read_message(settings);
  read_good_allowances(root.get_table("good_allowances"), settings);
  read_launch_sites(root.get_tables("launch_sites"), settings);
  root.read_path("bodies_file", bodies_file);
  SUBSPACE_RETURN_IF_ERROR(root.finish());
  if (!bodies_file.empty()) {
    SUBSPACE_ASSIGN_OR_RETURN(*settings.mutable_bodies_toml(), read_text_file(bodies_file));
    SUBSPACE_RETURN_IF_ERROR(
        SolarSystem::parse_toml(settings.bodies_toml(), bodies_file.string()).status());
  }
  return settings;
}

StatusOr<v1::Settings> SettingsArguments::load_settings() const {
  SUBSPACE_ASSIGN_OR_RETURN(v1::Settings settings, parse_settings());
  SUBSPACE_RETURN_IF_ERROR(make_universe_rules(settings).status());
  return settings;
}

StatusOr<v1::ChangeSettings> SettingsArguments::parse_change() const {
  v1::ChangeSettings change;
  SUBSPACE_ASSIGN_OR_RETURN(*change.mutable_settings(), parse_settings());
  // The request cannot distinguish an empty list from an absent one.
  SUBSPACE_ASSIGN_OR_RETURN(const auto root, TomlReader::parse_with_overrides(file, overrides));
  for (int index = 0; index < v1::Settings::descriptor()->field_count(); ++index) {
    const auto* field = v1::Settings::descriptor()->field(index);
    if (field->is_repeated() && root.has_key(field->name()) &&
        v1::Settings::GetReflection()->FieldSize(change.settings(), field) == 0) {
      change.add_reset_names(field->name());
    }
  }
  if (change.settings().good_allowances().empty()) return change;
  std::vector<std::string> other_overrides = overrides;
  std::erase_if(other_overrides,
                [](const std::string& entry) { return entry.starts_with("good_allowances."); });
  SUBSPACE_ASSIGN_OR_RETURN(const auto other_root,
                            TomlReader::parse_with_overrides(file, other_overrides));
  change.set_keeps_other_allowances(!other_root.has_key("good_allowances"));
  return change;
}

StatusOr<v1::Settings> SettingsArguments::load_restored_settings(
    const std::string& backup_directory) const {
  SUBSPACE_ASSIGN_OR_RETURN(const auto manifest, read_backup_manifest(backup_directory));
  SUBSPACE_ASSIGN_OR_RETURN(const v1::ChangeSettings change, parse_change());
  return merge_settings(manifest.settings(), change);
}

}  // namespace subspace
