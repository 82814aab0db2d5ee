#include "net/epoll_loop.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/signalfd.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "common/check.h"
#include "common/prefetch.h"
#include "net/thread_pool.h"
#include "net/thread_scheduling.h"

namespace subspace {
namespace {

// About a node's connections. With fewer, a saturated loop polls its peer links only once in
// several iterations.
constexpr int kMaxEventsPerIteration = 4096;
constexpr int kEventsPerBatch = 16;
// Tasks that keep posting tasks yield to I/O after this many generations.
constexpr int kMaxPostGenerations = 32;
// Covers a SocketStream up to its keys.
constexpr size_t kPrefetchedHandlerBytes = 448;
// With its cold caches, a wake-up costs about 70 us of CPU, however little it finds to do.
constexpr Duration kCoalescingInterval = 4ms;
// Keeps deadlines from overflowing.
constexpr Duration kMaxTimerDelay = std::chrono::years(100);
// Indexed by get_thread_index().
constexpr std::array kThreadNames = {"log", "store", "read", "maintenance"};

constexpr size_t get_thread_index(BackgroundQueue queue) {
  return static_cast<size_t>(queue == BackgroundQueue::kBulkRead ? BackgroundQueue::kRead : queue);
}

timespec convert_to_timespec(Duration duration) {
  return {.tv_sec = duration / 1s, .tv_nsec = (duration % 1s).count()};
}

}  // namespace

// Runs a task whenever an eventfd or a signalfd becomes readable.
class EpollLoop::Notifier final : private DescriptorHandler {
 public:
  Notifier(EpollLoop& loop, int descriptor, Task task)
      : descriptor_(descriptor), task_(std::move(task)) {
    SUBSPACE_CHECK(descriptor_.is_open());
    loop.watch_descriptor(descriptor, EPOLLIN, *this);
  }

  int get_descriptor() const { return descriptor_.get(); }
  void notify() { eventfd_write(descriptor_.get(), 1); }

 private:
  void on_ready(uint32_t /*events*/) override {
    signalfd_siginfo buffer;
    if (read(descriptor_.get(), &buffer, sizeof(buffer)) > 0) task_();
  }

  UniqueDescriptor descriptor_;
  Task task_;
};

EpollLoop::EpollLoop(size_t query_worker_count)
    : epoll_(epoll_create1(EPOLL_CLOEXEC)), query_worker_count_(query_worker_count) {
  SUBSPACE_CHECK(epoll_.is_open());
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device()};
  random_.seed(seed);
  wakeup_ = std::make_unique<Notifier>(*this, eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK),
                                       [this] { collect_foreign_tasks(is_paced_); });
}

EpollLoop::~EpollLoop() {
  for (auto& thread : background_threads_) thread.reset();
  // A task may own an object whose destructor queues another task, on any loop.
  while (discard_tasks() || std::ranges::any_of(siblings_, &EpollLoop::discard_tasks)) {
  }
}

bool EpollLoop::discard_tasks() {
  collect_foreign_tasks(/*is_paced=*/false);
  if (posted_.empty() && !timers_.find_next_deadline() && !classes_.find_next_deadline())
    return false;
  std::exchange(posted_, {}).clear();
  timers_.pop_expired(MonotonicTime::max());
  classes_.discard_tasks();
  return true;
}

EpollLoop& EpollLoop::add_sibling() {
  start_background_threads();
  siblings_.push_back(std::make_unique<EpollLoop>());
  siblings_.back()->main_loop_ = this;
  return *siblings_.back();
}

void EpollLoop::run() {
  while (!is_stop_requested_.exchange(false)) run_once(kMaxTimerDelay);
}

bool EpollLoop::run_once(Duration max_wait, int max_event_count) {
  max_event_count = std::min(max_event_count, kMaxEventsPerIteration);
  const bool is_paced = sleep_until_tick(max_wait);
  if (is_paced != is_paced_) collect_foreign_tasks(is_paced);
  if (!is_paced) sleep_while_coalescing(max_wait);
  const timespec timeout = convert_to_timespec(is_paced ? Duration() : get_wait_time(max_wait));
  std::array<epoll_event, kMaxEventsPerIteration> events;
  const int event_count =
      epoll_pwait2(epoll_.get(), events.data(), max_event_count, &timeout, nullptr);
  SUBSPACE_CHECK(event_count >= 0 || errno == EINTR);

  const MonotonicTime start_time = poll_time_ = get_time();
  for (int index = 0; index < event_count; index += kEventsPerBatch)
    dispatch_events(
        std::span(events).subspan(index, std::min(kEventsPerBatch, event_count - index)));
  run_expired_timers();
  run_posted_tasks();
  if (is_paced) {
    // After the timers' output has left, since a tick is their deadline.
    collect_foreign_tasks(is_paced);
    run_posted_tasks();
  }
  run_class_quantum(start_time);
  return event_count == max_event_count;
}

void EpollLoop::dispatch_events(std::span<const epoll_event> events) {
  const auto visit_handlers = [&](const auto& visit) {
    for (const epoll_event& event : events) {
      if (DescriptorHandler* handler = watches_[event.data.fd].handler)
        visit(*handler, event.events);
    }
  };
  visit_handlers(
      [](auto& handler, uint32_t) { prefetch_bytes(&handler, kPrefetchedHandlerBytes); });
  for (int level = 0; events.size() > 1 && level < DescriptorHandler::kPrefetchLevelCount; ++level)
    visit_handlers([level](auto& handler, uint32_t) { handler.prefetch_ready_state(level); });
  visit_handlers([](auto& handler, uint32_t flags) { handler.on_ready(flags); });
}

void EpollLoop::stop() {
  is_stop_requested_ = true;
  wakeup_->notify();
}

Duration EpollLoop::get_cpu_time() const {
  timespec time{};
  SUBSPACE_CHECK(::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time) == 0);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

void EpollLoop::submit(Task task) {
  std::unique_lock lock(foreign_mutex_);
  const bool needs_wakeup = foreign_tasks_.empty() && !is_paced_;
  foreign_tasks_.push_back(std::move(task));
  lock.unlock();
  if (needs_wakeup) wakeup_->notify();
}

void EpollLoop::handle_signal(int signal_number, Task on_signal) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  signal_notifiers_.push_back(std::make_unique<Notifier>(
      *this, signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK), std::move(on_signal)));
}

Status EpollLoop::pin_to_cpu(int cpu) {
  start_background_threads();
  return set_thread_affinity({&cpu, 1});
}

void EpollLoop::start_background_threads() {
  for (size_t index = 0; index < background_threads_.size(); ++index) get_background_thread(index);
}

void EpollLoop::watch_descriptor(int descriptor, uint32_t events, DescriptorHandler& handler) {
  if (std::cmp_greater_equal(descriptor, watches_.size())) watches_.resize(descriptor + 1);
  const Watch previous =
      std::exchange(watches_[descriptor], {events == 0 ? nullptr : &handler, events});
  if (events == previous.events) return;
  int operation = EPOLL_CTL_MOD;
  if (previous.events == 0) operation = EPOLL_CTL_ADD;
  if (events == 0) operation = EPOLL_CTL_DEL;
  epoll_event event{.events = events, .data = {.fd = descriptor}};
  SUBSPACE_CHECK(epoll_ctl(epoll_.get(), operation, descriptor, &event) == 0);
}

TimerId EpollLoop::start_timer(Duration delay, Task task) {
  ++last_timer_.value;
  timers_.add(last_timer_, compute_deadline(delay), std::move(task));
  return last_timer_;
}

TimerId EpollLoop::start_class_timer(SchedulingClass scheduling_class, Duration delay, Task task) {
  return classes_.add_timer(scheduling_class, compute_deadline(delay), std::move(task));
}

void EpollLoop::cancel_timer(TimerId timer) {
  ClassScheduler::is_class_timer(timer) ? classes_.cancel_timer(timer) : timers_.cancel(timer);
}

void EpollLoop::run_in_background(BackgroundQueue queue, Task work, Task on_done) {
  if (on_done && get_thread_index(queue) == get_thread_index(BackgroundQueue::kRead)) {
    ++running_read_count_;
    on_done = [this, on_done = std::move(on_done)]() mutable {
      --running_read_count_;
      on_done();
    };
  }
  run_on_thread(get_thread_index(queue),
                queue == BackgroundQueue::kBulkRead ? JobPriority::kLow : JobPriority::kHigh,
                std::move(work), std::move(on_done));
}

MonotonicTime EpollLoop::compute_deadline(Duration delay) const {
  return get_time() + std::clamp(delay, Duration(), kMaxTimerDelay);
}

Duration EpollLoop::get_wait_time(Duration max_wait) {
  if (!posted_.empty()) return {};
  for (const auto deadline : {timers_.find_next_deadline(), classes_.find_next_deadline()}) {
    if (deadline) max_wait = std::min(max_wait, *deadline - get_time());
  }
  return std::max(max_wait, Duration());
}

void EpollLoop::sleep_while_coalescing(Duration max_wait) {
  const Duration duration = std::min(coalescing_end_time_ - get_time(), kCoalescingInterval);
  if (duration > Duration() && get_wait_time(max_wait) > Duration()) {
    pollfd wakeup{.fd = wakeup_->get_descriptor(), .events = POLLIN, .revents = 0};
    const timespec timeout = convert_to_timespec(duration);
    ppoll(&wakeup, 1, &timeout, nullptr);
  }
}

void EpollLoop::pace_wakeups(Duration interval, MonotonicTime end_time) {
  SUBSPACE_CHECK(interval > Duration());
  pacing_interval_ = interval;
  pacing_end_time_ = end_time;
}

// It awaits the first tick after the last poll, so a loop that is behind does not sleep.
bool EpollLoop::sleep_until_tick(Duration max_wait) {
  // Callers bound their concurrent reads, so a delayed result would limit their rate.
  if (poll_time_ >= pacing_end_time_ || running_read_count_ > 0) return false;
  if (get_wait_time(max_wait) == Duration()) return true;
  const MonotonicTime tick_time =
      poll_time_ + (pacing_end_time_ - poll_time_ - 1ns) % pacing_interval_ + 1ns;
  std::this_thread::sleep_for(std::min(tick_time - get_time(), max_wait));
  return true;
}

// Timers that these tasks start have deadlines of `now` or later, so they wait for the next poll.
void EpollLoop::run_expired_timers() {
  const MonotonicTime now = get_time();
  while (Task task = timers_.pop_expired(now)) task();
}

void EpollLoop::run_posted_tasks() {
  for (int generation = 0; generation < kMaxPostGenerations && !posted_.empty(); ++generation) {
    std::swap(posted_, running_);
    for (Task& task : running_) std::exchange(task, nullptr)();
    running_.clear();
  }
}

// A class also pays for the tasks that it posts, which flush its output.
void EpollLoop::run_class_quantum(MonotonicTime iteration_start) {
  MonotonicTime now = get_time();
  busy_time_ += now - iteration_start;
  classes_.run_quantum(now, now - iteration_start, [&](Task& task) {
    task();
    run_posted_tasks();
    const MonotonicTime start_time = std::exchange(now, get_time());
    busy_time_ += now - start_time;
    return now;
  });
}

void EpollLoop::collect_foreign_tasks(bool is_paced) {
  const std::scoped_lock lock(foreign_mutex_);
  is_paced_ = is_paced;
  std::ranges::move(foreign_tasks_, std::back_inserter(posted_));
  foreign_tasks_.clear();
}

uint64_t EpollLoop::get_finished_job_count(BackgroundQueue queue) {
  return get_background_thread(get_thread_index(queue)).get_progress();
}

ThreadPool& EpollLoop::get_background_thread(size_t thread_index) {
  auto& thread = main_loop_->background_threads_.at(thread_index);
  if (thread == nullptr) {
    const bool is_for_reads = thread_index == get_thread_index(BackgroundQueue::kRead);
    // A loop waits for the log. All other work yields to the loops.
    const bool is_for_log = thread_index == get_thread_index(BackgroundQueue::kLog);
    thread = std::make_unique<ThreadPool>(kThreadNames[thread_index],
                                          is_for_reads ? query_worker_count_ : 1,
                                          is_for_log ? +[] {} : lower_thread_priority);
  }
  return *thread;
}

void EpollLoop::run_on_thread(size_t thread_index, JobPriority priority, Task work, Task on_done) {
  get_background_thread(thread_index)
      .submit(
          [this, work = std::move(work), on_done = std::move(on_done)]() mutable {
            // What `work` captured is released before `on_done` can run.
            std::exchange(work, nullptr)();
            if (on_done) submit(std::move(on_done));
          },
          priority);
}

}  // namespace subspace
