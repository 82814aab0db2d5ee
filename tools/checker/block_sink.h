#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "common/status.h"

namespace subspace::checker {

// Compresses and stores the blocks of one stream. One thread calls it.
class BlockSink {
 public:
  virtual ~BlockSink() = default;

  // Never waits for a disk.
  virtual void add_block(std::string entries) = 0;
  // Waits until every block is stored, and returns the first error, if any.
  virtual Status flush() { return absl::OkStatus(); }
  // The stream so far, if it is stored in memory.
  virtual std::string_view get_bytes() const { return {}; }
};

std::unique_ptr<BlockSink> make_memory_sink();
// The sink compresses and writes on a thread of its own, so it does not survive a fork.
StatusOr<std::unique_ptr<BlockSink>> open_file_sink(const std::filesystem::path& path);

}  // namespace subspace::checker
