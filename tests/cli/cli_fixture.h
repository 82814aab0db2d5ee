#pragma once

#include <memory>
#include <string>
#include <vector>

#include "client/blocking_client.h"
#include "deployment/local_cluster.h"
#include "support/status_matchers.h"
#include "support/temporary_directory.h"

namespace subspace {

// Runs the `subspace` program against clusters in a temporary directory.
class Cli : public testing::Test {
 protected:
  static constexpr Duration kTimeout = 240s;

  std::string get_path(const std::string& name) const { return root_.get_path() / name; }

  // Both output streams; after a nonzero exit code, as the message of a failure.
  StatusOr<std::string> run_program(std::vector<std::string> arguments);
  // The same with --cluster.
  StatusOr<std::string> run_on(const LocalCluster& cluster, std::vector<std::string> arguments);
  std::unique_ptr<ChildProcess> spawn_program(std::vector<std::string> arguments,
                                              const std::string& log_file);
  static Status wait_for_text(const std::filesystem::path& file, const std::string& text);

  // Three nodes and six shards; nothing is started.
  std::unique_ptr<LocalCluster> open_cluster(const std::string& name);
  static std::unique_ptr<BlockingClient> connect_client(const ClusterDirectory& directory,
                                                        const std::string& token);
  static std::unique_ptr<BlockingClient> connect_player(const ClusterDirectory& directory);

 private:
  TemporaryDirectory root_;
};

}  // namespace subspace
