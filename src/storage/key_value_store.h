#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/bytes.h"
#include "common/ids.h"
#include "common/status.h"
#include "common/time.h"

namespace subspace {

// Every key of every table starts with make_shard_prefix(), so a replica is copied or deleted
// without knowledge of its records.
enum class Table : uint8_t {
  kReplica,      // applied position and Raft configuration
  kState,        // accounts, request outcomes, mailboxes, controls
  kChat,         // chat messages
  kHeads,        // the newest version of each vessel
  kKeyframes,    // chunks of versions that thinning keeps
  kDetail,       // chunks that expire; each value starts with its ClusterTime, big-endian
  kTubes,        // closed index entries and other secondary indexes of history
  kDefinitions,  // compressed craft files
  kEventStream,  // blocks of events, for operators
  kQueues,       // history's records that are erased within minutes
};
inline constexpr size_t kTableCount = 10;

inline std::string make_shard_prefix(ShardId shard) {
  std::string prefix;
  append_big_endian(prefix, shard.value);
  return prefix;
}

// The keys of one vessel in kKeyframes share a prefix of this size.
inline constexpr size_t kVesselPrefixBytes = sizeof(ShardId) + sizeof(VesselId);

// Changes that are applied in order and atomically.
struct WriteBatch {
  enum class Kind : uint8_t { kPut, kErase, kEraseRange };
  struct Operation {
    Kind kind;
    Table table;
    std::string key;
    std::string value;  // the exclusive end key for kEraseRange
  };

  void put(Table table, std::string key, std::string value) {
    operations.push_back({Kind::kPut, table, std::move(key), std::move(value)});
  }
  void erase(Table table, std::string key) {
    operations.push_back({Kind::kErase, table, std::move(key), {}});
  }
  void erase_range(Table table, std::string start_key, std::string end_key) {
    operations.push_back({Kind::kEraseRange, table, std::move(start_key), std::move(end_key)});
  }

  std::vector<Operation> operations;
};

// A cursor over one table as it was when the cursor was created.
class Cursor {
 public:
  virtual ~Cursor() = default;

  virtual void seek_at_or_after(std::string_view key) = 0;
  virtual void seek_at_or_before(std::string_view key) = 0;
  virtual void move_next() = 0;
  virtual void move_previous() = 0;

  // False past either end and after an error; get_status() tells which.
  virtual bool is_valid() const = 0;
  virtual Status get_status() const = 0;
  virtual std::string_view get_key() const = 0;
  virtual std::string_view get_value() const = 0;
};

// Calls block, so they belong in background work or start-up. Thread-safe. A checksum mismatch is
// reported as kDataLoss.
class KeyValueReader {
 public:
  virtual ~KeyValueReader() = default;

  virtual StatusOr<std::optional<std::string>> get(Table table, std::string_view key) const = 0;
  virtual std::unique_ptr<Cursor> create_cursor(Table table) const = 0;
  // A cursor that may omit keys whose first kVesselPrefixBytes differ from those of its last seek.
  // In kKeyframes, a seek then skips the files that lack the vessel.
  virtual std::unique_ptr<Cursor> create_prefix_cursor(Table table) const {
    return create_cursor(table);
  }
};

// The store has no log of its own. After a crash it holds a prefix of the batches written, which
// includes every batch before the last successful flush().
class KeyValueStore : public KeyValueReader {
 public:
  virtual Status write(const WriteBatch& batch) = 0;
  virtual Status flush() = 0;
  virtual std::unique_ptr<KeyValueReader> create_snapshot() = 0;

  // Frees kDetail records older than `time`, whole files at once; some may remain until later.
  // A snapshot keeps every record that had not expired when it was created.
  virtual Status expire_detail(ClusterTime time) = 0;
  // Increases with each write. It does not block.
  virtual uint64_t get_write_position() const = 0;
  // Whether an open snapshot lacks a write that preceded `write_position`.
  virtual bool has_snapshot_before(uint64_t write_position) const = 0;
  // Rewrites [start_key, end_key) so that erased and overwritten values leave the disk, except
  // those that an open snapshot can read.
  virtual Status compact_range(Table table, std::string_view start_key,
                               std::string_view end_key) = 0;
  virtual uint64_t get_disk_bytes(Table table) const = 0;
  // If a read has met a corrupt block that overwriting its records does not remove, makes the next
  // start treat the whole store as corrupt, and returns true.
  virtual bool invalidate_if_corrupt() { return false; }
};

}  // namespace subspace
