#include "support/simulated_disk.h"

#include <utility>
#include <vector>

#include "common/check.h"

namespace subspace {

void SimulatedDisk::set_full(bool is_full) {
  if (is_full && !is_full_) scheduler_.count_fault("disk_full");
  is_full_ = is_full;
}

void SimulatedDisk::corrupt_file(std::string_view name, uint64_t offset) {
  const std::shared_ptr<FileContents> file = contents_.directory.find_file(name);
  SUBSPACE_CHECK(file);
  file->flip_bit(offset, scheduler_.get_random());
  scheduler_.count_fault("file_corrupted");
}

bool SimulatedDisk::corrupt_random_file() {
  std::vector<std::pair<std::string_view, const FileContents*>> candidates;
  for (const auto& [name, file] : contents_.directory.get_files()) {
    if (file->has_nonzero_sector()) candidates.emplace_back(name, file.get());
  }
  if (candidates.empty()) return false;
  const auto [name, file] = scheduler_.get_random().choose_element(candidates);
  corrupt_file(name, file->choose_offset_in_nonzero_sector(scheduler_.get_random()));
  return true;
}

bool SimulatedDisk::corrupt_record(Table table, std::string_view key) {
  if (!contents_.store.corrupt_record(table, key)) return false;
  scheduler_.count_fault("record_corrupted");
  return true;
}

bool SimulatedDisk::corrupt_random_record() {
  if (!contents_.store.corrupt_random_record(scheduler_.get_random())) return false;
  scheduler_.count_fault("record_corrupted");
  return true;
}

DiskImage SimulatedDisk::save_image() {
  DiskImage image{contents_.directory.clone(), contents_.store};
  image.store.crash(scheduler_.get_random());
  return image;
}

void SimulatedDisk::restore_image(const DiskImage& image) {
  contents_ = {image.directory.clone(), image.store};
  scheduler_.count_fault("old_disk_restored");
}

void SimulatedDisk::wipe() {
  contents_ = {};
  scheduler_.count_fault("disk_wiped");
}

void SimulatedDisk::set_crash_trigger(uint64_t operation_count, Task crash) {
  crash_operation_count_ = operation_count_ + operation_count;
  crash_ = std::move(crash);
}

void SimulatedDisk::handle_process_exit() {
  crash_ = nullptr;
  if (contents_.store.crash(scheduler_.get_random()))
    scheduler_.count_fault("unflushed_batch_lost");
}

void SimulatedDisk::handle_power_loss() {
  constexpr double kScrambleProbability = 0.2;
  contents_.directory.lose_power(scheduler_,
                                 std::exchange(should_scramble_, false) ? 1 : kScrambleProbability);
}

Status SimulatedDisk::begin_operation(const SimulatedEventLoop& process, Operation operation) {
  if (!process.has_crashed() && crash_ && operation_count_ == crash_operation_count_) {
    scheduler_.count_fault("crash_between_disk_operations");
    std::exchange(crash_, nullptr)();
  }
  if (process.has_crashed()) return absl::AbortedError("the simulated process has crashed");
  ++operation_count_;
  if (operation == Operation::kAllocate && is_full_) {
    return absl::ResourceExhaustedError("no space left on the simulated disk");
  }
  if (operation == Operation::kSync && std::exchange(should_fail_sync_, false)) {
    scheduler_.count_fault("sync_failed");
    return absl::InternalError("sync failed on the simulated disk");
  }
  return absl::OkStatus();
}

}  // namespace subspace
