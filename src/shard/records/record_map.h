#pragma once

#include <algorithm>
#include <array>
#include <span>
#include <type_traits>
#include <utility>
#include <vector>

#include "common/check.h"
#include "common/dense_id_map.h"
#include "common/hash_map.h"
#include "common/id_map.h"
#include "common/prefetch.h"
#include "shard/records/record_codec.h"
#include "shard/records/record_set.h"

namespace subspace {

// The interface of IdMap, for other keys.
template <typename Key, typename Value>
class CompositeKeyMap {
 public:
  size_t get_size() const { return map_.size(); }
  const Value* find(const Key& key) const {
    const auto entry = map_.find(key);
    return entry == map_.end() ? nullptr : &entry->second;
  }
  Value* find(const Key& key) { return const_cast<Value*>(std::as_const(*this).find(key)); }
  Value& operator[](const Key& key) { return map_[key]; }
  void erase(const Key& key) { map_.erase(key); }
  void visit_entries(auto visit) const {
    for (const auto& [key, value] : map_) visit(key, value);
  }

 private:
  HashMap<Key, Value> map_;
};

// Requests the first element of each collection in a record.
template <typename Value>
void prefetch_allocations(const Value& value) {
  if constexpr (Collection<Value>) {
    if (!value.empty()) prefetch_object(&*value.begin());
  } else if constexpr (kIsInstance<Value, std::shared_ptr>) {
    prefetch_object(value.get());
  } else if constexpr (kIsInstance<Value, std::optional>) {
    if (value) prefetch_allocations(*value);
  } else if constexpr (std::is_aggregate_v<Value> && !requires { value.begin(); }) {
    visit_record_fields(value, kShardFormatVersion,
                        [](const auto& field) { prefetch_allocations(field); });
  }
}

// A replicated hash table that tracks which records the next checkpoint must write. An insertion or
// erasure invalidates references. The iteration order differs between replicas, so no decision may
// depend on it.
template <typename Key, typename Value>
class RecordMap final : private RecordTable {
 public:
  RecordMap(RecordSet& records, RecordKind kind) { records.add_table(kind, *this); }
  RecordMap(const RecordMap&) = delete;
  RecordMap& operator=(const RecordMap&) = delete;

  size_t get_size() const { return entries_.get_size(); }

  const Value* find(const Key& key) const {
    const Entry* entry = entries_.find(key);
    return entry == nullptr ? nullptr : &entry->value;
  }

  // Waits for no load, and covers most records of up to kMaxInlineValueBytes.
  void prefetch_record(const Key& key) const { entries_.prefetch(key); }
  // The second step for a larger record.
  void prefetch_large_record(const Key& key) const { entries_.prefetch_value(key); }

  const Value& get(const Key& key) const {
    const Value* value = find(key);
    SUBSPACE_CHECK(value != nullptr);
    return *value;
  }

  Value* find_mutable(const Key& key) {
    Entry* entry = entries_.find(key);
    return entry == nullptr ? nullptr : &mark_dirty(key, *entry);
  }

  // Inserts a default value if `key` is absent.
  Value& get_mutable(const Key& key) { return mark_dirty(key, entries_[key]); }

  void erase(const Key& key) {
    const Entry* entry = entries_.find(key);
    if (entry == nullptr) return;
    if (entry->is_stored) erased_keys_.push_back(key);
    entries_.erase(key);
  }

  void visit_records(auto visit) const {
    entries_.visit_entries([&](const Key& key, const Entry& entry) { visit(key, entry.value); });
  }

  std::vector<Key> select_keys(auto predicate) const {
    std::vector<Key> keys;
    visit_records([&](const Key& key, const Value& value) {
      if (predicate(key, value)) keys.push_back(key);
    });
    return keys;
  }

 private:
  static constexpr size_t kMaxInlineValueBytes = 64;

  struct Entry {
    Value value{};
    bool is_dirty = false;
    // A record that is created and erased between two checkpoints never reaches the store.
    bool is_stored = false;
  };

  using IdEntries = std::conditional_t<sizeof(Value) <= kMaxInlineValueBytes, IdMap<Key, Entry>,
                                       DenseIdMap<Key, Entry>>;

  Value& mark_dirty(const Key& key, Entry& entry) {
    if (!std::exchange(entry.is_dirty, true)) dirty_keys_.push_back(key);
    return entry.value;
  }

  bool load_record(std::string_view encoded_key, std::string_view encoded_value,
                   uint8_t version) override {
    Key key{};
    if (!decode_record(encoded_key, key)) return false;
    Entry& entry = entries_[key];
    entry.is_stored = true;
    if (version != kShardFormatVersion) mark_dirty(key, entry);
    return decode_versioned_record(encoded_value, version, entry.value);
  }

  void collect_changes(const std::string& prefix, RecordChanges& changes) override {
    constexpr size_t kBatchSize = 32;
    for (const Key& key : std::exchange(erased_keys_, {})) changes.erase_record(prefix, key);
    const std::vector<Key> dirty_keys = std::exchange(dirty_keys_, {});
    // Each pass follows one pointer of every record, so that the cache misses of a pass overlap.
    for (size_t first = 0; first < dirty_keys.size(); first += kBatchSize) {
      const std::span keys(&dirty_keys[first], std::min(kBatchSize, dirty_keys.size() - first));
      if constexpr (kIsInstance<Key, StrongType>) {
        for (const Key& key : keys) entries_.prefetch(key);
      }
      std::array<Entry*, kBatchSize> entries{};
      for (size_t index = 0; index < keys.size(); ++index) {
        entries[index] = entries_.find(keys[index]);
        prefetch_object(entries[index]);
      }
      for (const Entry* entry : entries) {
        if (entry != nullptr) prefetch_allocations(entry->value);
      }
      for (size_t index = 0; index < keys.size(); ++index) {
        Entry* entry = entries[index];
        if (entry == nullptr || !std::exchange(entry->is_dirty, false)) continue;
        entry->is_stored = true;
        changes.put_record(prefix, keys[index], entry->value);
      }
    }
  }

  std::conditional_t<kIsInstance<Key, StrongType>, IdEntries, CompositeKeyMap<Key, Entry>> entries_;
  std::vector<Key> dirty_keys_;
  std::vector<Key> erased_keys_;
};

// A single replicated value.
template <typename Value>
class RecordValue final : private RecordTable {
 public:
  RecordValue(RecordSet& records, RecordKind kind) { records.add_table(kind, *this); }
  RecordValue(const RecordValue&) = delete;
  RecordValue& operator=(const RecordValue&) = delete;

  const Value& get() const { return value_; }
  Value& get_mutable() {
    is_dirty_ = true;
    return value_;
  }

 private:
  bool load_record(std::string_view key, std::string_view value, uint8_t version) override {
    is_dirty_ = version != kShardFormatVersion;
    return key.empty() && decode_versioned_record(value, version, value_);
  }

  void collect_changes(const std::string& prefix, RecordChanges& changes) override {
    if (std::exchange(is_dirty_, false)) changes.put_record(prefix, kEmptyRecordKey, value_);
  }

  Value value_{};
  bool is_dirty_ = false;
};

}  // namespace subspace
