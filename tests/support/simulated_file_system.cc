#include "support/simulated_file_system.h"

#include <utility>

#include <fmt/core.h>
#include <boost/align/aligned_allocator.hpp>

namespace subspace {
namespace {

using Operation = SimulatedDisk::Operation;

Status make_not_found_error(std::string_view name) {
  return absl::NotFoundError(fmt::format("file {} does not exist", name));
}

// A copy, so unlike a real mapping it does not show later writes.
class SimulatedMappedFile final : public MappedFile {
 public:
  explicit SimulatedMappedFile(std::string_view bytes) : bytes_(bytes.begin(), bytes.end()) {}

  std::string_view get_bytes() const override { return {bytes_.data(), bytes_.size()}; }

 private:
  std::vector<char, boost::alignment::aligned_allocator<char, 64>> bytes_;
};

class SimulatedFile final : public File {
 public:
  SimulatedFile(SimulatedDisk& disk, const SimulatedEventLoop& process,
                std::shared_ptr<FileContents> contents)
      : disk_(disk), process_(process), contents_(std::move(contents)) {}

  StatusOr<std::string> read(uint64_t offset, size_t size) override {
    return contents_->read(offset, size);
  }

  Status write(uint64_t offset, std::string_view bytes) override {
    const bool is_extending = offset + bytes.size() > contents_->get_size();
    SUBSPACE_RETURN_IF_ERROR(
        disk_.begin_operation(process_, is_extending ? Operation::kAllocate : Operation::kModify));
    disk_.get_scheduler().add_to_trace(bytes);
    contents_->write(offset, bytes);
    return absl::OkStatus();
  }

  Status sync() override {
    Status status = disk_.begin_operation(process_, Operation::kSync);
    if (status.ok()) {
      contents_->sync();
    } else if (!process_.has_crashed()) {
      contents_->fail_sync(disk_.get_scheduler().get_random());
    }
    return status;
  }

  StatusOr<uint64_t> get_size() override { return contents_->get_size(); }

  StatusOr<std::unique_ptr<MappedFile>> map() override {
    return std::make_unique<SimulatedMappedFile>(contents_->read(0, contents_->get_size()));
  }

 private:
  SimulatedDisk& disk_;
  const SimulatedEventLoop& process_;
  std::shared_ptr<FileContents> contents_;
};

}  // namespace

StatusOr<std::unique_ptr<File>> SimulatedFileSystem::open_file(std::string_view name) {
  DirectoryContents& directory = disk_.get_directory();
  if (!directory.find_file(name)) {
    SUBSPACE_RETURN_IF_ERROR(disk_.begin_operation(process_, Operation::kAllocate));
    directory.create_file(name);
  }
  return std::make_unique<SimulatedFile>(disk_, process_, directory.find_file(name));
}

StatusOr<std::vector<std::string>> SimulatedFileSystem::list_files() {
  std::vector<std::string> names;
  for (const auto& [name, file] : disk_.get_directory().get_files()) names.push_back(name);
  return names;
}

Status SimulatedFileSystem::rename_file(std::string_view old_name, std::string_view new_name) {
  SUBSPACE_RETURN_IF_ERROR(disk_.begin_operation(process_, Operation::kModify));
  if (!disk_.get_directory().rename_file(old_name, new_name)) return make_not_found_error(old_name);
  return absl::OkStatus();
}

Status SimulatedFileSystem::remove_file(std::string_view name) {
  SUBSPACE_RETURN_IF_ERROR(disk_.begin_operation(process_, Operation::kModify));
  if (!disk_.get_directory().remove_file(name)) return make_not_found_error(name);
  return absl::OkStatus();
}

Status SimulatedFileSystem::sync_directory() {
  SUBSPACE_RETURN_IF_ERROR(disk_.begin_operation(process_, Operation::kSync));
  disk_.get_directory().sync();
  return absl::OkStatus();
}

}  // namespace subspace
