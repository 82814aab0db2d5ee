#include <google/protobuf/stubs/logging.h>

#ifdef SUBSPACE_USES_MIMALLOC
#include <mimalloc.h>
#endif

#include "cli/command_line.h"
#include "cli/commands.h"

int main(int argument_count, char** arguments) {
#ifdef SUBSPACE_USES_MIMALLOC
  // A node's working set is far larger than what the TLB covers with 4 KiB pages.
  mi_option_enable(mi_option_large_os_pages);
#endif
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
