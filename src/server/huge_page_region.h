#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "common/status.h"
#include "common/time.h"

namespace subspace {

// The address space under an allocator. It prefers to return memory to the kernel in whole huge
// pages, since returning a part of one splits it into 512 TLB entries. And it faults new pages in
// ahead of their use, which takes up to 16 ms each in a virtual machine.
class HugePageRegion {
 public:
  static constexpr size_t kPageBytes = size_t{2} << 20;
  static constexpr size_t kSmallPageBytes = 4096;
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
  // The range, which is aligned to kSmallPageBytes, then reads as zeros.
  void commit_range(std::span<char> range);
  void decommit_range(std::span<char> range);

  // These three block, and belong to one background thread.

  void prefault_pages();
  void release_unused_pages(MonotonicTime now);
  // Call it every kReleaseDelay. It splits the emptiest huge pages and releases their parts that
  // have been unused since the previous call, until at most a quarter as much is unused as used.
  void release_sparse_pages();

 private:
  // One bit for each small page of a huge one.
  static constexpr size_t kMaskWordCount = kPageBytes / kSmallPageBytes / 64;
  using Mask = std::array<uint64_t, kMaskWordCount>;
  // It is in zeroed, lazily committed memory. Its words are accessed atomically.
  struct PageMasks {
    Mask committed;
    // At any time since the last release_sparse_pages().
    Mask used;
  };

  explicit HugePageRegion(char* mapping);

  bool make_writable(size_t end_offset);
  void add_committed_bytes(std::span<char> range, int sign);
  void mark_small_pages(std::span<char> range, bool is_committed);
  Mask take_idle_mask(size_t index);
  void release_small_pages(size_t index, const Mask& idle);
  void restore_huge_page(size_t index);

  char* const mapping_;
  // Offsets count from here. It is aligned to kPageBytes.
  char* const start_;
  // By page. They follow the pages in the mapping.
  PageMasks* const masks_;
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
  // By page: its released parts, if it is split.
  std::map<size_t, Mask> released_masks_;
};

}  // namespace subspace
