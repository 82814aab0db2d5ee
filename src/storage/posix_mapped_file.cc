#include "storage/posix_mapped_file.h"

#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <map>
#include <mutex>

namespace subspace {
namespace {

class PosixMappedFile;

// The handler may lock the mutex, because it runs on the thread that has read a mapping, and no
// thread does that while it holds the mutex.
struct MappingRegistry {
  std::mutex mutex;
  std::map<const char*, PosixMappedFile*> files_by_end;
  struct sigaction previous_action{};
};

MappingRegistry& get_registry();

class PosixMappedFile final : public MappedFile {
 public:
  explicit PosixMappedFile(std::string_view bytes) : bytes_(bytes) {
    if (bytes_.empty()) return;
    const std::scoped_lock lock(get_registry().mutex);
    get_registry().files_by_end[bytes_.end()] = this;
  }
  ~PosixMappedFile() override {
    if (bytes_.empty()) return;
    {
      const std::scoped_lock lock(get_registry().mutex);
      get_registry().files_by_end.erase(bytes_.end());
    }
    ::munmap(const_cast<char*>(bytes_.data()), bytes_.size());
  }

  std::string_view get_bytes() const override { return bytes_; }
  bool has_read_error() const override { return has_read_error_; }

  // Returns false if `address` is in another mapping.
  bool replace_page(char* address) {
    if (address < bytes_.data()) return false;
    has_read_error_ = true;
    const size_t page_bytes = ::getpagesize();
    return ::mmap(address - (address - bytes_.data()) % page_bytes, page_bytes, PROT_READ,
                  MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) != MAP_FAILED;
  }

 private:
  const std::string_view bytes_;
  std::atomic<bool> has_read_error_ = false;
};

void handle_bus_error(int /*signal*/, siginfo_t* information, void* /*context*/) {
  MappingRegistry& registry = get_registry();
  if (information->si_code == BUS_ADRERR) {
    const std::scoped_lock lock(registry.mutex);
    char* address = static_cast<char*>(information->si_addr);
    const auto entry = registry.files_by_end.upper_bound(address);
    if (entry != registry.files_by_end.end() && entry->second->replace_page(address)) return;
  }
  ::sigaction(SIGBUS, &registry.previous_action, nullptr);
  ::raise(SIGBUS);
}

// Never destroyed, because other threads may read mappings while the process exits.
MappingRegistry& get_registry() {
  static MappingRegistry* const kRegistry = [] {
    auto* registry = new MappingRegistry();
    struct sigaction action{};
    action.sa_sigaction = handle_bus_error;
    action.sa_flags = SA_SIGINFO;
    ::sigaction(SIGBUS, &action, &registry->previous_action);
    return registry;
  }();
  return *kRegistry;
}

}  // namespace

std::unique_ptr<MappedFile> map_posix_file(int descriptor, size_t size) {
  // mmap() refuses a length of zero.
  void* address = size == 0 ? nullptr : ::mmap(nullptr, size, PROT_READ, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) return nullptr;
  return std::make_unique<PosixMappedFile>(std::string_view(static_cast<char*>(address), size));
}

}  // namespace subspace
