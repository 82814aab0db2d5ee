#pragma once

#include <cstdint>
#include <list>
#include <string>

#include "support/simulated_disk.h"
#include "support/simulated_event_loop.h"
#include "support/simulated_file_system.h"
#include "support/simulated_key_value_store.h"
#include "support/simulated_network.h"
#include "support/simulation.h"

namespace subspace {

// A disk, a host name and one process at a time; the first is running after construction. To
// restart, call kill_process() or cut_power(), destroy the process's objects, call start_process()
// and construct new ones.
class SimulatedMachine {
 public:
  SimulatedMachine(Simulation& simulation, std::string host_name,
                   const SimulatedLoopOptions& loop_options = {});
  SimulatedMachine(const SimulatedMachine&) = delete;
  SimulatedMachine& operator=(const SimulatedMachine&) = delete;
  ~SimulatedMachine();

  const std::string& get_host_name() const { return host_name_; }
  SimulatedDisk& get_disk() { return disk_; }

  // These belong to the newest process. Once it has crashed they affect nothing, but they stay
  // valid for the machine's lifetime.
  SimulatedEventLoop& get_loop() { return processes_.back().loop; }
  SimulatedNetwork& get_network() { return processes_.back().network; }
  FileSystem& get_file_system() { return processes_.back().file_system; }
  KeyValueStore& get_store() { return processes_.back().store; }

  // True while paused too.
  bool is_running() const { return !processes_.back().loop.has_crashed(); }
  // Requires that no process is running.
  void start_process();

  // Like SIGKILL: connections are reset, file writes survive, unflushed store batches may not.
  void kill_process();
  // Peers get no notification, and whatever was not synced may be lost.
  void cut_power();

  // Crash when the process attempts a disk operation after `operation_count` further ones, even
  // within a task. That task runs to its end, but its operations fail and have no effect.
  void kill_process_after_disk_operations(uint64_t operation_count);
  void cut_power_after_disk_operations(uint64_t operation_count);

  void pause_process();
  void resume_process() { get_loop().resume(); }

  // Stays in force across restarts.
  void set_disk_slow(bool is_slow);

 private:
  struct Process {
    explicit Process(SimulatedMachine& machine);

    SimulatedEventLoop loop;
    SimulatedNetwork network;
    SimulatedFileSystem file_system;
    SimulatedKeyValueStore store;
  };

  Simulation& simulation_;
  std::string host_name_;
  SimulatedLoopOptions loop_options_;
  bool is_disk_slow_ = false;
  SimulatedDisk disk_;
  std::list<Process> processes_;
};

}  // namespace subspace
