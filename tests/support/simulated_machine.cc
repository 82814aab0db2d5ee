#include "support/simulated_machine.h"

#include <utility>

#include "common/check.h"

namespace subspace {

SimulatedMachine::Process::Process(SimulatedMachine& machine)
    : loop(machine.simulation_, machine.loop_options_),
      network(machine.simulation_.get_network(), machine.host_name_, loop),
      file_system(machine.disk_, loop),
      store(machine.disk_, loop) {
  loop.set_disk_slow(machine.is_disk_slow_);
}

SimulatedMachine::SimulatedMachine(Simulation& simulation, std::string host_name,
                                   const SimulatedLoopOptions& loop_options)
    : simulation_(simulation),
      host_name_(std::move(host_name)),
      loop_options_(loop_options),
      disk_(simulation) {
  processes_.emplace_back(*this);
}

// Pending tasks may own objects whose destructors use the other parts of the process.
SimulatedMachine::~SimulatedMachine() { get_loop().discard_tasks(); }

void SimulatedMachine::start_process() {
  SUBSPACE_CHECK(!is_running());
  get_loop().discard_tasks();
  processes_.emplace_back(*this);
}

void SimulatedMachine::kill_process() {
  if (!is_running()) return;
  simulation_.count_fault("process_killed");
  get_loop().crash();
  processes_.back().network.handle_process_exit();
  disk_.handle_process_exit();
}

void SimulatedMachine::cut_power() {
  simulation_.count_fault("power_lost");
  get_loop().crash();
  processes_.back().network.handle_power_loss();
  disk_.handle_process_exit();
  disk_.handle_power_loss();
}

void SimulatedMachine::kill_process_after_disk_operations(uint64_t operation_count) {
  disk_.set_crash_trigger(operation_count, [this] { kill_process(); });
}

void SimulatedMachine::cut_power_after_disk_operations(uint64_t operation_count) {
  disk_.set_crash_trigger(operation_count, [this] { cut_power(); });
}

void SimulatedMachine::pause_process() {
  if (is_running() && !get_loop().is_paused()) simulation_.count_fault("process_paused");
  get_loop().pause();
}

void SimulatedMachine::set_disk_slow(bool is_slow) {
  if (is_slow && !is_disk_slow_) simulation_.count_fault("disk_slow");
  is_disk_slow_ = is_slow;
  get_loop().set_disk_slow(is_slow);
}

}  // namespace subspace
