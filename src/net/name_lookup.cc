#include "net/name_lookup.h"

#include <sys/eventfd.h>

#include <map>
#include <string>
#include <thread>

#include "net/signal_block.h"

namespace subspace {
namespace {

constexpr size_t kMaxCachedAddressCount = 65'536;

struct CacheEntry {
  std::shared_ptr<const NameLookup> running_lookup;
  // Empty until a lookup has succeeded.
  std::vector<SocketAddress> addresses;
};

struct NameCache {
  std::mutex mutex;
  std::map<std::string, CacheEntry> entries;
};

// Never destroyed, because a lookup cannot be cancelled and may outlast main().
NameCache& get_cache() {
  static auto* const kCache = new NameCache();
  return *kCache;
}

}  // namespace

StatusOr<std::shared_ptr<const NameLookup>> NameLookup::start(const Address& address) {
  NameCache& cache = get_cache();
  const std::scoped_lock lock(cache.mutex);
  if (cache.entries.size() >= kMaxCachedAddressCount) {
    std::erase_if(cache.entries, [](const auto& entry) { return !entry.second.running_lookup; });
  }
  CacheEntry& entry = cache.entries[format_address(address)];
  if (entry.running_lookup) return entry.running_lookup;

  const auto lookup = std::make_shared<NameLookup>();
  lookup->finish_event_ = UniqueDescriptor(::eventfd(0, EFD_CLOEXEC));
  if (!lookup->finish_event_.is_open()) return make_socket_error("eventfd", errno);
  if (!entry.addresses.empty()) lookup->result_ = entry.addresses;
  const SignalBlock block;
  std::thread([&cache, &entry, lookup, address] {
    pthread_setname_np(pthread_self(), "name-lookup");
    Result result = resolve_address(address);
    const std::scoped_lock finish_lock(cache.mutex);
    entry.running_lookup = nullptr;
    if (result.ok()) entry.addresses = *result;
    lookup->finish(std::move(result));
  }).detach();
  return entry.running_lookup = lookup;
}

std::optional<NameLookup::Result> NameLookup::find_result() const {
  const std::scoped_lock lock(mutex_);
  return result_;
}

void NameLookup::finish(Result result) {
  const std::scoped_lock lock(mutex_);
  if (result.ok() || !result_) result_ = std::move(result);
  ::eventfd_write(finish_event_.get(), 1);
}

}  // namespace subspace
