#include "backup/restore_target.h"

#include "replication/snapshot_format.h"

namespace subspace {

RestoreTarget::RestoreTarget(EventLoop& loop, KeyValueStore& store, ObjectStore* object_store,
                             const TopologyStore& topologies)
    : loop_(loop),
      store_(store),
      object_store_(object_store),
      topologies_(topologies),
      scope_(loop) {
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
  using Result = StatusOr<std::optional<BackupObject>>;
  const uint64_t cluster_id = request.cluster_id();
  scope_.run_in_background(
      BackgroundQueue::kStore,
      [&store = store_, request = std::move(request)]() -> Result {
        ByteReader reader(request.block());
        SUBSPACE_ASSIGN_OR_RETURN(const std::string_view payload, decode_snapshot_block(reader));
        SUBSPACE_ASSIGN_OR_RETURN(const WriteBatch batch,
                                  decode_snapshot_records(ShardId(request.shard()), payload));
        std::optional<BackupObject> object = find_backup_object(ShardId(request.shard()), batch);
        if (!object) SUBSPACE_RETURN_IF_ERROR(store.write(batch));
        return object;
      },
      [this, cluster_id, on_done = std::move(on_done)](const Result& object) mutable {
        if (object.ok() && *object) return upload_object(cluster_id, **object, std::move(on_done));
        has_records_ |= object.ok();
        on_done(object.status());
      });
}

void RestoreTarget::upload_object(uint64_t cluster_id, const BackupObject& object,
                                  Callback<void(Status)> on_done) {
  if (std::exchange(cluster_id_, cluster_id) != cluster_id || !bucket_) {
    bucket_ = std::make_unique<ClusterBucket>(loop_, object_store_, cluster_id);
  }
  bucket_->put_verified_object(object.name, object.content, std::move(on_done));
}

}  // namespace subspace
