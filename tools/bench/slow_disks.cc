#include "bench/slow_disks.h"

#include <cstdlib>

#include <fmt/core.h>

#include "config/text_file.h"

namespace subspace::bench {
namespace {

constexpr const char* kSyncFileName = "sync-delays";
constexpr const char* kReadFileName = "read-delays";

}  // namespace

StatusOr<std::unique_ptr<SlowDisks>> SlowDisks::install(std::filesystem::path control_directory,
                                                        double base_sync_delay_ms) {
  const std::filesystem::path library =
      std::filesystem::read_symlink("/proc/self/exe").replace_filename("subspace-slow-sync.so");
  if (!std::filesystem::exists(library)) return make_file_error("open", library, ENOENT);
  ::setenv("LD_PRELOAD", library.c_str(), 1);
  ::setenv("SLOW_SYNC_FILE", (control_directory / kSyncFileName).c_str(), 1);
  ::setenv("SLOW_READ_FILE", (control_directory / kReadFileName).c_str(), 1);
  std::unique_ptr<SlowDisks> disks(new SlowDisks(std::move(control_directory), base_sync_delay_ms));
  SUBSPACE_RETURN_IF_ERROR(disks->write_control_files());
  return disks;
}

Status SlowDisks::add_delay(const std::filesystem::path& directory, double delay_ms) {
  // The library compares with the paths in /proc/self/fd, which have no symbolic links.
  delays_ms_[std::filesystem::weakly_canonical(directory) / ""] += delay_ms;
  return write_control_files();
}

Status SlowDisks::write_control_files() const {
  std::string text;
  for (const auto& [path, total_ms] : delays_ms_)
    text += fmt::format("{} {}\n", total_ms, path.string());
  SUBSPACE_RETURN_IF_ERROR(write_text_file(control_directory_ / kReadFileName, text));
  return write_text_file(control_directory_ / kSyncFileName,
                         fmt::format("{} /\n{}", base_sync_delay_ms_, text));
}

}  // namespace subspace::bench
