#include "storage/damaged_files.h"

#include <sys/stat.h>

#include "common/log.h"

namespace subspace {
namespace {

// The rename that quarantines a file sets its status change time, but not its modification time.
bool was_quarantined_before(const std::filesystem::path& path,
                            std::chrono::system_clock::time_point cutoff) {
  const std::string name = path.filename();
  struct stat status{};
  return (name.starts_with("damaged-") || name.find(".damaged-") != std::string::npos) &&
         ::lstat(path.c_str(), &status) == 0 &&
         std::chrono::system_clock::from_time_t(status.st_ctime) < cutoff;
}

}  // namespace

Status remove_damaged_files(const std::filesystem::path& data_directory,
                            std::chrono::system_clock::time_point cutoff) {
  Status status;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(data_directory, error);
       !error && entry != end(entry); entry.increment(error)) {
    const std::string path = entry->path();
    if (!was_quarantined_before(path, cutoff)) continue;
    log_warning("removing {}, whose retention has passed", path);
    std::filesystem::remove_all(path, error);
    if (error) status.Update(absl::ErrnoToStatus(error.value(), "cannot remove " + path));
  }
  if (error) return absl::ErrnoToStatus(error.value(), "cannot list " + data_directory.string());
  return status;
}

}  // namespace subspace
