#pragma once

#include <chrono>
#include <filesystem>
#include <memory>

#include "net/unique_descriptor.h"
#include "node/node.h"
#include "server/node_config.h"

// The decisions of a node process about its data directory. Damage never makes it delete data that
// it has not recovered from its peers.

namespace subspace {

// Replaces config.data_directory by a subdirectory that holds nothing of an earlier process but the
// identity provider's keys. Returns its lock, and fails if another process holds that.
StatusOr<UniqueDescriptor> prepare_ephemeral_directory(NodeConfig& config);

// Fails if the directory belongs to a member with another node_id. A damaged store is replaced only
// if the other replicas are a majority. Blocks.
StatusOr<std::unique_ptr<KeyValueStore>> open_node_store(const NodeConfig& config,
                                                         FileSystem& files);

// Fails if `config` sets a key that was fixed, with another value, when the node joined.
Status check_fixed_keys(const NodeConfig& config, const internal::Topology& topology);

// Removes, in the background, the files in `directory` that were quarantined before `cutoff`. They
// may be the last copy, so they stay until every replica of `node` has caught up.
void expire_damaged_files(Node& node, const std::filesystem::path& directory,
                          std::chrono::system_clock::time_point cutoff);

// Adds the data directory and the remedies to a kDataLoss error, and returns any other unchanged.
Status add_damage_remedies(const NodeConfig& config, const Status& status);

}  // namespace subspace
