#pragma once

#include "cli/command_line.h"

namespace subspace {

void add_admin_commands(CommandLine& program);
void add_node_command(CommandLine& program);
void add_token_command(CommandLine& program);
void add_cluster_up_command(CommandLine& cluster);
void add_cluster_configure_command(CommandLine& cluster);
void add_cluster_share_command(CommandLine& cluster);
void add_cluster_init_command(CommandLine& cluster);
void add_cluster_host_commands(CommandLine& cluster);
void add_cluster_upgrade_command(CommandLine& cluster);
// status, add, drain, remove and recover.
void add_cluster_operation_commands(CommandLine& cluster);
void add_backup_commands(CommandLine& program);

}  // namespace subspace
