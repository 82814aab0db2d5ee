#include "admin/object_store_metrics.h"

#include "tiering/cold_tier.h"

namespace subspace {

void add_object_store_metrics(MetricSet& metrics, const ColdTier& tier) {
  const TieringStatistics statistics = tier.get_statistics();
  const ObjectStoreCounters& requests = statistics.requests;
  metrics.add_gauge("object_store_can_upload", "1 if all data nodes have reached the bucket",
                    statistics.can_upload ? 1 : 0);
  metrics.add_gauge("object_store_branched_shards",
                    "Led shards that delete nothing, because a copy of the cluster used the bucket",
                    statistics.branched_shard_count);
  for (const auto& [kind, count] : {std::pair("put", requests.put_count),
                                    {"get", requests.read_count},
                                    {"delete", requests.delete_count},
                                    {"list", requests.list_count}}) {
    metrics.add_counter("object_store_requests", "Requests sent", count, {{"kind", kind}});
  }
  metrics.add_counter("object_store_block_fetches", "Gets that served a view or a read",
                      statistics.block_fetch_count);
  metrics.add_counter("object_store_keyframe_fetches", "Block fetches of recorded burns",
                      statistics.keyframe_fetch_count);
  metrics.add_counter("object_store_failures", "Requests that failed or returned wrong bytes",
                      requests.failure_count);
  metrics.add_counter("object_store_put_bytes", "Bytes of all puts", requests.put_bytes);
  metrics.add_counter("object_store_get_bytes", "Bytes of all gets", requests.read_bytes);
  metrics.add_gauge("object_store_cache_bytes", "Memory of cached blocks", statistics.cache_bytes);
}

}  // namespace subspace
