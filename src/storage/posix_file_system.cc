#include "storage/posix_file_system.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <utility>

#include <fmt/core.h>

#include "common/thread_progress.h"
#include "storage/expendable_file.h"
#include "storage/posix_mapped_file.h"

namespace subspace {
namespace {

using Path = std::filesystem::path;

Status make_error(std::string_view operation, const Path& path, int error_number = errno) {
  return absl::ErrnoToStatus(error_number, fmt::format("cannot {} {}", operation, path.native()));
}

Status finish_sync(int result, const Path& path) {
  record_thread_progress();
  return result == 0 ? absl::OkStatus() : make_error("sync", path);
}

Status sync_directory_entries(const Path& directory) {
  const int descriptor = ::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) return make_error("open", directory);
  Status status = finish_sync(::fsync(descriptor), directory);
  ::close(descriptor);
  return status;
}

class PosixFile final : public File {
 public:
  PosixFile(int descriptor, Path path) : descriptor_(descriptor), path_(std::move(path)) {}
  ~PosixFile() override { ::close(descriptor_); }

  StatusOr<std::string> read(uint64_t offset, size_t size) override {
    set_direct(false);
    std::string bytes(size, '\0');
    size_t read_size = 0;
    while (read_size < size) {
      const ssize_t count = ::pread(descriptor_, bytes.data() + read_size, size - read_size,
                                    static_cast<off_t>(offset + read_size));
      if (count == 0) break;
      if (count < 0 && errno == EINTR) continue;
      if (count < 0) return make_error("read", path_);
      read_size += count;
    }
    bytes.resize(read_size);
    return bytes;
  }

  Status write(uint64_t offset, std::string_view bytes) override {
    if (is_expendable_) SUBSPACE_RETURN_IF_ERROR(check_free_space(bytes.size()));
    while (!bytes.empty()) {
      const auto address = reinterpret_cast<uintptr_t>(bytes.data());
      set_direct((address | offset | bytes.size()) % kDiskBlockBytes == 0);
      const size_t size = is_direct_ ? bytes.size() : std::min(bytes.size(), kWritebackBytes);
      const ssize_t count = ::pwrite(descriptor_, bytes.data(), size, static_cast<off_t>(offset));
      if (count < 0 && errno == EINTR) continue;
      if (count < 0) return make_error("write", path_);
      bytes.remove_prefix(count);
      offset += count;
      if (!is_direct_) SUBSPACE_RETURN_IF_ERROR(pace_writeback(count));
    }
    return absl::OkStatus();
  }

  Status sync() override {
    dirty_bytes_ = 0;
    return finish_sync(::fdatasync(descriptor_), path_);
  }

  StatusOr<uint64_t> get_size() override {
    struct stat attributes{};
    if (::fstat(descriptor_, &attributes) != 0) return make_error("stat", path_);
    return static_cast<uint64_t>(attributes.st_size);
  }

  StatusOr<std::unique_ptr<MappedFile>> map() override {
    SUBSPACE_ASSIGN_OR_RETURN(const uint64_t size, get_size());
    std::unique_ptr<MappedFile> mapping = map_posix_file(descriptor_, size);
    if (mapping == nullptr) return make_error("map", path_);
    return mapping;
  }

 private:
  // Awaits the previous kWritebackBytes, and starts writing the next.
  Status pace_writeback(size_t written_bytes) {
    dirty_bytes_ += written_bytes;
    if (dirty_bytes_ < kWritebackBytes) return absl::OkStatus();
    dirty_bytes_ = 0;
    return finish_sync(
        ::sync_file_range(descriptor_, 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE),
        path_);
  }

  Status check_free_space(size_t write_bytes) const {
    struct statvfs volume{};
    if (::fstatvfs(descriptor_, &volume) != 0) return make_error("stat the volume of", path_);
    const uint64_t free_bytes = uint64_t{volume.f_bavail} * volume.f_frsize;
    if (free_bytes >= kReservedDiskBytes + write_bytes) return absl::OkStatus();
    return absl::ResourceExhaustedError(
        fmt::format("cannot write {} bytes to {}: {} MiB are free, and {} MiB are reserved",
                    write_bytes, path_.native(), free_bytes >> 20, kReservedDiskBytes >> 20));
  }

  // Only a hint: where the call fails, the page cache is used.
  void set_direct(bool is_direct) {
    if (std::exchange(is_direct_, is_direct) != is_direct) {
      ::fcntl(descriptor_, F_SETFL, is_direct ? O_DIRECT : 0);
    }
  }

  const int descriptor_;
  const Path path_;
  const bool is_expendable_ = path_.filename().native().starts_with(kExpendableFilePrefix);
  bool is_direct_ = false;
  size_t dirty_bytes_ = 0;
};

class PosixFileSystem final : public FileSystem {
 public:
  explicit PosixFileSystem(Path directory) : directory_(std::move(directory)) {}

  StatusOr<std::unique_ptr<File>> open_file(std::string_view name) override {
    Path path = directory_ / name;
    const int descriptor = ::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR);
    if (descriptor < 0) return make_error("open", path);
    return std::make_unique<PosixFile>(descriptor, std::move(path));
  }

  StatusOr<std::vector<std::string>> list_files() override {
    std::vector<std::string> names;
    try {
      for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
        if (entry.is_regular_file()) names.push_back(entry.path().filename());
      }
    } catch (const std::filesystem::filesystem_error& error) {
      return make_error("list", directory_, error.code().value());
    }
    return names;
  }

  Status rename_file(std::string_view old_name, std::string_view new_name) override {
    const Path old_path = directory_ / old_name;
    const Path new_path = directory_ / new_name;
    if (::rename(old_path.c_str(), new_path.c_str()) != 0) return make_error("rename", old_path);
    return absl::OkStatus();
  }

  Status remove_file(std::string_view name) override {
    const Path path = directory_ / name;
    return ::unlink(path.c_str()) == 0 ? absl::OkStatus() : make_error("remove", path);
  }

  Status sync_directory() override { return sync_directory_entries(directory_); }

 private:
  const Path directory_;
};

}  // namespace

Status create_durable_directory(const Path& directory) {
  std::error_code error;
  if (std::filesystem::is_directory(directory, error)) return absl::OkStatus();
  SUBSPACE_RETURN_IF_ERROR(create_durable_directory(directory.parent_path()));
  std::filesystem::create_directory(directory, error);
  if (error) return make_error("create directory", directory, error.value());
  return sync_directory_entries(directory.parent_path());
}

StatusOr<std::unique_ptr<FileSystem>> open_posix_file_system(const std::string& directory) {
  std::error_code error;
  Path path = std::filesystem::absolute(directory, error);
  if (error) return make_error("resolve directory", directory, error.value());
  SUBSPACE_RETURN_IF_ERROR(create_durable_directory(path));
  return std::make_unique<PosixFileSystem>(std::move(path));
}

}  // namespace subspace
