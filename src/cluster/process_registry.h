#pragma once

#include <deque>

#include "cluster/peer_frame.h"
#include "common/hash_map.h"

namespace subspace {

// The processes that have linked under each node id. One that was only hung when its node was
// started elsewhere has not passed the restart rule, and would vote beside its successor.
class ProcessRegistry {
 public:
  void add_process(const PeerIdentity& peer, MonotonicTime now);
  // `peer` was alive at some moment after `time`. A dead process therefore never replaces its
  // successor, however late its frames arrive.
  void replace_earlier_processes(const PeerIdentity& peer, MonotonicTime time);
  bool is_replaced(const PeerIdentity& peer) const;

 private:
  struct Process {
    uint64_t boot_id = 0;
    MonotonicTime first_hello_time;
    bool is_replaced = false;
  };

  HashMap<NodeId, std::deque<Process>> processes_;
};

}  // namespace subspace
