#pragma once

#include "deployment/cluster_directory.h"

// Generates and edits the text of a node.toml. Edits preserve the operator's other lines.

namespace subspace {

std::string format_new_config(const NodePlan& plan, const internal::NodeManifest& node,
                              const internal::ClusterManifest& manifest, bool uses_operator_key);

// The configuration of `node` at `new_host`, with the data nodes of `manifest` as its seeds.
StatusOr<std::string> format_moved_config(const internal::NodeManifest& node,
                                          const std::string& new_host,
                                          const internal::ClusterManifest& manifest);

// The contents of `file` with operator.pub as the operator key, or nullopt if it names such a key.
StatusOr<std::optional<std::string>> format_config_with_operator_key(
    const std::filesystem::path& file);

// Sets a top-level key. `value` is TOML. Returns false if `file` has that line already.
StatusOr<bool> set_config_file_key(const std::filesystem::path& file, const std::string& key,
                                   const std::string& value);

// The part of an address before its port, such as "[::1]:".
std::string format_host_prefix(const std::string& host);

}  // namespace subspace
