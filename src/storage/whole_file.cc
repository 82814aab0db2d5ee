#include "storage/whole_file.h"

#include <algorithm>

namespace subspace {
namespace {

StatusOr<bool> has_file(FileSystem& files, std::string_view name) {
  SUBSPACE_ASSIGN_OR_RETURN(const auto names, files.list_files());
  return std::ranges::find(names, name) != names.end();
}

}  // namespace

StatusOr<std::string> read_whole_file(FileSystem& files, std::string_view name) {
  SUBSPACE_ASSIGN_OR_RETURN(const bool is_present, has_file(files, name));
  if (!is_present) return absl::NotFoundError("the file is missing");
  SUBSPACE_ASSIGN_OR_RETURN(const auto file, files.open_file(name));
  SUBSPACE_ASSIGN_OR_RETURN(const uint64_t size, file->get_size());
  return file->read(0, size);
}

Status replace_whole_file(FileSystem& files, std::string_view name, std::string_view bytes) {
  const std::string temporary_name = std::string(name) + ".tmp";
  // An interrupted write may have left a longer file.
  SUBSPACE_ASSIGN_OR_RETURN(const bool has_stale_file, has_file(files, temporary_name));
  if (has_stale_file) SUBSPACE_RETURN_IF_ERROR(files.remove_file(temporary_name));
  SUBSPACE_ASSIGN_OR_RETURN(const auto file, files.open_file(temporary_name));
  SUBSPACE_RETURN_IF_ERROR(file->write(0, bytes));
  SUBSPACE_RETURN_IF_ERROR(file->sync());
  SUBSPACE_RETURN_IF_ERROR(files.rename_file(temporary_name, name));
  return files.sync_directory();
}

}  // namespace subspace
