#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/status.h"

namespace subspace {

struct SharedConfiguration {
  // Each is "host" or "host:port". The certificate is valid for these and the names below them.
  std::vector<std::string> seeds;
  // Further names of the certificate.
  std::vector<std::string> dns_names;
};

// Writes the subdirectory `shared` of a cluster directory, which is created if it is absent, and
// returns its path. Nodes that start from it differ only in their environment variables. A repeated
// call renews the certificate and the keys, and keeps node.toml.
StatusOr<std::filesystem::path> write_shared_configuration(
    const std::filesystem::path& cluster_directory, const SharedConfiguration& configuration);

}  // namespace subspace
