#pragma once

#include <map>
#include <string>
#include <string_view>

#include "shard/records/format_version.h"
#include "shard/records/record_changes.h"
#include "storage/key_value_store.h"

namespace subspace {

// The byte after the shard prefix in a key of Table::kState.
enum class RecordKind : uint8_t {
  kFormatVersion = 0,
  kAccount = 1,
  kSession = 2,
  kLastLoginId = 3,
  kOutcome = 4,
  kEvents = 5,
  kPromisedFloor = 6,
  kMailboxPosition = 7,
  kOutboxMessage = 8,
  kControl = 9,
  kPilot = 10,
  kLock = 11,
  kVesselSerial = 12,
  kOwnerSubspace = 13,
  kChannel = 14,
  kChatCounters = 15,
  kRulesVersion = 16,
  kFloorSamples = 17,
  kMedianSubspace = 18,
  kDetachedVisitors = 19,
  kOperatorUndocks = 20,
  kRealTimeOffsets = 21,
  kEventSerial = 22,
  kBudgets = 23,
  kSettings = 24,
  kFormerClients = 25,
  kErasedAccount = 26,
  kOwnerTimes = 27,
  kDepartureTime = 28,
};

// The in-memory records of one kind.
class RecordTable {
 public:
  virtual ~RecordTable() = default;

  // Returns false if `key` or `value` is malformed. A record of an older `version` counts as
  // changed, so the next checkpoint converts all records and the stored version in one batch.
  virtual bool load_record(std::string_view key, std::string_view value, uint8_t version) = 0;
  // Adds the changes since the previous call to `changes`, under keys that start with `prefix`.
  virtual void collect_changes(const std::string& prefix, RecordChanges& changes) = 0;
};

// Loads and checkpoints all record tables of one shard.
class RecordSet {
 public:
  explicit RecordSet(ShardId shard) : shard_(shard) {}

  void add_table(RecordKind kind, RecordTable& table) { tables_[kind] = &table; }

  Status load_records(const KeyValueReader& store);
  RecordChanges collect_changes();

 private:
  Status load_record(RecordKind kind, std::string_view key, std::string_view value);
  std::string make_prefix(RecordKind kind) const;

  ShardId shard_;
  // Of the records being loaded. Its own record sorts first.
  uint8_t stored_version_ = kShardFormatVersion;
  std::map<RecordKind, RecordTable*> tables_;
  size_t last_change_bytes_ = 0;
};

}  // namespace subspace
