#pragma once

#include "common/timer.h"
#include "node/node_context.h"

namespace subspace {

// A later version may have other voters, and a restart erases the records of an unfinished restore.
inline bool is_founding_resumable(const internal::Topology& topology) {
  return topology.version() == 1 && topology.epoch() == 1;
}

// A file that exists from `cluster init` until the node has seen a leader of every group. It tells
// a group that was never founded from one that has lost all its disks.
class FoundingMarker {
 public:
  explicit FoundingMarker(NodeContext& node);

  // Blocks. An unreadable file counts as absent.
  void load_file();
  // The file is durable before any topology that is offered afterwards.
  void create_file(const internal::Topology& topology);
  // Removes the file if the founding has finished.
  bool is_founding_unfinished();

 private:
  void remove_file_if_finished();

  NodeContext& node_;
  // In the file. Zero if there is none.
  uint64_t cluster_id_ = 0;
  Timer timer_;
};

}  // namespace subspace
