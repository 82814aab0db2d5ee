#include <google/protobuf/stubs/logging.h>

#include "cli/command_line.h"
#include "cli/commands.h"

// Read by jemalloc; the variable MALLOC_CONF overrides it. journal/measurements/memory.md has the
// measurements.
const char* malloc_conf =
    // Each thread has its own arena, whatever it allocates; server/allocator.h supplies their
    // pages.
    "narenas:12,oversize_threshold:0,metadata_thp:auto,max_background_threads:1,"
    // Decommitted memory is reused in address order, which lets whole huge pages become free.
    "dirty_decay_ms:5000,"
    // Larger thread caches save 1% of the CPU for 20 MiB
    // (journal/decisions/background-scheduling.md).
    "tcache_gc_incr_bytes:2097152,lg_tcache_nslots_mul:3,"
    "tcache_nslots_small_min:64,tcache_nslots_small_max:1024,"
    // MALLOC_CONF=prof:true adds the metric subspace_heap_owner_bytes, which explains a growing
    // heap. It is off because each sample unwinds a stack under locks that all threads share
    // (journal/measurements/players-per-core.md).
    "prof:false,lg_prof_sample:19";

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
  subspace::add_cluster_share_command(cluster);
  subspace::add_cluster_init_command(cluster);
  subspace::add_cluster_host_commands(cluster);
  subspace::add_cluster_upgrade_command(cluster);
  subspace::add_cluster_operation_commands(cluster);
  subspace::add_backup_commands(program);
  return program.run(argument_count, arguments);
}
