#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"

namespace subspace {

// Read-only file contents, aligned to 64 bytes. They stay valid after the file is removed.
class MappedFile {
 public:
  virtual ~MappedFile() = default;
  virtual std::string_view get_bytes() const = 0;
  // A page that the disk cannot read has zeros instead, also one that was readable before. So check
  // this after reading.
  virtual bool has_read_error() const { return false; }
};

inline constexpr size_t kDiskBlockBytes = 4096;

// Until sync() succeeds, a power loss may leave any bytes in each block that a write has touched,
// even in the part of the block that was synced before.
class File {
 public:
  virtual ~File() = default;

  // Returns fewer than `size` bytes only at the end of the file.
  virtual StatusOr<std::string> read(uint64_t offset, size_t size) = 0;
  virtual Status write(uint64_t offset, std::string_view bytes) = 0;
  // After a failure the unsynced writes may be lost even if a later sync() succeeds.
  virtual Status sync() = 0;
  virtual StatusOr<uint64_t> get_size() = 0;
  virtual StatusOr<std::unique_ptr<MappedFile>> map() = 0;
};

// One flat directory. Calls block, so they belong in background work or start-up. Thread-safe for
// distinct files.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  // Creates the file if it does not exist.
  virtual StatusOr<std::unique_ptr<File>> open_file(std::string_view name) = 0;
  virtual StatusOr<std::vector<std::string>> list_files() = 0;
  virtual Status rename_file(std::string_view old_name, std::string_view new_name) = 0;
  virtual Status remove_file(std::string_view name) = 0;
  // Makes earlier creations, renames and removals durable.
  virtual Status sync_directory() = 0;
};

}  // namespace subspace
