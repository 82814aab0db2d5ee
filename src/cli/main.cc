#include <google/protobuf/stubs/logging.h>

#include "cli/command_line.h"
#include "cli/commands.h"

// Read by jemalloc. A node's working set is far larger than what the TLB covers with 4 KiB pages.
const char* malloc_conf = "thp:always,metadata_thp:auto,narenas:4";

int main(int argument_count, char** arguments) {
  // Otherwise a client could fill the log by sending invalid UTF-8.
  google::protobuf::SetLogHandler(nullptr);

  subspace::CommandLine program("subspace", "A multiplayer universe in which each player may warp");
  subspace::add_node_command(program);
  subspace::add_token_command(program);
  subspace::add_admin_commands(program);
  subspace::CommandLine cluster = program.add_group("cluster", "Create and change a cluster");
  subspace::add_cluster_up_command(cluster);
  subspace::add_cluster_configure_command(cluster);
  subspace::add_cluster_init_command(cluster);
  subspace::add_cluster_operation_commands(cluster);
  subspace::add_backup_commands(program);
  return program.run(argument_count, arguments);
}
