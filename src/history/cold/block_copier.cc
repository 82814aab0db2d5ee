#include "history/cold/block_copier.h"

#include "common/log.h"
#include "history/cold/tiering_migration.h"
#include "tiering/local_blocks.h"

namespace subspace {
namespace {

// A small part of the concurrent requests that views share with it.
constexpr size_t kCopyBatchSize = 8;

}  // namespace

BlockCopier::BlockCopier(EventLoop& loop, KeyValueStore& store, ColdTier& tier,
                         uint32_t shard_count)
    : store_(store),
      tier_(tier),
      shard_count_(shard_count),
      pass_timer_(loop, [this] { fetch_blocks(ShardId(0)); }),
      scope_(loop) {
  if (tier.has_object_store()) pass_timer_.start(tier.get_options().upload_interval);
}

void BlockCopier::fetch_blocks(ShardId shard) {
  const auto read_payloads = [&store = store_, shard](BlockSet& blocks) -> StatusOr<Payloads> {
    const std::unique_ptr<KeyValueReader> snapshot = store.create_snapshot();
    SUBSPACE_ASSIGN_OR_RETURN(const auto requests,
                              LocalBlocks(shard, *snapshot).list_requests(kCopyBatchSize));
    Payloads payloads;
    for (const BlockReference block : requests) {
      SharedBytes& payload = payloads[block];
      SUBSPACE_ASSIGN_OR_RETURN(payload, blocks.find_block(*snapshot, shard, block));
      if (!payload || payload->empty()) continue;
      SUBSPACE_ASSIGN_OR_RETURN(const bool is_required,
                                requires_local_copy(*snapshot, shard, block, *payload));
      if (!is_required) payload = std::make_shared<const std::string>();
    }
    return payloads;
  };
  tier_.get_reader().run_read(BackgroundQueue::kBulkRead, read_payloads,
                              scope_.guard([this, shard](StatusOr<Payloads> payloads) {
                                if (!payloads.ok() || payloads->empty())
                                  return finish_shard(shard, payloads.status());
                                store_blocks(shard, *std::move(payloads));
                              }));
}

// This queue orders the write with checkpoints, and with the removal or replacement of the replica.
void BlockCopier::store_blocks(ShardId shard, Payloads payloads) {
  scope_.run_in_background(
      BackgroundQueue::kStore,
      [&store = store_, shard, payloads = std::move(payloads)] {
        WriteBatch batch;
        for (const auto& [block, payload] : payloads) {
          SUBSPACE_RETURN_IF_ERROR(
              LocalBlocks(shard, store).complete_request(block, *payload, batch));
        }
        return store.write(batch);
      },
      [this, shard](const Status& status) {
        status.ok() ? fetch_blocks(shard) : finish_shard(shard, status);
      });
}

void BlockCopier::finish_shard(ShardId shard, const Status& status) {
  if (!status.ok()) {
    log_warning("shard {} cannot copy blocks from the object store: {}", shard,
                std::string(status.message()));
  }
  if (shard.value + 1U < shard_count_) return fetch_blocks(ShardId(shard.value + 1));
  pass_timer_.start(tier_.get_options().upload_interval);
}

}  // namespace subspace
