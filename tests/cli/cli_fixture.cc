#include "cli/cli_fixture.h"

#include "config/text_file.h"
#include "deployment/cluster_calls.h"

namespace subspace {

std::unique_ptr<ChildProcess> Cli::spawn_program(std::vector<std::string> arguments,
                                                 const std::string& log_file) {
  std::filesystem::remove(log_file);
  arguments.insert(arguments.begin(), SUBSPACE_PROGRAM);
  return ChildProcess::spawn(std::move(arguments), log_file).value();
}

StatusOr<std::string> Cli::run_program(std::vector<std::string> arguments) {
  const std::string log_file = get_path("command.log");
  const auto exit_code = spawn_program(std::move(arguments), log_file)->wait_for_exit(kTimeout);
  SUBSPACE_ASSIGN_OR_RETURN(std::string output, read_text_file(log_file));
  if (exit_code != 0) return absl::UnknownError(output);
  return output;
}

StatusOr<std::string> Cli::run_on(const LocalCluster& cluster, std::vector<std::string> arguments) {
  arguments.push_back("--cluster=" + cluster.get_directory().get_manifest_file().string());
  return run_program(std::move(arguments));
}

Status Cli::wait_for_text(const std::filesystem::path& file, const std::string& text) {
  return retry_until_available(kTimeout, [&] {
    SUBSPACE_ASSIGN_OR_RETURN(const std::string contents, read_text_file(file));
    return contents.find(text) != std::string::npos ? Status() : absl::UnavailableError(contents);
  });
}

std::unique_ptr<LocalCluster> Cli::open_cluster(const std::string& name) {
  LocalClusterOptions options{.directory = get_path(name), .program = SUBSPACE_PROGRAM};
  options.settings.set_shard_count(6);
  return LocalCluster::open(options).value();
}

std::unique_ptr<BlockingClient> Cli::connect_client(const ClusterDirectory& directory,
                                                    const std::string& token) {
  return std::make_unique<BlockingClient>(
      make_tls_runtime(directory.get_ca_certificate_pem()).value(),
      ClientOptions{.addresses = directory.list_client_addresses(), .token = token});
}

std::unique_ptr<BlockingClient> Cli::connect_player(const ClusterDirectory& directory) {
  return connect_client(directory, directory.sign_token({PlayerId(1)}));
}

}  // namespace subspace
