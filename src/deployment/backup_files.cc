#include "deployment/backup_files.h"

#include <xxhash.h>

#include "config/text_file.h"
#include "http/http_message.h"
#include "replication/snapshot_format.h"
#include "storage/posix_file_system.h"

namespace subspace {
namespace {

constexpr uint32_t kBackupFormatVersion = 1;
constexpr char kBackupManifestFile[] = "backup.json";

std::filesystem::path get_shard_file(const std::filesystem::path& directory, uint32_t shard) {
  return directory / fmt::format("shard-{:04}.snapshot", shard);
}

void add_to_summary(internal::BackupFile& summary, std::string_view block) {
  summary.set_byte_count(summary.byte_count() + block.size());
  summary.set_checksum(XXH3_64bits_withSeed(block.data(), block.size(), summary.checksum()));
}

// The result is truncated if the file is, which fails its checksum.
std::string read_block(std::ifstream& input, uint64_t max_payload_bytes) {
  std::string block(kCheckedBlockHeaderBytes, '\0');
  input.read(block.data(), kCheckedBlockHeaderBytes);
  const auto payload_size =
      std::min<uint64_t>(ByteReader(block).read_big_endian<uint32_t>(), max_payload_bytes);
  block.resize(kCheckedBlockHeaderBytes + payload_size);
  input.read(block.data() + kCheckedBlockHeaderBytes, static_cast<std::streamsize>(payload_size));
  return input ? block : std::string();
}

Status visit_blocks(std::ifstream& input, const internal::BackupFile& expected,
                    const std::function<Status(const std::string&)>& visit_block) {
  internal::BackupFile actual;
  for (bool is_header = true;; is_header = false) {
    const std::string block = read_block(input, expected.byte_count());
    add_to_summary(actual, block);
    ByteReader reader(block);
    SUBSPACE_ASSIGN_OR_RETURN(const std::string_view payload, decode_snapshot_block(reader));
    if (payload.empty()) break;
    SUBSPACE_RETURN_IF_ERROR(is_header ? decode_snapshot_header(payload).status()
                                       : visit_block(block));
  }
  if (actual.checksum() == expected.checksum()) return absl::OkStatus();
  return absl::DataLossError(
      fmt::format("the checksum differs from that in {}", kBackupManifestFile));
}

Status decode_manifest(const std::string& text, internal::BackupManifest& manifest) {
  SUBSPACE_RETURN_IF_ERROR(decode_json(text, manifest));
  if (manifest.format_version() != kBackupFormatVersion) {
    return absl::FailedPreconditionError(fmt::format("format_version {} is not the supported {}",
                                                     manifest.format_version(),
                                                     kBackupFormatVersion));
  }
  if (std::cmp_equal(manifest.files_size(), manifest.settings().shard_count())) return {};
  return absl::DataLossError(fmt::format("{} files do not match shard_count {}",
                                         manifest.files_size(), manifest.settings().shard_count()));
}

}  // namespace

Status create_backup_directory(const std::filesystem::path& directory) {
  SUBSPACE_RETURN_IF_ERROR(create_durable_directory(std::filesystem::absolute(directory)));
  std::error_code error;
  if (std::filesystem::is_empty(directory, error)) {
    // A backup holds direct messages.
    std::filesystem::permissions(directory, std::filesystem::perms::owner_all, error);
  } else if (!error) {
    error = std::make_error_code(std::errc::directory_not_empty);
  }
  return error ? make_file_error("write a backup to", directory, error.value()) : Status();
}

Status write_backup_manifest(const std::filesystem::path& directory,
                             internal::BackupManifest manifest) {
  manifest.set_format_version(kBackupFormatVersion);
  SUBSPACE_RETURN_IF_ERROR(sync_path(directory));
  return write_text_file(directory / kBackupManifestFile,
                         encode_json(manifest, JsonDefaults::kOmit));
}

StatusOr<internal::BackupManifest> read_backup_manifest(const std::filesystem::path& directory) {
  SUBSPACE_ASSIGN_OR_RETURN(const std::string text,
                            read_text_file(directory / kBackupManifestFile));
  internal::BackupManifest manifest;
  SUBSPACE_RETURN_IF_ERROR(
      add_file_name(directory / kBackupManifestFile, decode_manifest(text, manifest)));
  return manifest;
}

BackupFileWriter::BackupFileWriter(const std::filesystem::path& directory, uint32_t shard)
    : path_(get_shard_file(directory, shard)), output_(path_, std::ios::binary) {}

Status BackupFileWriter::append_block(std::string_view block) {
  add_to_summary(summary_, block);
  return output_ << block ? absl::OkStatus() : make_file_error("write", path_, errno);
}

StatusOr<internal::BackupFile> BackupFileWriter::finish() {
  if (!output_.flush()) return make_file_error("write", path_, errno);
  SUBSPACE_RETURN_IF_ERROR(sync_path(path_));
  return summary_;
}

Status read_backup_file(const std::filesystem::path& directory,
                        const internal::BackupManifest& manifest, uint32_t shard,
                        const std::function<Status(const std::string&)>& visit_block) {
  const std::filesystem::path path = get_shard_file(directory, shard);
  std::ifstream input(path, std::ios::binary);
  if (!input) return make_file_error("read", path, errno);
  return add_file_name(path,
                       visit_blocks(input, manifest.files(static_cast<int>(shard)), visit_block));
}

}  // namespace subspace
