#include "cli/cluster_output.h"

#include <algorithm>
#include <set>
#include <thread>

#include <absl/strings/str_join.h>

#include "cli/progress_line.h"
#include "cli/text_table.h"
#include "cluster/topology_format.h"
#include "deployment/cluster_calls.h"
#include "metadata/cluster_status.h"

namespace subspace {
namespace {

constexpr Duration kPollInterval = 200ms;

int64_t sum_bytes(const internal::StorageBytes& bytes) {
  return bytes.heads() + bytes.keyframes() + bytes.detail() + bytes.indexes() +
         bytes.definitions() + bytes.chat() + bytes.state() + bytes.orbit_index() +
         bytes.event_stream();
}

void print_warnings(const internal::ClusterStatus& status) {
  std::set<uint32_t> awaited_nodes;
  for (const internal::GroupHealth& group : status.groups()) {
    if (group.leader() != 0) continue;
    awaited_nodes.insert(group.awaited_nodes().begin(), group.awaited_nodes().end());
  }
  for (const internal::NodeStatus& node : status.nodes()) {
    const std::string& error = node.report().readiness_error();
    if (!error.empty()) fmt::print("Node {} is not ready: {}.\n", node.record().id(), error);
    if (const std::string& reason = node.report().slow_reason(); !reason.empty())
      fmt::print("Node {} sheds load because of its {}.\n", node.record().id(), reason);
    if (node.state() != kFencedState) continue;
    fmt::print("Node {} cannot rejoin. Add a replacement, then drain and remove it.\n",
               node.record().id());
  }
  if (!awaited_nodes.empty()) {
    // A node that does not answer may be healthy behind a partition, so no advice drops its data.
    fmt::print(
        "Restarted replicas are waiting for these nodes: {}. Start them with their data, or repair "
        "the network to them. If one is lost for good, see \"Failures\" in docs/operations.md.\n",
        absl::StrJoin(awaited_nodes, " "));
  }
  const auto data_node_count = std::ranges::count_if(
      status.nodes(), [](const auto& node) { return !node.record().is_gateway_only(); });
  if (const int64_t count = count_reachable_data_nodes(status); 2 * count <= data_node_count) {
    fmt::print(
        "The node that answered reaches only {} of {} data nodes. It may be cut off or fenced "
        "while the others are healthy, so ask one of them before you act.\n",
        count, data_node_count);
  }
  if (!status.survives_machine_loss()) {
    fmt::print("This placement cannot survive the loss of a machine.\n");
  }
}

}  // namespace

Status wait_and_print_status(const ConnectionArguments& connection, Duration stall_timeout,
                             const StatusCondition& describe_wait) {
  SUBSPACE_ASSIGN_OR_RETURN(const std::vector<AdminClient> nodes, connection.list_nodes());
  StatusOr<internal::ClusterStatus> status;
  std::string description;
  MonotonicTime deadline;
  for (ProgressLine progress;; std::this_thread::sleep_for(kPollInterval)) {
    const StatusOr<AdminClient> member = find_cluster_member(nodes);
    status = member.ok() ? get_cluster_status(*member) : member.status();
    const std::string previous = std::exchange(
        description, status.ok() ? describe_wait(*status) : std::string(status.status().message()));
    if (status.ok() && description.empty()) break;
    const MonotonicTime now = std::chrono::steady_clock::now();
    if (description != previous) deadline = now + stall_timeout;
    if (now > deadline) {
      return absl::DeadlineExceededError(
          fmt::format("no progress for {} s, though the cluster keeps trying: {}",
                      stall_timeout / 1s, description));
    }
    progress.show_text(description);
  }
  print_cluster_status(*status, connection.prints_json);
  return absl::OkStatus();
}

std::string describe_unready_node(const internal::ClusterStatus& status) {
  for (const internal::NodeStatus& node : status.nodes()) {
    if (is_ephemeral(NodeId(node.record().id()))) continue;
    const std::string& error = node.has_report() ? node.report().readiness_error() : node.state();
    if (!error.empty()) return fmt::format("node {}: {}", node.record().id(), error);
  }
  return {};
}

void print_cluster_status(const internal::ClusterStatus& status, bool prints_json) {
  if (prints_json) return fmt::print("{}", encode_json(status));
  TextTable table(
      {"node", "machine", "client", "state", "replicas", "leaders", "players", "store", "version"});
  for (const internal::NodeStatus& node : status.nodes()) {
    const internal::NodeRecord& record = node.record();
    table.add_row(record.id(), record.machine(), record.client_address(), node.state(),
                  node.replica_count(), node.leader_count(), node.report().player_count(),
                  record.is_gateway_only()
                      ? "gateway only"
                      : format_byte_count(sum_bytes(node.report().disk_bytes())),
                  node.report().version());
  }
  fmt::print("cluster {:016x}, epoch {}, topology version {}\n\n{}\n", status.cluster_id(),
             status.epoch(), status.topology_version(), table.format());
  fmt::print("{} groups: {} without a leader, {} under-replicated, {} moving\n",
             status.groups_size(), status.leaderless_group_count(),
             status.under_replicated_group_count(), status.moving_group_count());
  print_warnings(status);
}

}  // namespace subspace
