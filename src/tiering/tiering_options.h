#pragma once

#include <algorithm>
#include <cstddef>

#include "common/time.h"

namespace subspace {

struct TieringOptions {
  // How long an object outlives its catalog record, for replicas that have not checkpointed yet.
  Duration get_deletion_delay() const { return std::min<Duration>(sweep_interval, 1min); }
  // How often each shard's leader looks for a running copy of the cluster.
  Duration get_branch_check_interval() const {
    return std::min<Duration>({upload_interval, sweep_interval, 5min});
  }
  // Another branch needs one check to find a marker and one to publish its own, with a commit
  // between them.
  Duration get_branch_reply_timeout() const { return 3 * get_branch_check_interval(); }

  // How often each shard moves its cold data. A move rewrites the open chunk of each vessel that
  // has thrusted, so a shorter interval costs CPU.
  Duration upload_interval = 10min;
  // How often each shard lists its objects and deletes the unreferenced ones.
  Duration sweep_interval = 3h;
  Duration min_chat_age = 7 * 24h;
  // A segment ends with the block that reaches this size.
  size_t segment_bytes = size_t{2} << 20;
  size_t cache_bytes = size_t{32} << 20;
};

}  // namespace subspace
