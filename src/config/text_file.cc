#include "config/text_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <memory>

#include <fmt/core.h>

namespace subspace {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr size_t kMaxTextFileBytes = size_t{1} << 30;

using FileHandle = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

}  // namespace

Status make_file_error(std::string_view operation, const std::filesystem::path& path,
                       int error_number) {
  return absl::ErrnoToStatus(error_number != 0 ? error_number : EIO,
                             fmt::format("cannot {} {}", operation, path.string()));
}

Status add_file_name(const std::filesystem::path& file, const Status& status) {
  return Status(status.code(), fmt::format("{}: {}", file.string(), std::string(status.message())));
}

StatusOr<std::string> read_text_file(const std::filesystem::path& path) {
  const FileHandle file(std::fopen(path.c_str(), "rbe"), std::fclose);
  if (!file) return make_file_error("read", path, errno);
  std::string text;
  char buffer[1 << 16];
  while (const size_t size = std::fread(buffer, 1, sizeof(buffer), file.get())) {
    text.append(buffer, size);
    if (text.size() > kMaxTextFileBytes) return make_file_error("read", path, EFBIG);
  }
  if (std::ferror(file.get()) != 0) return make_file_error("read", path, errno);
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  return text;
}

Status write_text_file(const std::filesystem::path& path, std::string_view text,
                       FileAccess access) {
  const std::filesystem::path directory = std::filesystem::absolute(path).parent_path();
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error) return make_file_error("create", directory, error.value());

  const std::string temporary_path = path.string() + ".tmp";
  ::unlink(temporary_path.c_str());
  const int descriptor = ::open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC,
                                access == FileAccess::kOwnerOnly ? 0600 : 0644);
  if (descriptor < 0) return make_file_error("write", path, errno);
  const FileHandle file(::fdopen(descriptor, "wb"), std::fclose);
  if (!file || std::fwrite(text.data(), 1, text.size(), file.get()) != text.size() ||
      std::fflush(file.get()) != 0 || ::fsync(descriptor) != 0 ||
      std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_file_error("write", path, errno);
  }
  return sync_path(directory);
}

Status sync_path(const std::filesystem::path& path) {
  const FileHandle file(std::fopen(path.c_str(), "re"), std::fclose);
  if (!file || ::fsync(::fileno(file.get())) != 0) return make_file_error("sync", path, errno);
  return absl::OkStatus();
}

}  // namespace subspace
