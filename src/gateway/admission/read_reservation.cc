#include "gateway/admission/read_reservation.h"

#include <algorithm>
#include <utility>

namespace subspace {
namespace {

constexpr Duration kStallCheckInterval = 100ms;
constexpr Duration kMinStalledReadAge = 50ms;

}  // namespace

StalledReadMonitor::StalledReadMonitor(EventLoop& loop, ByteBudget& budget,
                                       size_t max_released_bytes)
    : loop_(loop),
      budget_(budget),
      max_released_bytes_(max_released_bytes),
      timer_(loop, [this] { release_stalled_reads(); }) {}

void StalledReadMonitor::schedule_check() {
  if (timer_.is_running() || reads_by_sequence_.empty()) return;
  min_succeeded_sequence_ = UINT64_MAX;
  timer_.start(kStallCheckInterval);
}

void StalledReadMonitor::release_stalled_reads() {
  while (budget_.is_contended() && !reads_by_sequence_.empty() &&
         released_bytes_ < max_released_bytes_) {
    const auto [sequence, read] = *reads_by_sequence_.begin();
    if (sequence > min_succeeded_sequence_ ||
        loop_.get_time() < read->start_time_ + kMinStalledReadAge)
      break;
    reads_by_sequence_.erase(sequence);
    read->released_bytes_ = read->reservation_.get_bytes();
    released_bytes_ += read->released_bytes_;
    read->reservation_.set_bytes(0);
  }
  schedule_check();
}

void ReadReservation::run_when_granted(size_t max_reply_bytes, std::function<void()> read) {
  set_bytes(0);
  max_reply_bytes_ = max_reply_bytes;
  read_ = read;
  reservation_.run_when_granted(max_reply_bytes, [this, read = std::move(read)] {
    sequence_ = ++monitor_.last_sequence_;
    start_time_ = monitor_.loop_.get_time();
    monitor_.reads_by_sequence_[sequence_] = this;
    monitor_.schedule_check();
    read();
  });
}

bool ReadReservation::accept_reply(size_t reply_bytes) {
  monitor_.reads_by_sequence_.erase(sequence_);
  monitor_.released_bytes_ -= std::exchange(released_bytes_, 0);
  if (reply_bytes == 0) return true;
  monitor_.min_succeeded_sequence_ = std::min(monitor_.min_succeeded_sequence_, sequence_);
  if (reservation_.get_bytes() == max_reply_bytes_) return true;
  reply_bytes = std::min(reply_bytes, max_reply_bytes_);
  if (!monitor_.budget_.has_capacity(reply_bytes)) return false;
  reservation_.set_bytes(reply_bytes);
  return true;
}

void ReadReservation::set_bytes(size_t byte_count) {
  monitor_.reads_by_sequence_.erase(std::exchange(sequence_, 0));
  monitor_.released_bytes_ -= std::exchange(released_bytes_, 0);
  reservation_.set_bytes(byte_count);
}

}  // namespace subspace
