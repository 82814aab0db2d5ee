#include "backup/restore_target.h"

#include "replication/snapshot_format.h"

namespace subspace {

RestoreTarget::RestoreTarget(EventLoop& loop, KeyValueStore& store, const TopologyStore& topologies)
    : store_(store), topologies_(topologies), scope_(loop) {
  for (size_t index = 0; index < kTableCount && !has_records_; ++index) {
    const auto cursor = store_.create_cursor(static_cast<Table>(index));
    cursor->seek_at_or_after({});
    has_records_ = cursor->is_valid() || !cursor->get_status().ok();
  }
}

void RestoreTarget::write_block(internal::RestoreBlock request, Callback<void(Status)> on_done) {
  if (topologies_.find_topology() != nullptr) {
    return on_done(
        absl::FailedPreconditionError("a restore requires a node that is in no cluster"));
  }
  scope_.run_in_background(
      BackgroundQueue::kStore,
      [&store = store_, request = std::move(request)] {
        ByteReader reader(request.block());
        SUBSPACE_ASSIGN_OR_RETURN(const std::string_view payload, decode_snapshot_block(reader));
        SUBSPACE_ASSIGN_OR_RETURN(const WriteBatch batch,
                                  decode_snapshot_records(ShardId(request.shard()), payload));
        return store.write(batch);
      },
      [this, on_done = std::move(on_done)](const Status& status) mutable {
        has_records_ |= status.ok();
        on_done(status);
      });
}

}  // namespace subspace
