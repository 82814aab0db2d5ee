#include "config/directory_lock.h"

#include <fcntl.h>
#include <sys/file.h>

#include <fmt/core.h>

#include "config/text_file.h"

namespace subspace {

StatusOr<UniqueDescriptor> lock_directory(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error) return make_file_error("create", directory, error.value());
  UniqueDescriptor lock(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock.is_open()) return make_file_error("open", directory, errno);
  if (::flock(lock.get(), LOCK_EX | LOCK_NB) == 0) return lock;
  return absl::FailedPreconditionError(
      fmt::format("another process is already running in {}", directory.string()));
}

}  // namespace subspace
