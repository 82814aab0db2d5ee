#include "storage/rocksdb_store.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <condition_variable>
#include <filesystem>
#include <map>
#include <mutex>
#include <ranges>
#include <set>

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/listener.h>

#include "common/log.h"
#include "storage/posix_file_system.h"
#include "storage/rocksdb_monitoring.h"
#include "storage/rocksdb_tuning.h"

namespace subspace {
namespace {

// Indexed by Table. RocksDB requires a column family named "default".
constexpr std::array<const char*, kTableCount> kColumnFamilyNames = {
    "default", "state", "chat",        "heads",        "keyframes",
    "detail",  "tubes", "definitions", "event_stream", "queues"};
static_assert(kColumnFamilyNames.back() != nullptr, "every Table needs a column family");
constexpr char kMaxTimeProperty[] = "subspace.max_cluster_time";
// RocksDB refuses all writes once a compaction has read a corrupt block, and would do so again soon
// after each restart. This file records that, or a block that a snapshot has failed to replace.
constexpr char kCorruptionMarkerName[] = "CORRUPT";
constexpr char kCurrentFileName[] = "CURRENT";

// RocksDB reports an unreadable sector as an I/O error, which only its text tells from a failed
// write.
bool is_data_loss(const rocksdb::Status& status) {
  return status.IsCorruption() || status.IsPathNotFound() ||
         (status.IsIOError() && absl::StrContains(status.ToString(), "While pread"));
}

Status convert_status(const rocksdb::Status& status) {
  if (status.ok()) return absl::OkStatus();
  // A missing table file is reported under the LevelDB name that RocksDB tries last.
  const std::string message =
      "key-value store: " + absl::StrReplaceAll(status.ToString(), {{".ldb:", ".sst:"}});
  if (is_data_loss(status)) return absl::DataLossError(message);
  if (status.IsNoSpace()) return absl::ResourceExhaustedError(message);
  return absl::InternalError(message);
}

ClusterTime decode_time(std::string_view bytes) {
  return ClusterTime(static_cast<int64_t>(ByteReader(bytes).read_big_endian<uint64_t>()));
}

// Records the highest ClusterTime of a kDetail file in the file's properties.
class MaxTimeCollector final : public rocksdb::TablePropertiesCollector {
 public:
  const char* Name() const override { return kMaxTimeProperty; }

  rocksdb::Status AddUserKey(const rocksdb::Slice& /*key*/, const rocksdb::Slice& value,
                             rocksdb::EntryType type, rocksdb::SequenceNumber /*sequence*/,
                             uint64_t /*file_size*/) override {
    if (type == rocksdb::kEntryPut) {
      max_time_ = std::max(max_time_, decode_time(value.ToStringView()));
    }
    return rocksdb::Status::OK();
  }

  rocksdb::Status Finish(rocksdb::UserCollectedProperties* properties) override {
    append_big_endian((*properties)[kMaxTimeProperty], static_cast<uint64_t>(max_time_.value));
    return rocksdb::Status::OK();
  }

  rocksdb::UserCollectedProperties GetReadableProperties() const override { return {}; }

 private:
  ClusterTime max_time_;
};

class MaxTimeCollectorFactory final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  const char* Name() const override { return kMaxTimeProperty; }
  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context /*context*/) override {
    return new MaxTimeCollector;
  }
};

// Before RocksDB 8.1, CompactRange() selects the tables to flush without stopping writers, so a
// concurrent batch can become durable in only some of its tables. This blocks writes from the start
// of that call until its first compaction, which follows the flush.
class WriteGate final : public rocksdb::EventListener {
 public:
  std::unique_lock<std::mutex> lock_when_open() {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [this] { return is_open_.load(); });
    return lock;
  }

  void set_open(bool is_open) {
    const std::scoped_lock lock(mutex_);
    is_open_ = is_open;
    condition_.notify_all();
  }

  void OnCompactionBegin(rocksdb::DB* /*db*/, const rocksdb::CompactionJobInfo& job) override {
    // While the gate is open, a stalled write may hold the mutex and wait for this compaction.
    if (job.compaction_reason == rocksdb::CompactionReason::kManualCompaction && !is_open_)
      set_open(true);
  }

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  std::atomic<bool> is_open_ = true;
};

// DB::DeleteFile() ignores snapshots, so each snapshot pins the expiry time at which it was
// created.
class DetailExpiry {
 public:
  using Pin = std::multiset<ClusterTime>::const_iterator;

  Pin add_pin() {
    const std::scoped_lock lock(mutex_);
    return pins_.insert(requested_time_);
  }

  void remove_pin(Pin pin) {
    const std::scoped_lock lock(mutex_);
    pins_.erase(pin);
  }

  // Returns the time before which records may be deleted now.
  ClusterTime request_expiry(ClusterTime time) {
    const std::scoped_lock lock(mutex_);
    requested_time_ = time;
    return pins_.empty() ? time : std::min(time, *pins_.begin());
  }

 private:
  std::mutex mutex_;
  ClusterTime requested_time_;
  std::multiset<ClusterTime> pins_;
};

// Shared by the store, its snapshots and its cursors. The last of them closes it.
struct Database {
  ~Database() {
    for (auto* family : families) db->DestroyColumnFamilyHandle(family);
  }

  rocksdb::ColumnFamilyHandle* get_family(Table table) const {
    return families[static_cast<size_t>(table)];
  }

  Status check_read(const rocksdb::Status& status) {
    if (is_data_loss(status)) has_read_corrupt_block = true;
    return convert_status(status);
  }

  std::unique_ptr<FileSystem> files;
  std::atomic<bool> has_read_corrupt_block = false;
  std::shared_ptr<WriteGate> write_gate = std::make_shared<WriteGate>();
  DetailExpiry detail_expiry;
  std::unique_ptr<rocksdb::DB> db;
  std::vector<rocksdb::ColumnFamilyHandle*> families;
};

StatusOr<std::optional<std::string>> get_value(Database& database,
                                               const rocksdb::ReadOptions& options, Table table,
                                               std::string_view key) {
  std::string value;
  const rocksdb::Status status = database.db->Get(options, database.get_family(table), key, &value);
  if (status.IsNotFound()) return std::optional<std::string>();
  SUBSPACE_RETURN_IF_ERROR(database.check_read(status));
  return std::optional(std::move(value));
}

// A memtable inserts a key without a search if it follows the previous key. The result has the same
// effect as the batch.
std::vector<const WriteBatch::Operation*> sort_operations(const WriteBatch& batch) {
  using Operation = WriteBatch::Operation;
  std::array<std::vector<const Operation*>, kTableCount> tables;
  for (const Operation& operation : batch.operations) {
    tables[static_cast<size_t>(operation.table)].push_back(&operation);
  }
  std::vector<const Operation*> sorted;
  sorted.reserve(batch.operations.size());
  for (std::vector<const Operation*>& operations : tables) {
    if (!std::ranges::is_sorted(operations, {}, &Operation::key) &&
        std::ranges::count(operations, WriteBatch::Kind::kEraseRange, &Operation::kind) == 0) {
      std::ranges::stable_sort(operations, {}, &Operation::key);
    }
    sorted.insert(sorted.end(), operations.begin(), operations.end());
  }
  return sorted;
}

enum class SeekMode { kTotalOrder, kPrefix };

class RocksDbCursor final : public Cursor {
 public:
  RocksDbCursor(std::shared_ptr<Database> database, rocksdb::ReadOptions options, Table table,
                SeekMode mode = SeekMode::kTotalOrder)
      : database_(std::move(database)) {
    options.total_order_seek = mode == SeekMode::kTotalOrder;
    options.prefix_same_as_start = mode == SeekMode::kPrefix;
    run_step([&] {
      iterator_.reset(database_->db->NewIterator(options, database_->get_family(table)));
    });
    has_failed_creation_ = has_failed_read_;
  }

  void seek_at_or_after(std::string_view key) override {
    run_seek([&] { iterator_->Seek(key); });
  }
  void seek_at_or_before(std::string_view key) override {
    run_seek([&] { iterator_->SeekForPrev(key); });
  }
  void move_next() override {
    run_step([&] { iterator_->Next(); });
  }
  void move_previous() override {
    run_step([&] { iterator_->Prev(); });
  }
  bool is_valid() const override { return !has_failed_read_ && iterator_->Valid(); }
  Status get_status() const override {
    const rocksdb::Status status = iterator_->status();
    if (!status.ok() || !has_failed_read_) return database_->check_read(status);
    if (read_error_number_ == EMFILE || read_error_number_ == ENFILE) {
      return absl::ErrnoToStatus(read_error_number_, "key-value store: cannot open a table file");
    }
    return database_->check_read(
        rocksdb::Status::Corruption("a table file or one of its blocks is unreadable"));
  }
  std::string_view get_key() const override { return iterator_->key().ToStringView(); }
  std::string_view get_value() const override { return iterator_->value().ToStringView(); }

 private:
  void run_step(auto step) {
    const uint64_t failed_read_count = get_failed_read_count();
    errno = 0;
    step();
    if (get_failed_read_count() == failed_read_count) return;
    has_failed_read_ = true;
    read_error_number_ = errno;
  }

  void run_seek(auto seek) {
    has_failed_read_ = has_failed_creation_;
    run_step(seek);
  }

  std::shared_ptr<Database> database_;
  std::unique_ptr<rocksdb::Iterator> iterator_;
  bool has_failed_creation_ = false;
  bool has_failed_read_ = false;
  int read_error_number_ = 0;
};

class RocksDbSnapshot final : public KeyValueReader {
 public:
  explicit RocksDbSnapshot(std::shared_ptr<Database> database)
      : database_(std::move(database)), pin_(database_->detail_expiry.add_pin()) {
    options_.snapshot = database_->db->GetSnapshot();
  }
  ~RocksDbSnapshot() override {
    database_->db->ReleaseSnapshot(options_.snapshot);
    database_->detail_expiry.remove_pin(pin_);
  }

  StatusOr<std::optional<std::string>> get(Table table, std::string_view key) const override {
    return get_value(*database_, options_, table, key);
  }
  std::unique_ptr<Cursor> create_cursor(Table table) const override {
    return std::make_unique<RocksDbCursor>(database_, options_, table);
  }
  std::unique_ptr<Cursor> create_prefix_cursor(Table table) const override {
    return std::make_unique<RocksDbCursor>(database_, options_, table, SeekMode::kPrefix);
  }

 private:
  std::shared_ptr<Database> database_;
  const DetailExpiry::Pin pin_;
  rocksdb::ReadOptions options_;
};

class RocksDbStore final : public KeyValueStore {
 public:
  explicit RocksDbStore(std::shared_ptr<Database> database) : database_(std::move(database)) {}

  StatusOr<std::optional<std::string>> get(Table table, std::string_view key) const override {
    return get_value(*database_, {}, table, key);
  }
  std::unique_ptr<Cursor> create_cursor(Table table) const override {
    return std::make_unique<RocksDbCursor>(database_, rocksdb::ReadOptions(), table);
  }
  std::unique_ptr<KeyValueReader> create_snapshot() override {
    return std::make_unique<RocksDbSnapshot>(database_);
  }

  Status write(const WriteBatch& batch) override {
    constexpr size_t kMaxFramingBytes = 16;
    size_t byte_count = kMaxFramingBytes;
    for (const WriteBatch::Operation& operation : batch.operations) {
      byte_count += kMaxFramingBytes + operation.key.size() + operation.value.size();
    }
    rocksdb::WriteBatch changes(byte_count);
    for (const WriteBatch::Operation* operation : sort_operations(batch)) {
      SUBSPACE_RETURN_IF_ERROR(convert_status(add_operation(changes, *operation)));
    }
    rocksdb::WriteOptions options;
    options.disableWAL = true;
    const auto lock = database_->write_gate->lock_when_open();
    return check_write(database_->db->Write(options, &changes));
  }

  Status flush() override {
    rocksdb::FlushOptions options;
    options.allow_write_stall = true;  // otherwise the flush waits for low-priority compactions
    return check_write(database_->db->Flush(options, database_->families));
  }

  Status expire_detail(ClusterTime time) override {
    const std::scoped_lock lock(expiry_mutex_);
    time = database_->detail_expiry.request_expiry(time);
    rocksdb::ColumnFamilyMetaData metadata;
    database_->db->GetColumnFamilyMetaData(database_->get_family(Table::kDetail), &metadata);
    SUBSPACE_ASSIGN_OR_RETURN(const auto max_times, read_detail_max_times());
    // Level 0 lists its newest file first. Deleting from the oldest never drops a tombstone before
    // the records that it hides.
    for (const auto& file : std::views::reverse(metadata.levels.front().files)) {
      const auto max_time = max_times.find(file.relative_filename);
      if (max_time == max_times.end() || max_time->second >= time) break;
      SUBSPACE_RETURN_IF_ERROR(convert_status(database_->db->DeleteFile(file.name)));
    }
    return absl::OkStatus();
  }

  uint64_t get_write_position() const override { return database_->db->GetLatestSequenceNumber(); }

  bool has_snapshot_before(uint64_t write_position) const override {
    uint64_t oldest_position = 0;  // also if there is no snapshot
    database_->db->GetIntProperty(rocksdb::DB::Properties::kOldestSnapshotSequence,
                                  &oldest_position);
    return oldest_position != 0 && oldest_position < write_position;
  }

  Status compact_range(Table table, std::string_view start_key, std::string_view end_key) override {
    // Merging detail files would mix their times and delay their expiry.
    if (table == Table::kDetail) return absl::OkStatus();
    const rocksdb::Slice start(start_key);
    const rocksdb::Slice end(end_key);
    rocksdb::CompactRangeOptions options;
    options.exclusive_manual_compaction = false;
    options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForceOptimized;
    options.allow_write_stall = true;
    const std::scoped_lock lock(compaction_mutex_);
    database_->write_gate->set_open(false);
    const rocksdb::Status status =
        database_->db->CompactRange(options, database_->get_family(table), &start, &end);
    database_->write_gate->set_open(true);
    return convert_status(status);
  }

  uint64_t get_disk_bytes(Table table) const override {
    uint64_t bytes = 0;
    database_->db->GetIntProperty(database_->get_family(table),
                                  rocksdb::DB::Properties::kLiveSstFilesSize, &bytes);
    return bytes;
  }

  bool invalidate_if_corrupt() override {
    return database_->has_read_corrupt_block && create_corruption_marker();
  }

 private:
  bool create_corruption_marker() {
    return database_->files->open_file(kCorruptionMarkerName).ok();
  }

  Status check_write(const rocksdb::Status& status) {
    if (is_data_loss(status)) create_corruption_marker();
    return convert_status(status);
  }

  rocksdb::Status add_operation(rocksdb::WriteBatch& changes,
                                const WriteBatch::Operation& operation) const {
    const auto& [kind, table, key, value] = operation;
    auto* family = database_->get_family(table);
    if (kind == WriteBatch::Kind::kPut) return changes.Put(family, key, value);
    if (kind == WriteBatch::Kind::kErase) return changes.Delete(family, key);
    return changes.DeleteRange(family, key, value);
  }

  // Keyed by file name.
  StatusOr<std::map<std::string, ClusterTime>> read_detail_max_times() const {
    rocksdb::TablePropertiesCollection files;
    SUBSPACE_RETURN_IF_ERROR(convert_status(
        database_->db->GetPropertiesOfAllTables(database_->get_family(Table::kDetail), &files)));
    std::map<std::string, ClusterTime> max_times;
    for (const auto& [path, file] : files) {
      const auto& properties = file->user_collected_properties;
      if (const auto property = properties.find(kMaxTimeProperty); property != properties.end()) {
        max_times[std::filesystem::path(path).filename()] = decode_time(property->second);
      }
    }
    return max_times;
  }

  std::shared_ptr<Database> database_;
  std::mutex expiry_mutex_;
  std::mutex compaction_mutex_;
};

Status check_store_files(FileSystem& files, const std::string& directory, bool must_exist) {
  SUBSPACE_ASSIGN_OR_RETURN(const auto names, files.list_files());
  if (std::ranges::count(names, kCorruptionMarkerName) > 0) {
    return absl::DataLossError(fmt::format("{}/{} exists: a table file has a corrupt block",
                                           directory, kCorruptionMarkerName));
  }
  // RocksDB would create an empty store, and then delete every table file as obsolete.
  const auto is_table_file = [](const std::string& name) { return name.ends_with(".sst"); };
  if (std::ranges::count(names, kCurrentFileName) == 0 &&
      (must_exist || std::ranges::any_of(names, is_table_file))) {
    return absl::DataLossError(fmt::format("{}/{} is missing", directory, kCurrentFileName));
  }
  return absl::OkStatus();
}

StatusOr<std::unique_ptr<KeyValueStore>> open_database(const std::string& directory,
                                                       const RocksDbOptions& options) {
  auto database = std::make_shared<Database>();
  SUBSPACE_ASSIGN_OR_RETURN(database->files, open_posix_file_system(directory));
  SUBSPACE_RETURN_IF_ERROR(check_store_files(*database->files, directory, options.must_exist));

  const auto cache = rocksdb::NewLRUCache(options.memory_bytes, /*num_shard_bits=*/2);
  std::vector<rocksdb::ColumnFamilyDescriptor> descriptors;
  for (size_t index = 0; index < kTableCount; ++index) {
    descriptors.emplace_back(kColumnFamilyNames[index],
                             make_table_options(static_cast<Table>(index), options, cache));
  }
  descriptors[static_cast<size_t>(Table::kDetail)].options.table_properties_collector_factories = {
      std::make_shared<MaxTimeCollectorFactory>()};
  rocksdb::DBOptions database_options = make_database_options(options, cache);
  database_options.listeners.push_back(database->write_gate);
  add_monitoring(database_options);
  rocksdb::DB* db = nullptr;
  SUBSPACE_RETURN_IF_ERROR(convert_status(
      rocksdb::DB::Open(database_options, directory, descriptors, &database->families, &db)));
  database->db.reset(db);
  auto store = std::make_unique<RocksDbStore>(std::move(database));

  // Nothing in the store is usable without this table.
  const auto cursor = store->create_cursor(Table::kReplica);
  for (cursor->seek_at_or_after(""); cursor->is_valid();) cursor->move_next();
  SUBSPACE_RETURN_IF_ERROR(cursor->get_status());
  return store;
}

StatusOr<std::string> quarantine_directory(std::string directory) {
  while (directory.ends_with('/')) directory.pop_back();
  std::error_code error;
  for (int number = 1;; ++number) {
    std::string new_path = fmt::format("{}.damaged-{}", directory, number);
    if (std::filesystem::exists(new_path, error)) continue;
    std::filesystem::rename(directory, new_path, error);
    if (error) return absl::ErrnoToStatus(error.value(), "cannot rename " + directory);
    return new_path;
  }
}

}  // namespace

StatusOr<std::unique_ptr<KeyValueStore>> open_rocksdb_store(const std::string& directory,
                                                            const RocksDbOptions& options) {
  auto store = open_database(directory, options);
  if (!options.replace_if_corrupt || !absl::IsDataLoss(store.status())) return store;
  SUBSPACE_ASSIGN_OR_RETURN(const std::string new_path, quarantine_directory(directory));
  log_error("moved the corrupt store to {} and created an empty one: {}", new_path,
            store.status().ToString());
  RocksDbOptions new_options = options;
  new_options.must_exist = false;
  return open_database(directory, new_options);
}

}  // namespace subspace
