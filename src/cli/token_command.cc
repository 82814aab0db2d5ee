#include "cli/commands.h"
#include "cli/role_arguments.h"
#include "cli/shared_arguments.h"
#include "deployment/cluster_directory.h"
#include "server/credentials.h"

namespace subspace {
namespace {

constexpr uint64_t kMaxLifetimeSeconds = 3650 * kDay / 1s;

struct TokenArguments {
  std::string directory = kDefaultClusterDirectory;
  std::string key_file;
  RoleArguments role;
  bool generates_secret = false;
  std::string key_pair_name;
  uint64_t lifetime_seconds = kDay / 1s;
  TokenScope scope;
};

StatusOr<TokenKey> load_key(const TokenArguments& arguments) {
  if (!arguments.key_file.empty()) return read_token_key(arguments.key_file);
  SUBSPACE_ASSIGN_OR_RETURN(const auto cluster, ClusterDirectory::open(arguments.directory));
  return cluster.get_signing_key(arguments.role.make_identity());
}

Status print_token(const TokenArguments& arguments) {
  const bool generates_key_pair = !arguments.key_pair_name.empty();
  if (arguments.role.count_roles() + arguments.generates_secret + generates_key_pair != 1) {
    return absl::InvalidArgumentError(
        "pass one of --player, --operator, --moderator, --monitor, --generate-secret and "
        "--generate-key-pair");
  }
  if (generates_key_pair)
    return write_key_pair_files(std::filesystem::absolute(arguments.key_pair_name));
  if (arguments.generates_secret) {
    fmt::print("{}\n", TokenKey::generate_secret());
    return absl::OkStatus();
  }
  SUBSPACE_ASSIGN_OR_RETURN(const TokenKey key, load_key(arguments));
  SUBSPACE_ASSIGN_OR_RETURN(
      const std::string token,
      key.sign_token(arguments.role.make_identity(),
                     std::chrono::seconds(arguments.lifetime_seconds), arguments.scope));
  fmt::print("{}\n", token);
  return absl::OkStatus();
}

}  // namespace

void add_token_command(CommandLine& program) {
  CommandLine command = program.add_command("token", "Sign a login token");
  TokenArguments& arguments = command.set_action(print_token);
  arguments.role.add_options(command);
  command.add_flag("--generate-secret", arguments.generates_secret,
                   "Print a new secret for a key file instead");
  command.add_option("--generate-key-pair", arguments.key_pair_name,
                     "Write a new key pair to NAME.key and NAME.pub instead");
  add_cluster_directory_option(command, arguments.directory);
  command.add_option("--key-file", arguments.key_file,
                     "A secret or a private key, in place of the cluster directory's");
  command.add_option("--lifetime", arguments.lifetime_seconds, {1, kMaxLifetimeSeconds},
                     "Seconds until the token expires");
  command.add_option("--audience", arguments.scope.audience, "The aud claim");
  command.add_option("--issuer", arguments.scope.issuer, "The iss claim");
}

}  // namespace subspace
