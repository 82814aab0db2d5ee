#pragma once

#include <algorithm>

#include "shard_link/listeners.h"

namespace subspace {

// The number of pages that may be read at a time. It rises while pages are small.
class PageReadWindow {
 public:
  explicit PageReadWindow(size_t min_size) : min_size_(min_size), size_(min_size) {}

  size_t get_size() const { return size_; }
  // Call it when reads begin after a pause: their pages may have any size.
  void reset_size() { size_ = min_size_; }

  void record_reply(const v1::Reply& reply) {
    if (reply.has_error()) return;
    const bool is_small = reply.ByteSizeLong() <= kMaxSmallPageBytes;
    size_ = is_small ? std::min(size_ + 1, kMaxGrowthFactor * min_size_) : min_size_;
  }

 private:
  static constexpr size_t kMaxSmallPageBytes = size_t{128} << 10;
  static constexpr size_t kMaxGrowthFactor = 16;

  const size_t min_size_;
  size_t size_;
};

}  // namespace subspace
