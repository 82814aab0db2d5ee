#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "shard/records/record_codec.h"
#include "storage/key_value_store.h"

namespace subspace {

// The changed records of one checkpoint. The event loop encodes them into one buffer, and the
// allocations of a WriteBatch are left to a background thread.
class RecordChanges {
 public:
  explicit RecordChanges(size_t expected_bytes) { bytes_.reserve(expected_bytes); }

  size_t get_byte_count() const { return bytes_.size(); }

  void put_record(std::string_view key_prefix, const auto& key, const auto& value) {
    erase_record(key_prefix, key);
    append_record(bytes_, value);
    changes_.back().value_end = bytes_.size();
  }

  void erase_record(std::string_view key_prefix, const auto& key) {
    append_record(bytes_.append(key_prefix), key);
    changes_.push_back({bytes_.size()});
  }

  void append_operations(WriteBatch& batch) const {
    size_t start = 0;
    for (const auto& [key_end, value_end] : changes_) {
      std::string key = bytes_.substr(start, key_end - start);
      if (value_end) {
        batch.put(Table::kState, std::move(key), bytes_.substr(key_end, *value_end - key_end));
      } else {
        batch.erase(Table::kState, std::move(key));
      }
      start = value_end.value_or(key_end);
    }
  }

 private:
  // Offsets into `bytes_`. A key starts where the previous change ends.
  struct Change {
    size_t key_end;
    std::optional<size_t> value_end;
  };

  std::string bytes_;
  std::vector<Change> changes_;
};

// The key of the only record of its kind.
inline constexpr std::array<uint8_t, 0> kEmptyRecordKey{};

}  // namespace subspace
