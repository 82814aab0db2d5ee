#pragma once

#include "common/status.h"
#include "server/node_config.h"

namespace subspace {

// Runs a Node on real sockets and disks until SIGTERM, SIGINT or a disk failure. SIGHUP reloads
// certificates, token keys and the log level. Call it before any thread is started.
Status run_node_process(const NodeConfigSource& source, bool exits_on_stdin_close);

}  // namespace subspace
