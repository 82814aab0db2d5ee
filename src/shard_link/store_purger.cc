#include "shard_link/store_purger.h"

#include "common/log.h"

namespace subspace {
namespace {

constexpr Duration kRetryDelay = 1min;

// Returns false if an open snapshot would preserve values overwritten before `write_position`.
StatusOr<bool> purge_tables(KeyValueStore& store, ShardId shard, uint64_t write_position,
                            bool includes_chat) {
  if (store.has_snapshot_before(write_position)) return false;
  const std::string start_key = make_shard_prefix(shard);
  const std::string end_key = start_key + '\xff';
  SUBSPACE_RETURN_IF_ERROR(store.compact_range(Table::kState, start_key, end_key));
  if (includes_chat) {
    SUBSPACE_RETURN_IF_ERROR(store.compact_range(Table::kChat, start_key, end_key));
  }
  return true;
}

}  // namespace

StorePurger::StorePurger(EventLoop& loop, KeyValueStore& store, ShardId shard, Duration interval,
                         uint64_t stored_redaction_count)
    : store_(store),
      shard_(shard),
      interval_(interval),
      stored_count_(stored_redaction_count),
      timer_(loop, [this] { attempt_purge(); }),
      tasks_(loop) {
  // A random phase spreads the work of the node's replicas. Within `min_delay`, 10 minutes by
  // default, the queued erasure of a replica that has just left reaches the store.
  const Duration min_delay = interval / 36;
  timer_.start(min_delay + Duration(loop.generate_random() % (interval - min_delay).count()));
}

void StorePurger::attempt_purge() {
  if (!target_) target_ = Target{stored_count_, store_.get_write_position()};
  const Target target = *target_;
  tasks_.run_in_background(
      BackgroundQueue::kMaintenance,
      [&store = store_, shard = shard_, target,
       includes_chat = has_chat_expiry_ || target.redaction_count != purged_count_] {
        return purge_tables(store, shard, target.write_position, includes_chat);
      },
      [this, target](const StatusOr<bool>& is_purged) {
        if (!is_purged.ok()) {
          log_warning("cannot purge shard {}: {}", shard_, is_purged.status().ToString());
        }
        if (!is_purged.value_or(false)) return timer_.start(std::min(interval_, kRetryDelay));
        purged_count_ = target.redaction_count;
        target_.reset();
        timer_.start(interval_);
      });
}

}  // namespace subspace
