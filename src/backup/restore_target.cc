#include "backup/restore_target.h"

#include "replication/snapshot_format.h"
#include "tiering/object_names.h"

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
  if (request.probing_node_id() != 0) return probe_bucket(request, std::move(on_done));
  using Result = StatusOr<std::optional<BackupObject>>;
  const uint64_t cluster_id = request.cluster_id();
  scope_.run_in_background(
      BackgroundQueue::kStore,
      [&store = store_, owner_id = records_cluster_id_, request = std::move(request)]() -> Result {
        ByteReader reader(request.block());
        SUBSPACE_ASSIGN_OR_RETURN(const std::string_view payload, decode_snapshot_block(reader));
        SUBSPACE_ASSIGN_OR_RETURN(const WriteBatch batch,
                                  decode_snapshot_records(ShardId(request.shard()), payload));
        std::optional<BackupObject> object = find_backup_object(ShardId(request.shard()), batch);
        if (object) return object;
        if (*owner_id != 0 && *owner_id != request.cluster_id()) {
          return absl::FailedPreconditionError("the node holds the records of another restore");
        }
        *owner_id = request.cluster_id();
        SUBSPACE_RETURN_IF_ERROR(store.write(batch));
        return object;
      },
      [this, cluster_id, on_done = std::move(on_done)](const Result& object) mutable {
        if (object.ok() && *object) return upload_object(cluster_id, **object, std::move(on_done));
        has_records_ |= object.ok();
        on_done(object.status());
      });
}

ClusterBucket& RestoreTarget::get_bucket(uint64_t cluster_id) {
  if (std::exchange(cluster_id_, cluster_id) != cluster_id || !bucket_) {
    bucket_ = std::make_unique<ClusterBucket>(loop_, object_store_, cluster_id);
  }
  return *bucket_;
}

// The object is named like a former registration of its node, which therefore deletes it later.
void RestoreTarget::probe_bucket(const internal::RestoreBlock& request,
                                 Callback<void(Status)> on_done) {
  const NodeId node(request.probing_node_id());
  const BackupObject probe{make_registration_name(node, 0), std::make_shared<std::string>("\n")};
  if (request.is_probing_node())
    return upload_object(request.cluster_id(), probe, std::move(on_done));
  auto on_listed = [node, on_done = std::move(on_done)](const Status& status) mutable {
    if (!absl::IsNotFound(status)) return on_done(status);
    on_done(absl::FailedPreconditionError(
        fmt::format("its object_store.url names another bucket than that of node {}", node)));
  };
  get_bucket(request.cluster_id()).find_object(probe.name, std::move(on_listed));
}

void RestoreTarget::upload_object(uint64_t cluster_id, const BackupObject& object,
                                  Callback<void(Status)> on_done) {
  get_bucket(cluster_id).put_verified_object(object.name, object.content, std::move(on_done));
}

}  // namespace subspace
