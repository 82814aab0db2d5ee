#pragma once

#include <cstdint>
#include <string_view>

#include "common/callback.h"
#include "common/status.h"
#include "support/directory_contents.h"
#include "support/scheduler.h"
#include "support/simulated_event_loop.h"
#include "support/store_contents.h"

namespace subspace {

struct DiskImage {
  DirectoryContents directory;
  StoreContents store;
};

// The data directory and key-value store of one machine, and the faults that can affect them. It
// outlives processes, which use it through SimulatedFileSystem and SimulatedKeyValueStore.
class SimulatedDisk {
 public:
  enum class Operation { kModify, kAllocate, kSync };

  explicit SimulatedDisk(Scheduler& scheduler) : scheduler_(scheduler) {}

  // While full, whatever needs new space fails with kResourceExhausted. Overwrites still succeed.
  void set_full(bool is_full);
  // Fails the next File::sync(), sync_directory() or KeyValueStore::flush().
  void fail_next_sync() { should_fail_sync_ = true; }
  // The next power loss scrambles every block with an unsynced write, instead of some.
  void scramble_at_next_power_loss() { should_scramble_ = true; }

  // Flips one bit. The file and the offset must exist.
  void corrupt_file(std::string_view name, uint64_t offset);
  // These return false if there is nothing to corrupt.
  bool corrupt_random_file();
  bool corrupt_record(Table table, std::string_view key);
  bool corrupt_random_record();

  // What killing the process at this moment could leave.
  DiskImage save_image();
  // Call these two only while no process is running.
  void restore_image(const DiskImage& image);
  void wipe();

  // Counts the calls that modify or sync the disk. Reads are not counted.
  uint64_t get_operation_count() const { return operation_count_; }

  // The remaining methods are for SimulatedMachine and the two interface implementations.

  // Calls `crash` at the start of the operation that follows `operation_count` further ones.
  void set_crash_trigger(uint64_t operation_count, Task crash);
  void handle_process_exit();
  void handle_power_loss();

  // The operation must have no effect unless this succeeds.
  Status begin_operation(const SimulatedEventLoop& process, Operation operation);
  DirectoryContents& get_directory() { return contents_.directory; }
  StoreContents& get_store() { return contents_.store; }
  Scheduler& get_scheduler() { return scheduler_; }

 private:
  Scheduler& scheduler_;
  DiskImage contents_;
  bool is_full_ = false;
  bool should_fail_sync_ = false;
  bool should_scramble_ = false;
  uint64_t operation_count_ = 0;
  uint64_t crash_operation_count_ = 0;
  Task crash_;
};

}  // namespace subspace
