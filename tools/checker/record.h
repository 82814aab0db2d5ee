#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"

namespace subspace::checker {

inline constexpr std::string_view kStreamExtension = ".record";

// The output of one Recorder.
struct Stream {
  std::string name;
  std::string_view bytes;
  // Keeps `bytes` valid.
  std::shared_ptr<const void> storage;
};

// Everything that the clients of one run sent and received. Copies share the bytes.
using Record = std::vector<Stream>;

// Maps every stream file of `directory` into memory.
StatusOr<Record> open_record(const std::filesystem::path& directory);
// The same for the directories of the parts of one run.
StatusOr<Record> open_records(const std::vector<std::string>& directories);

}  // namespace subspace::checker
