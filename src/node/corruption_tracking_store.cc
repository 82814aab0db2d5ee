#include "node/corruption_tracking_store.h"

#include <mutex>
#include <utility>

namespace subspace {

class CorruptionTrackingStore::Tracker {
 public:
  void check_status(const Status& status, ShardId shard) {
    if (!absl::IsDataLoss(status)) return;
    const std::lock_guard lock(mutex_);
    corrupt_shards_.insert(shard);
  }

  std::set<ShardId> take_shards() {
    const std::lock_guard lock(mutex_);
    return std::exchange(corrupt_shards_, {});
  }

 private:
  std::mutex mutex_;
  std::set<ShardId> corrupt_shards_;
};

namespace {

using TrackerPtr = std::shared_ptr<CorruptionTrackingStore::Tracker>;

ShardId get_key_shard(std::string_view key) {
  return ShardId(ByteReader(key).read_big_endian<uint16_t>());
}

StatusOr<std::optional<std::string>> get_tracked(const KeyValueReader& reader,
                                                 const TrackerPtr& tracker, Table table,
                                                 std::string_view key) {
  StatusOr<std::optional<std::string>> value = reader.get(table, key);
  tracker->check_status(value.status(), get_key_shard(key));
  return value;
}

class TrackingCursor final : public Cursor {
 public:
  TrackingCursor(std::unique_ptr<Cursor> cursor, TrackerPtr tracker)
      : cursor_(std::move(cursor)), tracker_(std::move(tracker)) {}

  void seek_at_or_after(std::string_view key) override {
    shard_ = get_key_shard(key);
    cursor_->seek_at_or_after(key);
  }
  void seek_at_or_before(std::string_view key) override {
    shard_ = get_key_shard(key);
    cursor_->seek_at_or_before(key);
  }
  Status get_status() const override {
    const Status status = cursor_->get_status();
    tracker_->check_status(status, shard_);
    return status;
  }

  void move_next() override { cursor_->move_next(); }
  void move_previous() override { cursor_->move_previous(); }
  bool is_valid() const override { return cursor_->is_valid(); }
  std::string_view get_key() const override { return cursor_->get_key(); }
  std::string_view get_value() const override { return cursor_->get_value(); }

 private:
  std::unique_ptr<Cursor> cursor_;
  TrackerPtr tracker_;
  ShardId shard_;
};

class TrackingSnapshot final : public KeyValueReader {
 public:
  TrackingSnapshot(std::unique_ptr<KeyValueReader> snapshot, TrackerPtr tracker)
      : snapshot_(std::move(snapshot)), tracker_(std::move(tracker)) {}

  StatusOr<std::optional<std::string>> get(Table table, std::string_view key) const override {
    return get_tracked(*snapshot_, tracker_, table, key);
  }
  std::unique_ptr<Cursor> create_cursor(Table table) const override {
    return std::make_unique<TrackingCursor>(snapshot_->create_cursor(table), tracker_);
  }
  std::unique_ptr<Cursor> create_prefix_cursor(Table table) const override {
    return std::make_unique<TrackingCursor>(snapshot_->create_prefix_cursor(table), tracker_);
  }

 private:
  std::unique_ptr<KeyValueReader> snapshot_;
  TrackerPtr tracker_;
};

}  // namespace

CorruptionTrackingStore::CorruptionTrackingStore(KeyValueStore& store)
    : store_(store), tracker_(std::make_shared<Tracker>()) {}

std::set<ShardId> CorruptionTrackingStore::take_corrupt_shards() { return tracker_->take_shards(); }

StatusOr<std::optional<std::string>> CorruptionTrackingStore::get(Table table,
                                                                  std::string_view key) const {
  return get_tracked(store_, tracker_, table, key);
}

std::unique_ptr<Cursor> CorruptionTrackingStore::create_cursor(Table table) const {
  return std::make_unique<TrackingCursor>(store_.create_cursor(table), tracker_);
}

std::unique_ptr<KeyValueReader> CorruptionTrackingStore::create_snapshot() {
  return std::make_unique<TrackingSnapshot>(store_.create_snapshot(), tracker_);
}

}  // namespace subspace
