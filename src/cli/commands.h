#pragma once

#include "cli/command_line.h"

namespace subspace {

void add_node_command(CommandLine& program);
void add_token_command(CommandLine& program);
void add_cluster_up_command(CommandLine& cluster);

}  // namespace subspace
