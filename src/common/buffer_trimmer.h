#pragma once

#include <algorithm>
#include <cstddef>

namespace subspace {

// Frees the capacity that a burst has left in a reused buffer. It waits for many smaller uses, so a
// buffer whose sizes merely vary is not reallocated again and again.
class BufferTrimmer {
 public:
  // Call it after each use of `buffer`, before clearing it.
  void record_use(auto& buffer) {
    peak_size_ = std::max(peak_size_, buffer.size());
    if (++use_count_ < kUsesPerCheck) return;
    if (buffer.capacity() > std::max(4 * peak_size_, kMinTrimmedCapacity)) buffer.shrink_to_fit();
    *this = {};
  }

 private:
  // Odd, so that each of two alternating buffers has its turn.
  static constexpr size_t kUsesPerCheck = 255;
  static constexpr size_t kMinTrimmedCapacity = size_t{32} << 10;

  size_t use_count_ = 0;
  size_t peak_size_ = 0;
};

}  // namespace subspace
