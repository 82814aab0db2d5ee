#include "admin/heap_monitor.h"

#include <sys/mman.h>

#include <fstream>

#include <absl/debugging/symbolize.h>
#include <fmt/core.h>

#include "admin/allocator_control.h"
#include "common/hash_map.h"
#include "config/text_file.h"
#include "net/unique_descriptor.h"

namespace subspace {
namespace {

constexpr Duration kReadInterval = 10s;
// A smaller owner has only a few samples, and its time series would come and go.
constexpr uint64_t kMinListedOwnerBytes = 2 << 20;

// Without file-backed pages.
uint64_t read_resident_bytes() {
  uint64_t total_pages = 0;
  uint64_t resident_pages = 0;
  uint64_t file_pages = 0;
  std::ifstream("/proc/self/statm") >> total_pages >> resident_pages >> file_pages;
  return (resident_pages - file_pages) * ::getpagesize();
}

}  // namespace

class HeapMonitor::Reader {
 public:
  Usage read_usage() {
    write_allocator_control("epoch", uint64_t{1});  // refreshes the statistics
    const UniqueDescriptor file(::memfd_create("heap-profile", MFD_CLOEXEC));
    const std::string path = fmt::format("/proc/self/fd/{}", file.get());
    write_allocator_control("prof.dump", path.c_str());
    return {.allocated_bytes = read_allocator_control<size_t>("stats.allocated"),
            .active_bytes = read_allocator_control<size_t>("stats.active"),
            .metadata_bytes = read_allocator_control<size_t>("stats.metadata"),
            .resident_bytes = read_resident_bytes(),
            .owners = sum_heap_profile(read_text_file(path).value_or(""),
                                       [this](uintptr_t address) { return find_owner(address); })};
  }

 private:
  std::string find_owner(uintptr_t address) {
    const auto [entry, is_new] = owners_by_address_.try_emplace(address);
    char symbol[1024];
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    if (is_new && absl::Symbolize(reinterpret_cast<void*>(address), symbol, sizeof(symbol))) {
      entry->second = get_symbol_owner(symbol);
    }
    return entry->second;
  }

  // Symbolizing scans a whole symbol table. The program's call sites bound this cache.
  HashMap<uintptr_t, std::string> owners_by_address_;
};

HeapMonitor::HeapMonitor(EventLoop& loop)
    : reader_(std::make_shared<Reader>()), timer_(loop, [this] { start_reading(); }), scope_(loop) {
  if (is_jemalloc_linked()) start_reading();
}

// Reading takes the locks of the loop's arena, so it may not run on a low-priority thread.
void HeapMonitor::start_reading() {
  scope_.run_in_background(
      BackgroundQueue::kRead, [reader = reader_] { return reader->read_usage(); },
      [this](Usage usage) {
        usage_ = std::move(usage);
        timer_.start(kReadInterval);
      });
}

void HeapMonitor::add_metrics(MetricSet& metrics) const {
  const uint64_t used_bytes = usage_.active_bytes + usage_.metadata_bytes;
  for (const auto& [state, bytes] :
       {std::pair("allocated", usage_.allocated_bytes),
        {"fragmented", usage_.active_bytes - std::min(usage_.allocated_bytes, usage_.active_bytes)},
        {"metadata", usage_.metadata_bytes},
        {"unused", usage_.resident_bytes - std::min(used_bytes, usage_.resident_bytes)}}) {
    metrics.add_gauge("heap_bytes", "Resident anonymous memory", bytes, {{"state", state}});
  }
  BytesByOwner listed_owners;
  for (const auto& [owner, bytes] : usage_.owners) {
    listed_owners[bytes < kMinListedOwnerBytes ? "other" : owner] += bytes;
  }
  for (const auto& [owner, bytes] : listed_owners) {
    metrics.add_gauge("heap_owner_bytes",
                      "Allocated memory by the class that allocated it; sampled", bytes,
                      {{"owner", owner}});
  }
}

}  // namespace subspace
