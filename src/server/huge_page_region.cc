#include "server/huge_page_region.h"

#include <sys/mman.h>

#include <algorithm>
#include <cerrno>

namespace subspace {
namespace {

constexpr size_t kPageBytes = HugePageRegion::kPageBytes;
constexpr size_t kMappingBytes = HugePageRegion::kCapacityBytes + kPageBytes;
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

}  // namespace

StatusOr<std::unique_ptr<HugePageRegion>> HugePageRegion::create() {
  // Inaccessible addresses count toward neither RLIMIT_DATA nor the overcommit limit.
  void* mapping = ::mmap(nullptr, kMappingBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED)
    return absl::ErrnoToStatus(errno, "cannot reserve 256 GiB of address space for the heap");
  ::madvise(mapping, kMappingBytes, MADV_HUGEPAGE);
  return std::unique_ptr<HugePageRegion>(new HugePageRegion(static_cast<char*>(mapping)));
}

HugePageRegion::HugePageRegion(char* mapping)
    : mapping_(mapping), start_(mapping + get_padding(mapping, kPageBytes)) {}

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

void HugePageRegion::commit_range(std::span<char> range) { add_committed_bytes(range, 1); }

void HugePageRegion::decommit_range(std::span<char> range) {
  std::ranges::fill(range, '\0');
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
