#pragma once

#include <functional>
#include <string>
#include <vector>

#include "cli/command_line.h"
#include "deployment/admin_client.h"
#include "subspace/v1/operator.pb.h"

namespace subspace {

inline constexpr char kDefaultClusterDirectory[] = "subspace-cluster";

// Also reads the environment variable SUBSPACE_CLUSTER.
void add_cluster_directory_option(CommandLine& command, std::string& directory);

// How a command reaches a cluster: through its directory, or through URLs and a token.
struct ConnectionArguments {
  void add_options(CommandLine& command);
  StatusOr<std::vector<AdminClient>> list_nodes() const;
  // A reachable node that belongs to the cluster.
  StatusOr<AdminClient> find_member() const;
  // As found_named_cluster(), for list_nodes().
  Status found_cluster(const internal::Topology& topology,
                       const std::function<Status(const internal::Topology&)>& found) const;

  std::string directory = kDefaultClusterDirectory;
  std::vector<std::string> urls;
  std::string token;
  std::string ca_file;
  bool prints_json = false;
};

struct PlacementArguments {
  void add_options(CommandLine& command);
  Status check_placement(const internal::Topology& topology) const;

  bool allows_unsafe_placement = false;
};

// The settings of a new universe.
struct SettingsArguments {
  void add_options(CommandLine& command);
  StatusOr<v1::Settings> parse_settings() const;
  // Also checks that a universe can have them, with defaults for the others.
  StatusOr<v1::Settings> load_settings() const;
  // `good_allowances.7=0` changes one good, unlike a whole table. An empty table or list is reset.
  StatusOr<v1::ChangeSettings> parse_change() const;
  // For a universe that is restored from `backup_directory`.
  StatusOr<v1::Settings> load_restored_settings(const std::string& backup_directory) const;

  std::string file;
  std::vector<std::string> overrides;
};

}  // namespace subspace
