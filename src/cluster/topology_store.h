#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <optional>
#include <vector>

#include "cluster/cluster_selector.h"
#include "cluster/peer_network.h"
#include "cluster/topology_format.h"
#include "common/task_scope.h"
#include "common/timer.h"
#include "storage/file_system.h"

namespace subspace {

// Empty if the disk has no topology. Blocks.
StatusOr<std::optional<internal::Topology>> read_stored_topology(FileSystem& file_system);

// Holds the highest topology version that this node has seen, keeps it on disk, and exchanges it
// with peers on Service::kTopology. Construct and load() it before any link is up.
//
// A version becomes visible only once it is durable, so a restarted node never knows less than it
// has acted on.
class TopologyStore final : private PeerHandler {
 public:
  // `file_system` must outlive the loop's background work.
  TopologyStore(EventLoop& loop, FileSystem& file_system, PeerNetwork& peers, uint64_t boot_id);
  ~TopologyStore() override;

  // Blocks on the disk, so it is for startup only. A missing file is not an error.
  Status load();

  // Gets each failure of a write, which is then retried.
  void set_failure_listener(Callback<void(Status)> on_failure) {
    on_failure_ = std::move(on_failure);
  }

  // Null until a topology is known. Each new version overwrites the object.
  const internal::Topology* find_topology() const { return current_ ? &*current_ : nullptr; }

  // `on_change` gets the current topology at once, if any, and then each new one, for the store's
  // lifetime. Versions may be skipped.
  void add_listener(Callback<void(const internal::Topology&)> on_change);

  // Ignores a version that is not the highest so far. Fails if `topology` is invalid or belongs
  // to another cluster.
  Status offer_topology(const internal::Topology& topology);

  const JoinPolicy& get_join_policy() const { return selector_.get_policy(); }
  void set_join_policy(JoinPolicy policy) { selector_.set_policy(std::move(policy)); }
  // Gets each topology that peers offer to a node without one, while ClusterSelector awaits its
  // confirmation. The listener should dial its nodes.
  void set_candidate_listener(Callback<void(const internal::Topology&)> on_candidate) {
    on_candidate_ = std::move(on_candidate);
  }
  // Until there is a topology, gets each result of ClusterSelector::explain_wait().
  void set_offer_listener(Callback<void(Status)> on_offers_changed) {
    on_offers_changed_ = std::move(on_offers_changed);
  }

  // No write is in progress, and every connected peer has stated a version that is not higher.
  bool has_newest_topology() const;

  // Adds to fenced_node_ids. Requires a topology. `on_durable` may run before this returns.
  void fence_nodes(const NodeIdList& node_ids, Task on_durable);
  // Gets each fenced node as soon as it is known, before it is durable. Set it before load().
  void set_fence_listener(Callback<void(NodeId)> on_fenced) { on_fenced_ = std::move(on_fenced); }

 private:
  bool on_message(Endpoint sender, std::string_view message) override;
  void on_link_up(NodeId peer) override;
  void on_link_down(NodeId peer) override;

  Status receive_topology(NodeId sender, const internal::TopologyAnnouncement& announcement);
  bool merge_fenced_nodes(const NodeIdList& node_ids);
  void request_write();
  void start_write();
  void finish_write(internal::Topology topology, const Status& status);
  void publish_topology(internal::Topology topology);
  void send_announcement(NodeId peer);

  FileSystem& file_system_;
  PeerNetwork& peers_;
  ClusterSelector selector_;
  Callback<void(const internal::Topology&)> on_candidate_ = [](const auto& /*topology*/) {};
  Callback<void(Status)> on_offers_changed_ = [](const Status& /*wait_reason*/) {};
  std::optional<internal::Topology> current_;
  // The highest version offered, durable or not.
  internal::Topology newest_;
  bool is_writing_ = false;
  // `newest_` has changed since the last write started.
  bool is_dirty_ = false;
  std::vector<Task> durability_waiters_;
  Callback<void(NodeId)> on_fenced_ = [](NodeId /*node*/) {};
  // For each connected peer, the version that it stated or was sent, once there is one.
  std::map<NodeId, std::optional<uint64_t>> peer_versions_;
  // A list, because a listener may add another.
  std::list<Callback<void(const internal::Topology&)>> listeners_;
  Callback<void(Status)> on_failure_ = [](const Status& /*error*/) {};
  Timer retry_timer_;
  TaskScope scope_;
};

}  // namespace subspace
