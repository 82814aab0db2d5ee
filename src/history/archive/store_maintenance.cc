#include "history/archive/store_maintenance.h"

#include "common/log.h"
#include "common/path_counter.h"

namespace subspace {
namespace {

constexpr Duration kCheckInterval = 5s;
// Reads that chose their cutoff before an expiry must still find their chunks.
constexpr Milliseconds kExpiryMargin = 30s;

// A compaction rewrites at most this many bytes for each erased byte.
constexpr uint64_t kMaxWriteAmplification = 5;
constexpr Duration kMinCompactionInterval = 30s;
// Other maintenance work runs between slices.
constexpr uint64_t kCompactionSliceBytes = uint64_t{256} << 20;

HistoryDiskBytes measure_disk_bytes(const KeyValueStore& store) {
  return {.heads = store.get_disk_bytes(Table::kHeads),
          .keyframes = store.get_disk_bytes(Table::kKeyframes),
          .detail = store.get_disk_bytes(Table::kDetail),
          .indexes = store.get_disk_bytes(Table::kTubes),
          .definitions = store.get_disk_bytes(Table::kDefinitions)};
}

Status compact_shards(KeyValueStore& store, ShardId first_shard, ShardId end_shard) {
  for (const Table table : {Table::kKeyframes, Table::kDefinitions, Table::kTubes}) {
    SUBSPACE_RETURN_IF_ERROR(
        store.compact_range(table, make_shard_prefix(first_shard), make_shard_prefix(end_shard)));
  }
  if (first_shard != ShardId()) return absl::OkStatus();
  // The store compacts these tables only as a whole.
  SUBSPACE_RETURN_IF_ERROR(store.compact_range(Table::kQueues, "", "\xff"));
  return store.compact_range(Table::kHeads, "", "\xff");
}

}  // namespace

StoreMaintenance::StoreMaintenance(EventLoop& loop, KeyValueStore& store,
                                   const HistoryOptions& options)
    : loop_(loop),
      store_(store),
      options_(options),
      timer_(loop, [this] { expire_detail(); }),
      scope_(loop) {
  timer_.start(0ms);
}

void StoreMaintenance::expire_detail() {
  scope_.run_in_background(
      BackgroundQueue::kMaintenance,
      [&store = store_, time = std::max(get_detail_cutoff(), ClusterTime()) - kExpiryMargin] {
        const Status status = time > ClusterTime() ? store.expire_detail(time) : absl::OkStatus();
        return std::pair(status, measure_disk_bytes(store));
      },
      [this](const std::pair<Status, HistoryDiskBytes>& result) {
        if (!result.first.ok()) log_error("cannot expire detail: {}", result.first.ToString());
        disk_bytes_ = result.second;
        start_compaction_if_due();
        timer_.start(kCheckInterval);
      });
}

void StoreMaintenance::start_compaction_if_due() {
  const uint64_t table_bytes =
      disk_bytes_.heads + disk_bytes_.keyframes + disk_bytes_.indexes + disk_bytes_.definitions;
  if (uncompacted_bytes_ * kMaxWriteAmplification <= table_bytes) return;
  if (loop_.get_time() < next_compaction_time_) return;
  next_compaction_time_ = MonotonicTime::max();
  const uint64_t slice_count = table_bytes / kCompactionSliceBytes + 1;
  compact_slice(0, std::max<uint64_t>(options_.shard_count / slice_count, 1), uncompacted_bytes_);
}

void StoreMaintenance::compact_slice(uint32_t first_shard, uint32_t shards_per_slice,
                                     uint64_t erased_bytes) {
  const uint32_t end_shard = std::min(first_shard + shards_per_slice, options_.shard_count);
  scope_.run_in_background(
      BackgroundQueue::kMaintenance,
      [&store = store_, first_shard, end_shard] {
        return compact_shards(store, ShardId(first_shard), ShardId(end_shard));
      },
      [this, end_shard, shards_per_slice, erased_bytes](const Status& status) {
        if (!status.ok()) {
          log_error("cannot compact history: {}", status.ToString());
        } else if (end_shard < options_.shard_count) {
          return compact_slice(end_shard, shards_per_slice, erased_bytes);
        } else {
          SUBSPACE_COUNT_PATH("history_compacted");
          uncompacted_bytes_ -= erased_bytes;
        }
        next_compaction_time_ = loop_.get_time() + kMinCompactionInterval;
      });
}

}  // namespace subspace
