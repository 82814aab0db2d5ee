#pragma once

#include <string>

#include "common/check.h"
#include "common/hash_map.h"

namespace subspace {

// The number of readers by channel key. A channel without readers has no entry.
using ReadersByChannel = HashMap<std::string, uint64_t>;

// The readers that one gateway has reported. They are part of `totals` while this object exists.
class ReaderCounts {
 public:
  explicit ReaderCounts(ReadersByChannel& totals) : totals_(totals) {}
  ReaderCounts(const ReaderCounts&) = delete;
  ReaderCounts& operator=(const ReaderCounts&) = delete;
  ~ReaderCounts() {
    for (const auto& [channel_key, count] : counts_) replace_share(channel_key, count, 0);
  }

  bool contains(const std::string& channel_key) const { return counts_.contains(channel_key); }

  void set_count(const std::string& channel_key, uint32_t count) {
    replace_share(channel_key, std::exchange(counts_[channel_key], count), count);
    if (count == 0) counts_.erase(channel_key);
  }

 private:
  void replace_share(const std::string& channel_key, uint64_t old_count, uint64_t new_count) {
    uint64_t& total = totals_[channel_key];
    SUBSPACE_CHECK(total >= old_count);
    total = total - old_count + new_count;
    if (total == 0) totals_.erase(channel_key);
  }

  ReadersByChannel& totals_;
  ReadersByChannel counts_;
};

}  // namespace subspace
