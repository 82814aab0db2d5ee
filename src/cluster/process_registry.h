#pragma once

#include <map>
#include <set>

#include "cluster/peer_frame.h"
#include "common/task_scope.h"
#include "common/timer.h"
#include "storage/file_system.h"

namespace subspace {

namespace internal {
class Topology;
}

// Ensures that one process at a time votes under each node id. It keeps the highest Incarnation of
// each node, on disk, and exchanges those of data nodes on Service::kProcesses. The mesh refuses
// lower ones. A process passes the restart rule only after every member of the group has stored its
// incarnation, so no earlier process can form a quorum afterwards.
class ProcessRegistry final : public PeerHandler {
 public:
  // `on_replaced` gets each node whose incarnation has risen, the local one too. The registry
  // changes `local.incarnation_number`.
  ProcessRegistry(EventLoop& loop, PeerNetwork& peers, PeerIdentity& local,
                  Callback<void(NodeId)> on_replaced);

  // Reads the incarnations of the local cluster, and numbers this process above its predecessor and
  // at least `min_number`. Without this call nothing is stored. Blocks. `files` must outlive the
  // loop's background work.
  Status load(FileSystem& files, uint64_t min_number);
  void set_topology(const internal::Topology& topology);
  // A process on an old or empty disk may be numbered below its predecessor. It corrects that when
  // a peer tells it, unless `has_passed_restart_rule` is true for any of its replicas.
  void set_restart_rule_check(Callback<bool()> has_passed_restart_rule) {
    has_passed_restart_rule_ = std::move(has_passed_restart_rule);
  }
  // Told once a later process has taken the local node id. It must suspend the mesh for good.
  void set_replacement_listener(Callback<void(Status)> on_local_replacement) {
    on_local_replacement_ = std::move(on_local_replacement);
  }

  // Ignores an `incarnation` that is not the highest of `node`, which must be a peer.
  void record_incarnation(NodeId node, Incarnation incarnation);
  // Zero if none is known.
  Incarnation find_incarnation(NodeId node) const;
  bool is_durable(NodeId node) const { return !unsynced_nodes_.contains(node); }
  // The message that tells an earlier process of `node` of its successor.
  std::string encode_incarnation(NodeId node) const;

 private:
  using Incarnations = std::map<NodeId, Incarnation>;

  bool on_message(Endpoint sender, std::string_view message) override;
  void on_link_up(NodeId peer) override;
  void on_link_down(NodeId peer) override { linked_peers_.erase(peer); }

  bool may_vote(NodeId node) const;
  void resolve_local_conflict(Incarnation other);
  void store_incarnation(NodeId node, Incarnation incarnation);
  void start_write();
  void finish_write(const Incarnations& written, const Status& status);

  PeerNetwork& peers_;
  PeerIdentity& local_;
  Callback<void(NodeId)> on_replaced_;
  Callback<void(Status)> on_local_replacement_ = [](const Status& /*reason*/) {};
  Callback<bool()> has_passed_restart_rule_ = [] { return false; };
  FileSystem* files_ = nullptr;
  Incarnations incarnations_;
  std::set<NodeId> linked_peers_;
  // Gateway-only and removed nodes. They store nothing, and their incarnations are not passed on.
  std::set<NodeId> non_voting_nodes_;
  // A write is in progress, or awaits its retry, unless this is empty.
  std::set<NodeId> unsynced_nodes_;
  int renumbering_count_ = 0;
  bool is_replaced_ = false;
  Timer retry_timer_;
  TaskScope scope_;
};

}  // namespace subspace
