#include "cluster/paced_send_queue.h"

#include "common/path_counter.h"

namespace subspace {
namespace {

constexpr Duration kPollInterval = 2ms;

}  // namespace

PacedSendQueue::PacedSendQueue(EventLoop& loop, Callback<bool()> is_congested)
    : is_congested_(std::move(is_congested)), poll_timer_(loop, [this] { run_tasks(); }) {}

void PacedSendQueue::run_when_uncongested(Task task) {
  if (tasks_.empty() && !is_congested_()) return task();
  SUBSPACE_COUNT_PATH("send_awaited_congested_link");
  tasks_.push_back(std::move(task));
  if (!poll_timer_.is_running()) poll_timer_.start(kPollInterval);
}

void PacedSendQueue::run_tasks() {
  while (!tasks_.empty() && !is_congested_()) {
    Task task = std::move(tasks_.front());
    tasks_.pop_front();
    task();
  }
  if (!tasks_.empty()) poll_timer_.start(kPollInterval);
}

}  // namespace subspace
