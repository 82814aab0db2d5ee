#include "cluster/process_registry.h"

#include <algorithm>

namespace subspace {
namespace {

constexpr size_t kMaxProcessesPerNode = 1024;

}  // namespace

void ProcessRegistry::add_process(const PeerIdentity& peer, MonotonicTime now) {
  std::deque<Process>& processes = processes_[peer.node];
  if (std::ranges::count(processes, peer.boot_id, &Process::boot_id) != 0) return;
  if (processes.size() == kMaxProcessesPerNode) processes.pop_front();
  processes.push_back({peer.boot_id, now});
}

void ProcessRegistry::replace_earlier_processes(const PeerIdentity& peer, MonotonicTime time) {
  for (Process& process : processes_[peer.node]) {
    if (process.boot_id == peer.boot_id) return;
    process.is_replaced |= process.first_hello_time < time;
  }
}

bool ProcessRegistry::is_replaced(const PeerIdentity& peer) const {
  const auto entry = processes_.find(peer.node);
  return entry != processes_.end() &&
         std::ranges::any_of(entry->second, [&](const Process& process) {
           return process.boot_id == peer.boot_id && process.is_replaced;
         });
}

}  // namespace subspace
