#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "common/status.h"
#include "common/time.h"

namespace subspace {

// The address space under an allocator. It returns memory to the kernel only in whole huge pages,
// since returning a part of one splits it into 512 TLB entries for good. And it faults new pages in
// ahead of their use, which takes up to 16 ms each in a virtual machine.
class HugePageRegion {
 public:
  static constexpr size_t kPageBytes = size_t{2} << 20;
  static constexpr size_t kCapacityBytes = size_t{256} << 30;
  // How long a page must be unused before it is released.
  static constexpr Duration kReleaseDelay = 30s;

  static StatusOr<std::unique_ptr<HugePageRegion>> create();
  HugePageRegion(const HugePageRegion&) = delete;
  HugePageRegion& operator=(const HugePageRegion&) = delete;
  ~HugePageRegion();

  // These four may be called on any thread, and allocate nothing.

  bool contains(const char* address) const;
  // Returns new, uncommitted addresses, or null. `alignment` is a power of two.
  char* reserve_range(size_t size, size_t alignment);
  // The range then reads as zeros.
  void commit_range(std::span<char> range);
  void decommit_range(std::span<char> range);

  // These two block, and belong to one background thread.

  void prefault_pages();
  void release_unused_pages(MonotonicTime now);

 private:
  explicit HugePageRegion(char* mapping);

  bool make_writable(size_t end_offset);
  void add_committed_bytes(std::span<char> range, int sign);

  char* const mapping_;
  // Offsets count from here. It is aligned to kPageBytes.
  char* const start_;
  std::atomic<size_t> reserved_end_ = 0;
  std::atomic<size_t> writable_end_ = 0;
  struct Page {
    // Negative while the page is being released.
    std::atomic<int32_t> committed_bytes = 0;
    // Since the last release_unused_pages().
    std::atomic<bool> has_changed = false;
  };
  std::array<Page, kCapacityBytes / kPageBytes> pages_;

  size_t prefaulted_end_ = 0;
  // By page: when it was last seen in use, or the maximum if it has been released since.
  std::vector<MonotonicTime> last_use_times_;
};

}  // namespace subspace
