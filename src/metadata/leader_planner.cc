#include "metadata/leader_planner.h"

#include <algorithm>
#include <functional>
#include <set>
#include <vector>

#include "cluster/placement.h"
#include "cluster/topology_format.h"
#include "common/log.h"
#include "common/path_counter.h"

namespace subspace {
namespace {

constexpr Duration kAveragingTime = 10s;
// A single stall must not decide the average.
constexpr Duration kMaxSample = 30ms;
// Every node stores each topology, and every gateway attaches to each new leader.
constexpr Duration kChangeInterval = 10s;
constexpr size_t kMaxChangesPerTopology = 4;
// About 100 ms of rounds.
constexpr uint64_t kMaxLagEntries = 25;
// The estimate for a node that must not lead.
constexpr Duration kUnfitRoundTrip = 1s;
constexpr Duration kPenaltyTime = 1min;
constexpr int kMaxPenaltyDoublings = 6;

// Leading alone lengthened a node's round trips by about a third.
bool is_much_slower(Duration round_trip, Duration other_round_trip) {
  return round_trip > other_round_trip * 3 / 2 + 2ms;
}

// The shards of each set of nodes.
std::map<std::set<uint32_t>, std::vector<int>> list_copysets(const internal::Topology& topology) {
  std::map<std::set<uint32_t>, std::vector<int>> copysets;
  for (int shard = 0; std::cmp_less(shard, topology.settings().shard_count()); ++shard) {
    const auto& nodes = topology.placements(shard).nodes();
    copysets[{nodes.begin(), nodes.end()}].push_back(shard);
  }
  return copysets;
}

}  // namespace

bool selects_leaders_by_latency(const internal::Topology& topology) {
  const size_t data_node_count = count_data_nodes(topology);
  return data_node_count > topology.settings().shard_count() &&
         std::cmp_greater_equal(topology.nodes_size(), 2 * data_node_count);
}

void LeaderPlanner::plan_round(internal::Topology& topology, const internal::ClusterStatus& status,
                               MonotonicTime now) {
  if (!selects_leaders_by_latency(topology)) return;
  add_samples(status, now);
  if (now < next_change_time_) return;

  const auto copysets = list_copysets(topology);
  std::vector<Change> changes;
  for (const auto& [nodes, shards] : copysets) {
    if (const auto change = find_change(topology, status, shards, now)) changes.push_back(*change);
  }
  std::ranges::stable_sort(changes, std::greater(), &Change::gain);
  changes.resize(std::min(changes.size(), kMaxChangesPerTopology));
  for (const Change& change : changes) apply_change(topology, change, now);
  if (!changes.empty()) next_change_time_ = now + kChangeInterval;
}

void LeaderPlanner::add_samples(const internal::ClusterStatus& status, MonotonicTime now) {
  const std::optional<MonotonicTime> previous_time = std::exchange(sample_time_, now);
  if (!previous_time || now - *previous_time > kAveragingTime) {
    nodes_.clear();
    next_change_time_ = now + kAveragingTime;
    return;
  }
  const double weight = 1.0 * (now - *previous_time) / kAveragingTime;
  for (const internal::NodeStatus& node : status.nodes()) {
    if (node.record().is_gateway_only()) continue;
    const internal::NodeReport& report = node.report();
    const Duration sample = std::min<Duration>(report.round_trip_us() * 1us, kMaxSample);
    NodeState& state = nodes_[node.record().id()];
    state.can_lead = sample != 0s && report.uptime_ms() * 1ms >= kAveragingTime &&
                     report.slow_reason().empty() && report.readiness_error().empty();
    if (sample == 0s) continue;
    if (state.round_trip == 0s) state.round_trip = sample;
    state.round_trip += std::chrono::round<Duration>(weight * (sample - state.round_trip));
  }
}

Duration LeaderPlanner::estimate_round_trip(uint32_t node, MonotonicTime now) const {
  const NodeState& state = nodes_.at(node);
  if (!state.can_lead) return kUnfitRoundTrip;
  return now < state.penalty_end_time ? std::max(state.round_trip, state.penalty_round_trip)
                                      : state.round_trip;
}

std::optional<LeaderPlanner::Change> LeaderPlanner::find_change(
    const internal::Topology& topology, const internal::ClusterStatus& status,
    std::span<const int> shards, MonotonicTime now) const {
  std::vector<uint32_t> leaders;
  for (const int shard : shards) {
    const internal::Placement& placement = topology.placements(shard);
    const internal::GroupHealth& group = status.groups(shard);
    // A replica that catches up depends on the entries that its present leader retains, and one
    // that serves may still be far behind.
    if (is_moving(placement) || !placement.target_nodes().empty() ||
        group.max_lag_entries() > kMaxLagEntries ||
        !std::ranges::is_permutation(group.serving_nodes(), placement.nodes()))
      return std::nullopt;
    const uint32_t preferred = placement.nodes(0);
    if (group.leader() != preferred && nodes_.at(preferred).can_lead) return std::nullopt;
    leaders.push_back(preferred);
  }

  const auto estimate = [&](uint32_t node) { return estimate_round_trip(node, now); };
  const uint32_t incumbent = std::ranges::min(leaders, {}, estimate);
  const uint32_t quickest = std::ranges::min(topology.placements(shards[0]).nodes(), {}, estimate);
  Change change{shards,
                is_much_slower(estimate(incumbent), estimate(quickest)) ? quickest : incumbent};
  if (std::ranges::count(leaders, change.leader) == std::ssize(leaders) ||
      !nodes_.at(change.leader).can_lead)
    return std::nullopt;
  for (const uint32_t leader : leaders) change.gain += estimate(leader) - estimate(change.leader);
  return change;
}

void LeaderPlanner::apply_change(internal::Topology& topology, const Change& change,
                                 MonotonicTime now) {
  const Duration round_trip = nodes_.at(change.leader).round_trip;
  std::set<uint32_t> replaced_nodes;
  for (const int shard : change.shards) {
    auto& nodes = *topology.mutable_placements(shard)->mutable_nodes();
    if (nodes[0] == change.leader) continue;
    SUBSPACE_COUNT_PATH("leader_selected_by_latency");
    log_info("shard {}: preferring leader {} with round trips of {} us to node {} with {} us",
             shard, change.leader, round_trip / 1us, nodes[0],
             nodes_.at(nodes[0]).round_trip / 1us);
    replaced_nodes.insert(nodes[0]);
    std::iter_swap(nodes.begin(), std::ranges::find(nodes, change.leader));
  }
  for (const uint32_t node : replaced_nodes) {
    NodeState& state = nodes_.at(node);
    if (!is_much_slower(state.round_trip, round_trip)) continue;
    state.penalty_round_trip = state.round_trip;
    state.penalty_end_time =
        now + kPenaltyTime * (1 << std::min(state.replacement_count++, kMaxPenaltyDoublings));
  }
}

}  // namespace subspace
