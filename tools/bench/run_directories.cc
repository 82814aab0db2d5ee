#include "bench/run_directories.h"

#include <cstdlib>
#include <filesystem>

#include <fmt/core.h>

#include "config/text_file.h"
#include "deployment/cluster_directory.h"

namespace subspace::bench {
namespace {

namespace fs = std::filesystem;

// The files of an earlier run would be taken for part of this one.
Status create_empty_directory(std::string_view option_name, const fs::path& directory) {
  std::error_code error;
  fs::create_directories(directory, error);
  if (error) return make_file_error("create", directory, error.value());
  if (fs::is_empty(directory, error)) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("{} {} is not empty", option_name, directory.string()));
}

}  // namespace

StatusOr<std::string> create_temporary_directory() {
  // /tmp may be a memory file system, on which fdatasync costs nothing.
  const char* temporary_root = std::getenv("TMPDIR");
  std::string temporary_directory =
      fs::path(temporary_root != nullptr ? temporary_root : "/var/tmp") / "subspace-bench-XXXXXX";
  if (::mkdtemp(temporary_directory.data()) == nullptr)
    return make_file_error("create", temporary_directory, errno);
  return temporary_directory;
}

Status prepare_directories(const std::string& temporary_directory, RunOptions& options) {
  if (options.data_directory.empty()) options.data_directory = temporary_directory + "/cluster";
  SUBSPACE_RETURN_IF_ERROR(
      options.is_aged ? ClusterDirectory::open(options.data_directory).status()
                      : create_empty_directory("--data-directory", options.data_directory));
  const RunPart part = options.part.value_or(RunPart());
  // Reading everything back takes long in a large run, so only the parts that are told to do it.
  if (part.count > 1 && options.record_directory.empty()) options.skips_check = true;
  if (part.is_observer()) {
    options.record_directory.clear();
  } else if (!options.skips_check) {
    if (options.record_directory.empty())
      options.record_directory = temporary_directory + "/record";
    SUBSPACE_RETURN_IF_ERROR(create_empty_directory("--record", options.record_directory));
  }
  return absl::OkStatus();
}

}  // namespace subspace::bench
