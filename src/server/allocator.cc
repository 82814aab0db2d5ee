#include "server/allocator.h"

#include <sys/mman.h>

#include <thread>

#include <fmt/core.h>

#include "admin/allocator_control.h"
#include "net/thread_pool.h"
#include "net/thread_scheduling.h"
#include "server/huge_page_region.h"

namespace subspace {
namespace {

constexpr Duration kMaintenanceInterval = 100ms;

// jemalloc's interface to its source of pages. A hook returns false for success, and an absent one
// declines, so jemalloc keeps every range for reuse and only decommits it.
class ExtentHooks : public extent_hooks_t {
 public:
  explicit ExtentHooks(std::unique_ptr<HugePageRegion> region)
      : extent_hooks_t{.alloc = allocate_extent,
                       .commit = commit_extent,
                       .decommit = decommit_extent,
                       .split = [](auto...) { return false; },
                       .merge = [](auto...) { return false; }},
        region_(std::move(region)) {
    thread_.submit([this] { maintain_region(); });
  }

 private:
  [[noreturn]] void maintain_region() {
    for (uint64_t round = 1;; ++round) {
      region_->prefault_pages();
      if (round % (HugePageRegion::kReleaseDelay / kMaintenanceInterval) == 0)
        region_->release_sparse_pages();
      region_->release_unused_pages(std::chrono::steady_clock::now());
      std::this_thread::sleep_for(kMaintenanceInterval);
    }
  }

  static HugePageRegion& get_region(extent_hooks_t* hooks) {
    return *static_cast<ExtentHooks*>(hooks)->region_;
  }

  static void* allocate_extent(extent_hooks_t* hooks, void* required_address, size_t size,
                               // NOLINTNEXTLINE(readability-non-const-parameter)
                               size_t alignment, bool* is_zeroed, bool* is_committed, unsigned) {
    if (required_address != nullptr) return nullptr;
    char* address = get_region(hooks).reserve_range(size, alignment);
    if (address != nullptr && *is_committed) get_region(hooks).commit_range({address, size});
    *is_zeroed = true;
    return address;
  }

  static bool commit_extent(extent_hooks_t* hooks, void* extent, size_t, size_t offset,
                            size_t length, unsigned) {
    char* address = static_cast<char*>(extent) + offset;
    if (!get_region(hooks).contains(address))
      return ::mprotect(address, length, PROT_READ | PROT_WRITE) != 0;
    get_region(hooks).commit_range({address, length});
    return false;
  }

  static bool decommit_extent(extent_hooks_t* hooks, void* extent, size_t, size_t offset,
                              size_t length, unsigned) {
    char* address = static_cast<char*>(extent) + offset;
    // jemalloc has mapped the first few extents itself.
    if (!get_region(hooks).contains(address)) return true;
    get_region(hooks).decommit_range({address, length});
    return false;
  }

  std::unique_ptr<HugePageRegion> region_;
  ThreadPool thread_{"heap", 1, lower_thread_priority};
};

}  // namespace

Status configure_allocator() {
  if (!is_jemalloc_linked()) return absl::OkStatus();
  SUBSPACE_ASSIGN_OR_RETURN(auto region, HugePageRegion::create());
  // Never destroyed: the heap is in use until the process has ended.
  auto* hooks = new ExtentHooks(std::move(region));
  // In descending order, so that this thread ends up in its original arena.
  for (auto arena = read_allocator_control<unsigned>("opt.narenas"); arena-- > 0;) {
    // This creates the arena, whose metadata then does not take a huge page of its own.
    write_allocator_control("thread.arena", arena);
    write_allocator_control<extent_hooks_t*>(fmt::format("arena.{}.extent_hooks", arena), hooks);
    // Small steps stay within the prefaulted pages.
    write_allocator_control(fmt::format("arena.{}.retain_grow_limit", arena),
                            HugePageRegion::kPageBytes);
  }
  write_allocator_control("background_thread", true);

  return absl::OkStatus();
}

}  // namespace subspace
