#include "simulation/object_store_faults.h"

#include "simulation/random_choice.h"
#include "tiering/object_names.h"
#include "tiering/segment_catalog.h"

namespace subspace {
namespace {

Status check_shard_objects(const SimulatedBucket& bucket, Node& node, ShardId shard) {
  const auto segments = SegmentCatalog(shard, node.get_context().store).list_segments(0, SIZE_MAX);
  if (!segments.ok()) return absl::OkStatus();  // The disk has corruption that no read has found.
  const std::string cluster_prefix = make_cluster_prefix(node.find_topology()->cluster_id());
  std::map<std::string, uint64_t> expected;
  for (const ColdSegment& segment : *segments) {
    expected[cluster_prefix + make_segment_name(shard, segment)] = segment.checksum;
  }
  for (const auto& [name, content] : bucket.objects) {
    if (!name.starts_with(cluster_prefix + make_segment_name_prefix(shard))) continue;
    const auto entry = expected.extract(name);
    if (!entry) return absl::InternalError("leaked object " + name);
    if (entry.mapped() != compute_object_checksum(content)) {
      return absl::InternalError("corrupt object " + name);
    }
  }
  return expected.empty() ? Status()
                          : absl::InternalError("lost object " + expected.begin()->first);
}

}  // namespace

RunConfig choose_object_store(RunConfig config) {
  SeededRandom random(SeededRandom(config.seed).generate_bits());
  config.cluster.has_object_store = config.options.node_count == 0 && random.generate_bool(0.5);
  config.cluster.node.history.tiering = {
      .upload_interval = choose_value<Duration>(random, {300ms, 2s}),
      .sweep_interval = choose_value<Duration>(random, {500ms, 3s}),
      .min_chat_age = choose_value<Duration>(random, {0s, 2s}),
      .segment_bytes = choose_value<size_t>(random, {500, 1 << 20}),
      .cache_bytes = choose_value<size_t>(random, {0, 4 << 10, 1 << 20})};
  return config;
}

void start_object_store_faults(RunContext& context) {
  if (!context.config.options.has_faults || !context.config.cluster.has_object_store) return;
  const std::array<ObjectStoreFaults, 7> conditions = {{
      {},
      {},
      {},
      {.latency = {100ms, 1s}},
      {.failure_probability = 0.3},
      {.failure_probability = 1},
      {.corruption_probability = 0.3, .bad_put_probability = 0.3},
  }};
  const auto schedule_faults = [&context](Duration delay, const ObjectStoreFaults& faults) {
    context.simulation.schedule(
        delay, [&context, faults] { context.cluster.get_bucket().faults = faults; });
  };
  SeededRandom& random = context.get_random();
  for (Duration delay{}; delay < context.config.fault_phase_duration;
       delay += random.generate_duration({100ms, 3s})) {
    schedule_faults(delay, random.choose_element(conditions));
  }
  schedule_faults(context.config.fault_phase_duration, {});
}

Status check_object_store(RunContext& context) {
  for (const NodeId id : context.list_active_nodes()) {
    Node* node = context.cluster.find_node(id);
    if (node == nullptr || node->find_data_services() == nullptr) continue;
    const ReplicaHost& replicas = *node->find_data_services()->replicas;
    for (const ShardId shard : replicas.list_groups()) {
      if (!replicas.get_group_status(shard)->is_serving) continue;
      SUBSPACE_RETURN_IF_ERROR(check_shard_objects(context.cluster.get_bucket(), *node, shard));
    }
  }
  return absl::OkStatus();
}

}  // namespace subspace
