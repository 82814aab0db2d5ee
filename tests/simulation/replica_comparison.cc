#include "simulation/replica_comparison.h"

#include <absl/strings/escaping.h>

namespace subspace {
namespace {

constexpr Milliseconds kLeadTime = 200ms;

using Records = std::map<std::string, std::string>;
using Captures = std::map<ShardId, std::map<NodeId, Records>>;

// History is left out, because each replica seals its own chunks.
StatusOr<Records> read_state_records(const KeyValueReader& store, ShardId shard) {
  Records records;
  const std::string prefix = make_shard_prefix(shard);
  const std::unique_ptr<Cursor> cursor = store.create_cursor(Table::kState);
  for (cursor->seek_at_or_after(prefix);
       cursor->is_valid() && cursor->get_key().starts_with(prefix); cursor->move_next()) {
    records.emplace(cursor->get_key(), cursor->get_value());
  }
  SUBSPACE_RETURN_IF_ERROR(cursor->get_status());
  return records;
}

// A replica that is being moved or has undetected corruption yields no capture.
Captures capture_replicas(RunContext& context) {
  const auto captures = std::make_shared<Captures>();
  std::optional<ClusterTime> time;
  for (const NodeId id : context.list_active_nodes()) {
    Node* node = context.cluster.find_node(id);
    if (node == nullptr || node->find_data_services() == nullptr) continue;
    if (!time) time = node->get_context().clock.get_time() + kLeadTime;
    ReplicaHost& replicas = *node->find_data_services()->replicas;
    for (const ShardId shard : replicas.list_groups()) {
      if (shard == get_metadata_group_id(*node->find_topology())) continue;
      const auto store_capture = [captures, shard, id](const auto& store) {
        if (!store.ok()) return;
        StatusOr<Records> records = read_state_records(**store, shard);
        if (records.ok()) (*captures)[shard][id] = *std::move(records);
      };
      SUBSPACE_CHECK(replicas.capture_state(shard, *time, store_capture).ok());
    }
  }
  context.simulation.run_for(3 * kLeadTime);
  return *captures;
}

}  // namespace

void compare_replicas(RunContext& context) {
  for (const auto& [shard, replicas] : capture_replicas(context)) {
    const auto& [first_node, expected] = *replicas.begin();
    context.result.counts["checked.replica_pairs"] += replicas.size() - 1;
    for (const auto& [node, records] : replicas) {
      std::vector<std::pair<std::string, std::string>> differences;
      std::set_symmetric_difference(records.begin(), records.end(), expected.begin(),
                                    expected.end(), std::back_inserter(differences));
      for (const auto& [key, value] : differences) {
        context.add_failure(fmt::format(
            "divergence: in shard {}, only one of nodes {} and {} has the record {}={}", shard,
            first_node, node, absl::BytesToHexString(key), absl::BytesToHexString(value)));
      }
    }
  }
}

}  // namespace subspace
