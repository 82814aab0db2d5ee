#include "server/huge_page_region.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <functional>
#include <tuple>
#include <utility>

namespace subspace {
namespace {

constexpr size_t kPageBytes = HugePageRegion::kPageBytes;
constexpr size_t kSmallPageBytes = HugePageRegion::kSmallPageBytes;
constexpr size_t kSmallPageCount = kPageBytes / kSmallPageBytes;
// Two bits for each small page.
constexpr size_t kMaskBytes = HugePageRegion::kCapacityBytes / kSmallPageBytes / 4;
// Pages are split while the unused memory exceeds this fraction of the used, and this size.
constexpr size_t kUnusedDivisor = 4;
constexpr size_t kMinUnusedBytes = size_t{32} << 20;
// A split page with no more unused parts than this becomes a huge one again.
constexpr size_t kMaxDenseIdleCount = kSmallPageCount / 8;
constexpr size_t kMappingBytes = HugePageRegion::kCapacityBytes + kPageBytes + kMaskBytes;
// The prefaulted memory is this fraction of the heap, within these bounds.
constexpr size_t kPrefaultDivisor = 32;
constexpr size_t kMinPrefaultBytes = 2 * kPageBytes;
constexpr size_t kMaxPrefaultBytes = 8 * kPageBytes;
// Stays negative when a whole page is added to it.
constexpr int32_t kReleaseBias = -2 * int32_t{kPageBytes};

size_t round_up(size_t value, size_t alignment) { return (value + alignment - 1) & -alignment; }

size_t get_padding(const char* address, size_t alignment) {
  return -reinterpret_cast<uintptr_t>(address) & (alignment - 1);
}

size_t count_bits(std::span<const uint64_t> words) {
  size_t count = 0;
  for (const uint64_t word : words) count += std::popcount(word);
  return count;
}

}  // namespace

StatusOr<std::unique_ptr<HugePageRegion>> HugePageRegion::create() {
  // Inaccessible addresses count toward neither RLIMIT_DATA nor the overcommit limit.
  void* mapping = ::mmap(nullptr, kMappingBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED)
    return absl::ErrnoToStatus(errno, "cannot reserve 256 GiB of address space for the heap");
  std::unique_ptr<HugePageRegion> region(new HugePageRegion(static_cast<char*>(mapping)));
  ::madvise(region->start_, kCapacityBytes, MADV_HUGEPAGE);
  if (::mprotect(region->masks_, kMaskBytes, PROT_READ | PROT_WRITE) != 0)
    return absl::ErrnoToStatus(errno, "cannot allocate the heap's page masks");
  return region;
}

HugePageRegion::HugePageRegion(char* mapping)
    : mapping_(mapping),
      start_(mapping + get_padding(mapping, kPageBytes)),
      masks_(reinterpret_cast<PageMasks*>(start_ + kCapacityBytes)) {}

HugePageRegion::~HugePageRegion() { ::munmap(mapping_, kMappingBytes); }

bool HugePageRegion::contains(const char* address) const {
  return reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(start_) <
         kCapacityBytes;
}

char* HugePageRegion::reserve_range(size_t size, size_t alignment) {
  for (size_t end = reserved_end_;;) {
    const size_t offset = end + get_padding(start_ + end, alignment);
    if (offset > kCapacityBytes || size > kCapacityBytes - offset || !make_writable(offset + size))
      return nullptr;
    if (reserved_end_.compare_exchange_weak(end, offset + size)) return start_ + offset;
  }
}

// A release either sees the marks, or makes the second call wait.
void HugePageRegion::commit_range(std::span<char> range) {
  mark_small_pages(range, /*is_committed=*/true);
  add_committed_bytes(range, 1);
}

void HugePageRegion::decommit_range(std::span<char> range) {
  std::ranges::fill(range, '\0');
  mark_small_pages(range, /*is_committed=*/false);
  add_committed_bytes(range, -1);
}

void HugePageRegion::prefault_pages() {
  const size_t used_end = round_up(reserved_end_, kPageBytes);
  const size_t size = std::clamp(used_end / kPrefaultDivisor, kMinPrefaultBytes, kMaxPrefaultBytes);
  const size_t end = std::min(round_up(used_end + size, kPageBytes), kCapacityBytes);
  if (!make_writable(end)) return;
  // One page at a time, because the call blocks other threads' changes to the address space.
  for (prefaulted_end_ = std::max(prefaulted_end_, used_end); prefaulted_end_ < end;
       prefaulted_end_ += kPageBytes) {
    ::madvise(start_ + prefaulted_end_, kPageBytes, MADV_POPULATE_WRITE);
  }
}

void HugePageRegion::release_unused_pages(MonotonicTime now) {
  last_use_times_.resize(reserved_end_ / kPageBytes, now);
  for (size_t index = 0; index < last_use_times_.size(); ++index) {
    Page& page = pages_[index];
    MonotonicTime& last_use_time = last_use_times_[index];
    if (page.has_changed.exchange(false)) last_use_time = now;
    int32_t expected_bytes = 0;
    if (last_use_time > now - kReleaseDelay ||
        !page.committed_bytes.compare_exchange_strong(expected_bytes, kReleaseBias)) {
      continue;
    }
    ::madvise(start_ + index * kPageBytes, kPageBytes, MADV_DONTNEED);
    last_use_time = MonotonicTime::max();
    page.committed_bytes -= kReleaseBias;
    page.committed_bytes.notify_all();
    restore_huge_page(index);
  }
}

void HugePageRegion::release_sparse_pages() {
  // The number of idle small pages, the index, and the mask of each page that is still whole.
  std::vector<std::tuple<size_t, size_t, Mask>> candidates;
  size_t used_count = 0;
  size_t unused_count = 0;
  for (size_t index = 0; index < reserved_end_ / kPageBytes; ++index) {
    const Mask idle = take_idle_mask(index);
    const size_t idle_count = count_bits(idle);
    used_count += kSmallPageCount - idle_count;
    if (idle_count == kSmallPageCount) continue;
    if (idle_count <= kMaxDenseIdleCount) restore_huge_page(index);
    if (released_masks_.contains(index)) {
      release_small_pages(index, idle);
    } else {
      unused_count += idle_count;
      if (idle_count > kMaxDenseIdleCount) candidates.emplace_back(idle_count, index, idle);
    }
  }
  const size_t max_count = std::max(used_count / kUnusedDivisor, kMinUnusedBytes / kSmallPageBytes);
  std::ranges::sort(candidates, std::greater());
  for (const auto& [idle_count, index, idle] : candidates) {
    if (unused_count <= max_count) return;
    // Otherwise the kernel would fill the gaps again.
    if (::madvise(start_ + index * kPageBytes, kPageBytes, MADV_NOHUGEPAGE) != 0) return;
    release_small_pages(index, idle);
    unused_count -= idle_count;
  }
}

HugePageRegion::Mask HugePageRegion::take_idle_mask(size_t index) {
  Mask idle;
  for (size_t word = 0; word < kMaskWordCount; ++word) {
    const uint64_t committed = std::atomic_ref(masks_[index].committed[word]);
    idle[word] = ~(std::atomic_ref(masks_[index].used[word]).exchange(committed) | committed);
  }
  return idle;
}

void HugePageRegion::release_small_pages(size_t index, const Mask& idle) {
  Mask& released = released_masks_[index];
  if (released == idle) return;
  // Until the bias is removed, no thread gets memory in this page. So this one must not allocate.
  Page& page = pages_[index];
  page.committed_bytes += kReleaseBias;
  Mask due;
  for (size_t word = 0; word < kMaskWordCount; ++word) {
    const uint64_t unused = idle[word] & ~std::atomic_ref(masks_[index].committed[word]);
    due[word] = unused & ~std::exchange(released[word], unused);
  }
  for (size_t first = 0, end = 0; first < kSmallPageCount; first = ++end) {
    while (end < kSmallPageCount && (due[end / 64] >> end % 64 & 1) != 0) ++end;
    if (end == first) continue;
    ::madvise(start_ + index * kPageBytes + first * kSmallPageBytes,
              (end - first) * kSmallPageBytes, MADV_DONTNEED);
  }
  page.committed_bytes -= kReleaseBias;
  page.committed_bytes.notify_all();
}

void HugePageRegion::restore_huge_page(size_t index) {
  if (released_masks_.erase(index) != 0)
    ::madvise(start_ + index * kPageBytes, kPageBytes, MADV_HUGEPAGE);
}

void HugePageRegion::mark_small_pages(std::span<char> range, bool is_committed) {
  size_t first = (range.data() - start_) / kSmallPageBytes;
  for (const size_t end = first + range.size() / kSmallPageBytes; first < end;) {
    const size_t count = std::min(end - first, 64 - first % 64);
    const uint64_t bits = ~uint64_t{0} >> (64 - count) << first % 64;
    PageMasks& masks = masks_[first / kSmallPageCount];
    const size_t word = first % kSmallPageCount / 64;
    if (is_committed) {
      std::atomic_ref(masks.committed[word]) |= bits;
    } else {
      std::atomic_ref(masks.committed[word]) &= ~bits;
    }
    std::atomic_ref(masks.used[word]) |= bits;
    first += count;
  }
}

bool HugePageRegion::make_writable(size_t end_offset) {
  const size_t end = round_up(end_offset, kPageBytes);
  for (size_t start = writable_end_; start < end;) {
    if (::mprotect(start_ + start, end - start, PROT_READ | PROT_WRITE) != 0) return false;
    if (writable_end_.compare_exchange_strong(start, end)) break;
  }
  return true;
}

void HugePageRegion::add_committed_bytes(std::span<char> range, int sign) {
  while (!range.empty()) {
    const size_t offset = range.data() - start_;
    const size_t size = std::min(range.size(), kPageBytes - offset % kPageBytes);
    Page& page = pages_[offset / kPageBytes];
    // A release in progress would discard what the caller writes.
    for (int32_t bytes = page.committed_bytes += sign * static_cast<int32_t>(size); bytes < 0;
         bytes = page.committed_bytes) {
      page.committed_bytes.wait(bytes);
    }
    page.has_changed = true;
    range = range.subspan(size);
  }
}

}  // namespace subspace
