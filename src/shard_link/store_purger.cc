#include "shard_link/store_purger.h"

#include "common/log.h"
#include "shard/shard.h"

namespace subspace {

StorePurger::StorePurger(const ShardServerContext& context, const Shard& shard)
    : context_(context),
      shard_(shard.get_context().shard),
      stored_count_(shard.get_chat().get_redaction_count()),
      timer_(context.loop, [this] { start_purge(); }),
      tasks_(context.loop) {
  // A random phase spreads the work of the node's replicas.
  timer_.start(Duration(context.loop.generate_random() % context.options.purge_interval.count()));
}

void StorePurger::start_purge() {
  const auto compact_tables = [&store = context_.store, shard = shard_,
                               includes_chat = stored_count_ != purged_count_] {
    const std::string start_key = make_shard_prefix(shard);
    const std::string end_key = start_key + '\xff';
    SUBSPACE_RETURN_IF_ERROR(store.compact_range(Table::kState, start_key, end_key));
    return includes_chat ? store.compact_range(Table::kChat, start_key, end_key) : absl::OkStatus();
  };
  tasks_.run_in_background(BackgroundQueue::kMaintenance, compact_tables,
                           [this, count = stored_count_](const Status& status) {
                             if (status.ok()) {
                               purged_count_ = count;
                             } else {
                               log_warning("cannot purge shard {}: {}", shard_, status.ToString());
                             }
                             timer_.start(context_.options.purge_interval);
                           });
}

}  // namespace subspace
