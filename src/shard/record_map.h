#pragma once

#include <utility>
#include <vector>

#include "common/check.h"
#include "common/hash_map.h"
#include "common/prefetch.h"
#include "shard/record_codec.h"
#include "shard/record_set.h"

namespace subspace {

// A replicated hash table that tracks which records the next checkpoint must write. An insertion
// invalidates references. The iteration order differs between replicas, so no decision may depend
// on it.
template <typename Key, typename Value>
class RecordMap final : private RecordTable {
 public:
  RecordMap(RecordSet& records, RecordKind kind) { records.add_table(kind, *this); }
  RecordMap(const RecordMap&) = delete;
  RecordMap& operator=(const RecordMap&) = delete;

  size_t get_size() const { return entries_.size(); }

  const Value* find(const Key& key) const {
    const auto entry = entries_.find(key);
    return entry == entries_.end() ? nullptr : &entry->second.value;
  }

  void prefetch_record(const Key& key) const { prefetch_bytes(find(key), sizeof(Entry)); }

  const Value& get(const Key& key) const {
    const Value* value = find(key);
    SUBSPACE_CHECK(value != nullptr);
    return *value;
  }

  Value* find_mutable(const Key& key) {
    const auto entry = entries_.find(key);
    return entry == entries_.end() ? nullptr : &mark_dirty(key, entry->second);
  }

  // Inserts a default value if `key` is absent.
  Value& get_mutable(const Key& key) { return mark_dirty(key, entries_[key]); }

  void erase(const Key& key) {
    const auto entry = entries_.find(key);
    if (entry == entries_.end()) return;
    if (entry->second.is_stored) erased_keys_.push_back(key);
    entries_.erase(entry);
  }

  void visit_records(auto visit) const {
    for (const auto& [key, entry] : entries_) visit(key, entry.value);
  }

  std::vector<Key> select_keys(auto predicate) const {
    std::vector<Key> keys;
    for (const auto& [key, entry] : entries_) {
      if (predicate(key, entry.value)) keys.push_back(key);
    }
    return keys;
  }

 private:
  struct Entry {
    Value value{};
    bool is_dirty = false;
    // A record that is created and erased between two checkpoints never reaches the store.
    bool is_stored = false;
  };

  Value& mark_dirty(const Key& key, Entry& entry) {
    if (!std::exchange(entry.is_dirty, true)) dirty_keys_.push_back(key);
    return entry.value;
  }

  bool load_record(std::string_view encoded_key, std::string_view encoded_value) override {
    Key key{};
    if (!decode_record(encoded_key, key)) return false;
    Entry& entry = entries_[key];
    entry.is_stored = true;
    return decode_record(encoded_value, entry.value);
  }

  void collect_changes(const std::string& prefix, WriteBatch& batch) override {
    for (const Key& key : std::exchange(erased_keys_, {})) {
      batch.erase(Table::kState, prefix + encode_record(key));
    }
    for (const Key& key : std::exchange(dirty_keys_, {})) {
      const auto entry = entries_.find(key);
      if (entry == entries_.end() || !std::exchange(entry->second.is_dirty, false)) continue;
      entry->second.is_stored = true;
      batch.put(Table::kState, prefix + encode_record(key), encode_record(entry->second.value));
    }
  }

  HashMap<Key, Entry> entries_;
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
  bool load_record(std::string_view key, std::string_view value) override {
    return key.empty() && decode_record(value, value_);
  }

  void collect_changes(const std::string& prefix, WriteBatch& batch) override {
    if (std::exchange(is_dirty_, false)) batch.put(Table::kState, prefix, encode_record(value_));
  }

  Value value_{};
  bool is_dirty_ = false;
};

}  // namespace subspace
