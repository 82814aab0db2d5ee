#include "support/scheduler.h"

#include <algorithm>
#include <type_traits>

#include <xxhash.h>

#include "support/event_group.h"

namespace subspace {
namespace {

constexpr auto kIsLater = [](const auto& left, const auto& right) {
  return left.time != right.time ? left.time > right.time : left.sequence > right.sequence;
};

}  // namespace

void Scheduler::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool Scheduler::run_until(Callback<bool()> predicate, Duration timeout) {
  const Duration deadline = time_ + timeout;
  while (!predicate()) {
    if (!run_next_event(deadline)) return predicate();
  }
  return true;
}

void Scheduler::add_to_trace(std::string_view bytes) {
  trace_hash_ = XXH3_64bits_withSeed(bytes.data(), bytes.size(), trace_hash_);
}

void Scheduler::count_fault(std::string_view name) { ++fault_counts_[std::string(name)]; }

uint64_t Scheduler::get_fault_count(std::string_view name) const {
  const auto entry = fault_counts_.find(name);
  return entry == fault_counts_.end() ? 0 : entry->second;
}

void Scheduler::push_event(const Event& event) {
  heap_.push_back(event);
  std::push_heap(heap_.begin(), heap_.end(), kIsLater);
}

bool Scheduler::run_next_event(Duration deadline) {
  while (!heap_.empty() && heap_.front().time <= deadline) {
    std::pop_heap(heap_.begin(), heap_.end(), kIsLater);
    const Event event = heap_.back();
    heap_.pop_back();
    EventGroup* group = groups_[event.group_index];
    Task task = group ? group->take_due_task(event) : nullptr;
    if (!task) continue;

    time_ = std::max(time_, event.time);  // the events of a resumed group are overdue
    ++event_count_;
    static_assert(std::has_unique_object_representations_v<Event>);
    add_to_trace({reinterpret_cast<const char*>(&event), sizeof(event)});
    running_group_ = group;
    task();
    running_group_ = nullptr;
    return true;
  }
  time_ = std::max(time_, deadline);
  return false;
}

}  // namespace subspace
