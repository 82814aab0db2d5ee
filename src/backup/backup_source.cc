#include "backup/backup_source.h"

#include <algorithm>

#include "common/log.h"
#include "replication/snapshot_format.h"
#include "shard/chat/chat_source.h"

namespace subspace {
namespace {

constexpr size_t kBlockBytes = size_t{2} << 20;
// A capture keeps the store from deleting files.
constexpr Milliseconds kIdleTimeout = 60s;

}  // namespace

struct BackupSource::Capture {
  void finish_read(StatusOr<std::string> block, BlockCallback& on_done) {
    is_reading = false;
    if (block.ok()) {
      ++block_count;
      last_block = *block;
      last_block.shrink_to_fit();
    }
    on_done(std::move(block));
  }

  StatusOr<std::shared_ptr<SnapshotReader>> reader =
      absl::UnavailableError("a shard has not reached the backup's cluster time");
  // Owned by `reader`.
  const KeyValueReader* view = nullptr;
  // Follows `reader`.
  std::optional<ObjectBackupReader> objects;
  bool is_reading = false;
  uint64_t block_count = 0;
  std::string last_block;
};

BackupSource::BackupSource(EventLoop& loop, const ClusterClock& clock, KeyValueStore& store,
                           ReplicaHost& replicas, ColdTier& cold_tier)
    : loop_(loop),
      clock_(clock),
      store_(store),
      replicas_(replicas),
      cold_tier_(cold_tier),
      expiry_timer_(loop,
                    [this] {
                      captures_.clear();
                      lease_.reset();
                    }),
      scope_(loop) {}

Status BackupSource::start_backup(const internal::StartBackup& request) {
  const ClusterTime time(request.cluster_time());
  const ClusterTime now = clock_.get_time();
  if (time < now || time > now + kIdleTimeout) {
    return absl::FailedPreconditionError(fmt::format(
        "the backup's cluster_time {} is outside {} to {}", time, now, now + kIdleTimeout));
  }
  for (const uint32_t shard : request.shards()) {
    if (shard <= UINT16_MAX && replicas_.has_group(ShardId(shard))) continue;
    return absl::AbortedError(fmt::format("the node has no replica of shard {}", shard));
  }
  log_info("operator: backup of {} shards at cluster time {}", request.shards_size(), time);
  time_ = time;
  lease_.emplace(loop_, clock_, cold_tier_, time);
  captures_.clear();
  expiry_timer_.start(time - now + kIdleTimeout);
  for (const uint32_t number : request.shards()) {
    const ShardId shard(number);
    const std::weak_ptr weak_capture = captures_[number] = std::make_shared<Capture>();
    const auto on_captured = [weak_capture, shard,
                              &store = store_](StatusOr<std::unique_ptr<KeyValueReader>> view) {
      const std::shared_ptr<Capture> capture = weak_capture.lock();
      if (capture && view.ok()) {
        capture->view = view->get();
        capture->reader = std::make_shared<SnapshotReader>(store, shard, *std::move(view));
      } else if (capture) {
        capture->reader = view.status();
      }
    };
    SUBSPACE_RETURN_IF_ERROR(replicas_.capture_state(shard, time, on_captured));
  }
  return absl::OkStatus();
}

StatusOr<std::shared_ptr<BackupSource::Capture>> BackupSource::find_capture(
    const internal::ReadBackupBlock& request) const {
  const auto entry = captures_.find(request.shard());
  if (entry == captures_.end() || request.cluster_time() != time_.value) {
    return absl::NotFoundError(
        fmt::format("the node holds no backup of shard {} at cluster time {}; a restart or a later "
                    "backup discards it",
                    request.shard(), request.cluster_time()));
  }
  const Capture& capture = *entry->second;
  if (absl::IsUnavailable(capture.reader.status()) &&
      !replicas_.has_group(ShardId(request.shard()))) {
    return absl::AbortedError(
        fmt::format("the replica of shard {} has moved to another node", request.shard()));
  }
  SUBSPACE_RETURN_IF_ERROR(capture.reader.status());
  if (capture.is_reading) return absl::UnavailableError("another block is being read");
  if (request.block_index() > capture.block_count ||
      request.block_index() + 1 < capture.block_count) {
    return absl::InvalidArgumentError(fmt::format("block_index {} is not the next one, {}",
                                                  request.block_index(), capture.block_count));
  }
  return entry->second;
}

void BackupSource::read_block(const internal::ReadBackupBlock& request, BlockCallback on_done) {
  const StatusOr<std::shared_ptr<Capture>> found = find_capture(request);
  if (!found.ok()) return on_done(found.status());
  const std::shared_ptr<Capture>& capture = *found;
  expiry_timer_.start(kIdleTimeout);
  if (request.block_index() < capture->block_count) return on_done(capture->last_block);
  capture->is_reading = true;
  if (capture->objects) return read_object_block(*capture, std::move(on_done));
  scope_.run_in_background(
      BackgroundQueue::kMaintenance,
      [reader = *capture->reader] { return reader->read_block(kBlockBytes); },
      [this, capture, shard = ShardId(request.shard()),
       on_done = std::move(on_done)](StatusOr<std::string> block) mutable {
        if (!block.ok()) capture->reader = block.status();
        if (!block.ok() || !(*capture->reader)->is_finished()) {
          return capture->finish_read(std::move(block), on_done);
        }
        capture->objects.emplace(
            loop_, cold_tier_, shard,
            std::shared_ptr<const KeyValueReader>(*capture->reader, capture->view),
            ColdSources{{ColdKind::kChat, std::make_shared<ChatSource>(shard, time_)}});
        read_object_block(*capture, std::move(on_done));
      });
}

// The capture owns the callback, which is dropped if another backup replaces this one.
void BackupSource::read_object_block(Capture& capture, BlockCallback on_done) {
  capture.objects->read_block(
      [this, &capture, on_done = std::move(on_done)](StatusOr<std::string> block) mutable {
        const auto is_finished = [](const auto& entry) {
          return entry.second->objects && entry.second->objects->is_finished();
        };
        if (std::ranges::all_of(captures_, is_finished)) lease_.reset();
        capture.finish_read(std::move(block), on_done);
      });
}

}  // namespace subspace
