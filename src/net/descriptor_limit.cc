#include "net/descriptor_limit.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <algorithm>

#include "net/unique_descriptor.h"

namespace subspace {
namespace {

// 2 MiB of kernel memory.
constexpr rlim_t kMaxPreallocatedDescriptorCount = 1 << 18;

}  // namespace

uint64_t raise_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
  // The table keeps its size when the descriptor is closed.
  const auto last_index =
      static_cast<int>(std::min(limit.rlim_cur, kMaxPreallocatedDescriptorCount) - 1);
  const UniqueDescriptor last_descriptor(::fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, last_index));
  return limit.rlim_cur;
}

}  // namespace subspace
