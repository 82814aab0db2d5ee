#include "support/directory_contents.h"

#include <set>
#include <utility>

namespace subspace {

std::shared_ptr<FileContents> DirectoryContents::find_file(std::string_view name) const {
  const auto entry = files_.find(name);
  return entry == files_.end() ? nullptr : entry->second;
}

void DirectoryContents::create_file(std::string_view name) {
  add_operation({{}, std::string(name), std::make_shared<FileContents>()});
}

bool DirectoryContents::rename_file(std::string_view old_name, std::string_view new_name) {
  std::shared_ptr<FileContents> file = find_file(old_name);
  if (!file) return false;
  add_operation({std::string(old_name), std::string(new_name), std::move(file)});
  return true;
}

void DirectoryContents::sync() {
  synced_files_ = files_;
  unsynced_operations_.clear();
}

void DirectoryContents::lose_power(Scheduler& scheduler, double scramble_probability) {
  files_ = synced_files_;
  std::set<std::string_view> lost_names;
  for (const Operation& operation : unsynced_operations_) {
    if (lost_names.contains(operation.old_name) || lost_names.contains(operation.new_name) ||
        scheduler.get_random().generate_bool(0.5)) {
      if (!operation.old_name.empty()) lost_names.insert(operation.old_name);
      if (!operation.new_name.empty()) lost_names.insert(operation.new_name);
      scheduler.count_fault("directory_operation_lost");
    } else {
      apply_operation(operation, files_);
    }
  }
  sync();
  for (const auto& [name, file] : files_) {
    const PowerLossEffects effects = file->lose_power(scheduler.get_random(), scramble_probability);
    if (effects.has_lost_write) scheduler.count_fault("unsynced_write_lost");
    if (effects.has_scrambled_block) scheduler.count_fault("written_block_scrambled");
  }
}

DirectoryContents DirectoryContents::clone() const {
  DirectoryContents copy;
  copy.files_ = files_;
  for (auto& [name, file] : copy.files_) {
    file = std::make_shared<FileContents>(*file);
    file->sync();
  }
  copy.sync();
  return copy;
}

void DirectoryContents::apply_operation(const Operation& operation, Files& files) {
  files.erase(operation.old_name);
  if (!operation.new_name.empty()) files[operation.new_name] = operation.file;
}

void DirectoryContents::add_operation(Operation operation) {
  apply_operation(operation, files_);
  unsynced_operations_.push_back(std::move(operation));
}

}  // namespace subspace
