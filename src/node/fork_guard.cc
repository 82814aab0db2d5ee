#include "node/fork_guard.h"

#include <algorithm>

#include "common/log.h"
#include "storage/whole_file.h"

namespace subspace {
namespace {

constexpr std::string_view kMarkerName = "forked";

Status make_fork_error(std::string_view finding) {
  return absl::FailedPreconditionError(fmt::format(
      "the data directory is an old copy: {}. Writes that this node has acknowledged since then "
      "exist only in it, and nothing was deleted. To rejoin the cluster, move the directory aside "
      "and start with an empty one. To read those writes, remove its file `{}` and start it where "
      "no other node reaches it",
      finding, kMarkerName));
}

bool has_other_data_node(const internal::Topology& topology, NodeId local_node) {
  return std::ranges::any_of(topology.nodes(), [&](const internal::NodeRecord& record) {
    return record.id() != local_node.value && !record.is_gateway_only() &&
           !is_fenced(topology, record.id());
  });
}

}  // namespace

ForkGuard::ForkGuard(NodeContext& node) : node_(node), start_time_(node.loop.get_time()) {
  node.mesh.set_fork_listener(
      [this](const SoleStart& start, NodeId peer) { stop_node(start, peer); });
}

Status ForkGuard::check_disk() const {
  const StatusOr<std::string> finding = read_whole_file(node_.files, kMarkerName);
  if (finding.ok()) return make_fork_error(*finding);
  return absl::IsNotFound(finding.status()) ? absl::OkStatus() : finding.status();
}

bool ForkGuard::may_recover_alone() {
  if (!node_.topologies.has_newest_topology()) return false;
  const internal::Topology& topology = *node_.topologies.find_topology();
  const uint64_t boot_id = node_.options.mesh.boot_id;
  if (has_other_data_node(topology, node_.id) ||
      std::ranges::count(topology.sole_starts(), boot_id, &internal::SoleStart::id) != 0) {
    return true;
  }
  const Duration delay = node_.options.control.sole_start_delay;
  if (node_.loop.get_time() - start_time_ >= delay) {
    node_.topologies.record_sole_start(boot_id);
  } else if (!std::exchange(has_logged_wait_, true)) {
    log_info(
        "node {} knows no other data node, and waits replication.sole_start_delay_s {} for one "
        "that was added after its disk was written",
        node_.id, std::chrono::duration<double>(delay).count());
  }
  return false;
}

// The marker keeps the next process from serving the fork while the peers are unreachable.
void ForkGuard::stop_node(const SoleStart& start, NodeId peer) {
  const std::string finding = fmt::format(
      "node {} resumed alone at topology version {}, but node {} has a later version that does "
      "not descend from that start",
      node_.id, start.topology_version, peer);
  if (const Status status = replace_whole_file(node_.files, kMarkerName, finding); !status.ok()) {
    log_error("cannot write the file {}: {}", kMarkerName, status.ToString());
  }
  node_.on_fatal_error(make_fork_error(finding));
}

}  // namespace subspace
