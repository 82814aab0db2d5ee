#include "support/simulated_cpu.h"

#include <algorithm>

namespace subspace {

void SimulatedCpu::consume_time(Duration duration) {
  if (duration <= 0ns || !tasks_.is_task_running()) return;
  const Duration lead = get_lead();
  idle_time_ = scheduler_.get_time() + lead + duration;
  busy_time_ += duration;
  if (lead > 0ns) return;
  tasks_.block();
  unblock_when_idle();
}

Duration SimulatedCpu::get_lead() const {
  return std::max(idle_time_ - scheduler_.get_time(), 0ns);
}

void SimulatedCpu::unblock_when_idle() {
  if (get_lead() == 0ns) return tasks_.unblock();
  wakeups_.schedule(get_lead(), [this] { unblock_when_idle(); });
}

}  // namespace subspace
