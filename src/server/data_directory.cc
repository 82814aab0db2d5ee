#include "server/data_directory.h"

#include <algorithm>

#include <absl/strings/numbers.h>

#include "cluster/placement.h"
#include "common/log.h"
#include "config/directory_lock.h"
#include "config/text_file.h"
#include "config/toml_reader.h"
#include "net/thread_scheduling.h"
#include "server/key_set_fetcher.h"
#include "storage/damaged_files.h"
#include "storage/rocksdb_store.h"

namespace subspace {
namespace {

constexpr char kOldCopyRemedy[] =
    "To rejoin the cluster, move it aside and start with an empty one";

// Under another id, the node would erase each replica that the topology does not place on that id.
Status record_node_id(const NodeConfig& config, bool is_member) {
  const std::filesystem::path file = config.data_directory / "node-id";
  const NodeId node = config.node.mesh.local_node;
  NodeId stored_node;
  if (absl::SimpleAtoi(read_text_file(file).value_or(""), &stored_node.value)) {
    if (stored_node == node) return absl::OkStatus();
    if (is_member) {
      return absl::FailedPreconditionError(fmt::format(
          "node_id {} differs from {} in {}; a new node needs an empty data_directory. If that "
          "file is wrong, remove it",
          node, stored_node, file.string()));
    }
  }
  return write_text_file(file, fmt::format("{}\n", node));
}

// Groups grow one at a time, and an arriving replica may still be empty.
bool has_other_copies(const internal::Topology& topology, NodeId local_node) {
  return std::ranges::all_of(topology.placements(), [&](const internal::Placement& placement) {
    std::vector<NodeId> holders = list_holders(placement);
    if (std::erase(holders, local_node) == 0) return true;
    std::erase_if(holders, [&](NodeId node) {
      return std::ranges::count(placement.arriving_nodes(), node.value) != 0;
    });
    return holders.size() >= 2;
  });
}

Status make_fixed_key_error(std::string_view key, const auto& value, const auto& fixed_value) {
  return absl::FailedPreconditionError(
      fmt::format("{} {} differs from {}, with which this node joined the cluster; to change it, "
                  "drain and remove the node, and add a new one",
                  key, value, fixed_value));
}

Status check_cluster_name(const NodeConfig& config, const internal::Topology& topology) {
  const std::string& name = config.node.join_policy.cluster_name;
  const std::string stored_name = get_cluster_name(topology);
  if (name.empty() || name == stored_name) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("cluster_name \"{}\" differs from \"{}\", whose data {} holds; correct the key, "
                  "or move the directory aside",
                  name, stored_name, config.data_directory.string()));
}

bool has_recovered_replicas(Node& node) {
  if (!node.check_membership().ok()) return false;
  if (node.find_data_services() == nullptr) return true;
  const ReplicaHost& replicas = *node.find_data_services()->replicas;
  return std::ranges::all_of(replicas.list_groups(), [&](ShardId group) {
    const GroupStatus status = replicas.get_group_status(group).value_or(GroupStatus());
    return status.is_serving && !status.is_damaged;
  });
}

}  // namespace

StatusOr<UniqueDescriptor> prepare_ephemeral_directory(NodeConfig& config) {
  const std::filesystem::path directory = config.data_directory / "ephemeral";
  SUBSPACE_ASSIGN_OR_RETURN(UniqueDescriptor lock, lock_directory(directory));
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;) {
    if (entry->path().filename() != kKeySetCacheFile)
      std::filesystem::remove_all(entry->path(), error);
    if (!error) entry.increment(error);
  }
  if (error) return make_file_error("empty", directory, error.value());
  config.data_directory = directory;
  return lock;
}

StatusOr<std::unique_ptr<KeyValueStore>> open_node_store(const NodeConfig& config,
                                                         FileSystem& files) {
  // An earlier release wrote this file when peers had shown it another history.
  if (const StatusOr<std::string> finding = read_text_file(config.data_directory / "forked");
      finding.ok()) {
    return absl::FailedPreconditionError(
        fmt::format("the data directory is an old copy: {}. {}", *finding, kOldCopyRemedy));
  }
  SUBSPACE_ASSIGN_OR_RETURN(const auto topology, read_stored_topology(files));
  SUBSPACE_RETURN_IF_ERROR(record_node_id(config, topology.has_value()));
  RocksDbOptions options{.memory_bytes = config.store_memory_mib << 20,
                         .compresses_keyframes = config.object_store.has_value(),
                         .prepare_flush_thread = lower_thread_priority};
  if (topology) {
    SUBSPACE_RETURN_IF_ERROR(check_cluster_name(config, *topology));
    SUBSPACE_RETURN_IF_ERROR(check_fixed_keys(config, *topology));
    options.replace_if_corrupt = has_other_copies(*topology, config.node.mesh.local_node);
    options.must_exist = true;
  }
  return open_rocksdb_store(config.data_directory / "store", options);
}

Status check_fixed_keys(const NodeConfig& config, const internal::Topology& topology) {
  const internal::NodeRecord* record = find_node_record(topology, config.node.mesh.local_node);
  if (record == nullptr) return absl::OkStatus();
  if (config.node.is_sole_data_node && count_data_nodes(topology) > 1) {
    return absl::FailedPreconditionError(
        fmt::format("is_sole_data_node is true, but the cluster has {} data nodes; remove that "
                    "key. If the node "
                    "has run alone with it, its data directory is an old copy. {}",
                    count_data_nodes(topology), kOldCopyRemedy));
  }
  if (record->is_gateway_only() != config.is_gateway_only) {
    return make_fixed_key_error("gateway_only", config.is_gateway_only, record->is_gateway_only());
  }
  // The default is the host name, which a container changes at each start.
  if (config.has_explicit_machine && record->machine() != config.node.machine) {
    return make_fixed_key_error("machine", quote_toml_string(config.node.machine),
                                quote_toml_string(record->machine()));
  }
  return absl::OkStatus();
}

void expire_damaged_files(Node& node, const std::filesystem::path& directory,
                          std::chrono::system_clock::time_point cutoff) {
  if (!has_recovered_replicas(node)) return;
  const auto remove_files = [directory, cutoff] {
    const Status status = remove_damaged_files(directory, cutoff);
    if (!status.ok()) log_error("cannot expire damaged files: {}", status.ToString());
  };
  node.get_context().loop.run_in_background(BackgroundQueue::kMaintenance, remove_files, [] {});
}

Status add_damage_remedies(const NodeConfig& config, const Status& status) {
  if (!absl::IsDataLoss(status)) return status;
  return absl::DataLossError(fmt::format(
      "data_directory {} is damaged: {}. Nothing was deleted. Replace the file; or, if other nodes "
      "hold a majority of each shard, start this one with an empty data_directory; or restore a "
      "backup",
      config.data_directory.string(), std::string(status.message())));
}

}  // namespace subspace
