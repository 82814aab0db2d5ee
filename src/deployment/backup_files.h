#pragma once

#include <filesystem>
#include <fstream>
#include <functional>
#include <string_view>

#include "common/status.h"
#include "subspace/internal/backup.pb.h"

// A backup is a directory with one snapshot per shard, and backup.json, which is written last.
// Everything here blocks.

namespace subspace {

// Fails unless `directory` is absent or empty.
Status create_backup_directory(const std::filesystem::path& directory);

Status write_backup_manifest(const std::filesystem::path& directory,
                             internal::BackupManifest manifest);
StatusOr<internal::BackupManifest> read_backup_manifest(const std::filesystem::path& directory);

class BackupFileWriter {
 public:
  BackupFileWriter(const std::filesystem::path& directory, uint32_t shard);

  Status append_block(std::string_view block);
  // Makes the file durable.
  StatusOr<internal::BackupFile> finish();

 private:
  const std::filesystem::path path_;
  std::ofstream output_;
  internal::BackupFile summary_;
};

// Visits every block of records in the file of `shard`. Fails with kDataLoss if the file is not the
// one that `manifest` describes, but possibly after some visits.
Status read_backup_file(const std::filesystem::path& directory,
                        const internal::BackupManifest& manifest, uint32_t shard,
                        const std::function<Status(const std::string& block)>& visit_block);

}  // namespace subspace
