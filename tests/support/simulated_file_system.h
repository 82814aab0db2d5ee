#pragma once

#include "storage/file_system.h"
#include "support/simulated_disk.h"
#include "support/simulated_event_loop.h"

namespace subspace {

// One process's access to the files of a disk. After `process` crashes, every modification fails.
class SimulatedFileSystem final : public FileSystem {
 public:
  SimulatedFileSystem(SimulatedDisk& disk, const SimulatedEventLoop& process)
      : disk_(disk), process_(process) {}

  StatusOr<std::unique_ptr<File>> open_file(std::string_view name) override;
  StatusOr<std::vector<std::string>> list_files() override;
  Status rename_file(std::string_view old_name, std::string_view new_name) override;
  Status remove_file(std::string_view name) override;
  Status sync_directory() override;

 private:
  SimulatedDisk& disk_;
  const SimulatedEventLoop& process_;
};

}  // namespace subspace
