#pragma once

#include <cstddef>
#include <cstdint>

#include "common/callback.h"
#include "common/strong_type.h"
#include "common/time.h"

namespace subspace {

using TimerId = StrongType<struct TimerIdTag, uint64_t>;

// Each background queue runs its work in submission order, one item at a time, except the two for
// reads. Those share a pool of query workers, so their items run concurrently and end in any order.
enum class BackgroundQueue {
  kLog,          // write-ahead log appends and syncs
  kStore,        // writes to the key-value store
  kRead,         // short reads that a view or a write is waiting for
  kMaintenance,  // index builds, cleanup, snapshots, replica loading
  kBulkRead,     // listings, definitions, large scenes: slices of a few milliseconds, after kRead
};
inline constexpr size_t kBackgroundQueueCount = static_cast<size_t>(BackgroundQueue::kBulkRead) + 1;

// Work that may run late, so that it delays neither acknowledgements nor the other classes. A task
// of any class but kUrgent is one short slice, and schedules the next slice itself.
enum class SchedulingClass : uint8_t {
  kUrgent,      // I/O, replication, acknowledgements, commands, clocks and chat
  kHandshake,   // accepting connections
  kFeed,        // live writes on feeds, their matches, and all input from feeds
  kLanding,     // scene loads, and views that a player awaits
  kNearUpdate,  // frames, which carry more when they are late
  kFarUpdate,   // all work of large scenes and degraded views
  kRead,        // look-ups, listings and definitions
  kBackground,  // eviction and cleanup
};
inline constexpr size_t kSchedulingClassCount =
    static_cast<size_t>(SchedulingClass::kBackground) + 1;

// The only source of time, randomness and concurrency for everything below `node`, so that the
// simulator can run the production code. All methods but submit() must be called on the loop's
// thread, and none runs a task before it returns. Objects that may be destroyed before the loop use
// it through Timer and TaskScope.
class EventLoop {
 public:
  virtual ~EventLoop() = default;

  virtual MonotonicTime get_time() const = 0;
  // The last result of get_time(), or a later time. It spares the items of a batch a clock read.
  virtual MonotonicTime get_recent_time() const { return get_time(); }

  // Uniform, and not suitable for secrets.
  virtual uint64_t generate_random() = 0;

  // Runs `task` after the events that are ready now and before the loop waits again. This is the
  // batching point: handlers queue output, and a posted task flushes it.
  virtual void post(Task task) = 0;

  // Like post(), but any thread may call it. The tasks of one caller run in order. It may cost a
  // wake-up, so batch what crosses between loops.
  virtual void submit(Task task) = 0;

  // A zero `delay` lets pending I/O run first.
  virtual TimerId start_timer(Duration delay, Task task) = 0;
  // The same for a task that then waits for the turn of its class, which is not kUrgent. The tasks
  // of one class run in the order of their deadlines.
  virtual TimerId start_class_timer(SchedulingClass scheduling_class, Duration delay,
                                    Task task) = 0;
  // Does nothing if the timer has already fired.
  virtual void cancel_timer(TimerId timer) = 0;

  // A hint that nothing urgent is expected before `time`. Until then the loop may leave I/O and
  // timers pending for a few milliseconds, so that one wake-up serves many. Submitted tasks still
  // run at once. It replaces the last hint.
  virtual void coalesce_wakeups_until(MonotonicTime /*time*/) {}
  // A stronger hint, for a loop that is sure to have work at every tick. Until `end_time` it may
  // poll only at the multiples of `interval` before that time, even for submitted tasks. Their
  // senders then wake nobody. It replaces the last such hint.
  virtual void pace_wakeups(Duration /*interval*/, MonotonicTime /*end_time*/) {}

  // Runs `work` on another thread and then `on_done` on the loop. `work` may block, and must own
  // its data or share it immutably. The loops of a process share the queues.
  virtual void run_in_background(BackgroundQueue queue, Task work, Task on_done) = 0;

  // The total time spent on tasks and I/O handlers, the running task possibly aside. Its rate of
  // increase is the loop's utilization.
  virtual Duration get_busy_time() const = 0;
  // The time for which the loop's thread has had a CPU. Unlike the busy time, it excludes
  // throttling and preemption. It may cost a system call.
  virtual Duration get_cpu_time() const { return get_busy_time(); }
  // The part of the busy time that `scheduling_class` took.
  virtual Duration get_class_time(SchedulingClass scheduling_class) const = 0;
};

}  // namespace subspace
