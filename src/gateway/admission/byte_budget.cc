#include "gateway/admission/byte_budget.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace subspace {
namespace {

// No event reports a fall of the other bytes.
constexpr Duration kGrantInterval = 2ms;

}  // namespace

ByteBudget::ByteBudget(EventLoop& loop, size_t capacity_bytes,
                       Callback<size_t()> measure_other_bytes)
    : capacity_bytes_(capacity_bytes),
      measure_other_bytes_(std::move(measure_other_bytes)),
      poll_timer_(loop, [this] { grant_waiters(); }) {}

// Any request fits while half of the capacity is free, so that none waits for ever.
bool ByteBudget::has_capacity(size_t byte_count) const {
  return get_used_bytes() + std::min(2 * byte_count, capacity_bytes_ / 2) <= capacity_bytes_;
}

void ByteBudget::grant_waiters() {
  sample_other_bytes();
  while (!waiters_.empty() && has_capacity(waiters_.begin()->second.byte_count)) {
    Waiter waiter = std::move(waiters_.begin()->second);
    waiter.reservation->set_bytes(waiter.byte_count);
    waiter.on_granted();
  }
  if (!waiters_.empty()) poll_timer_.start(kGrantInterval);
}

void ByteBudget::Reservation::run_when_granted(size_t byte_count, Task on_granted) {
  set_bytes(0);
  budget_.sample_other_bytes();
  const size_t size_class = std::bit_width(byte_count);
  Waiters& waiters = budget_.waiters_;
  if ((waiters.empty() || size_class < waiters.begin()->first) &&
      budget_.has_capacity(byte_count)) {
    set_bytes(byte_count);
    return on_granted();
  }
  ++budget_.wait_count_;
  waiter_ = waiters.emplace(size_class, Waiter{this, byte_count, std::move(on_granted)});
  if (!budget_.poll_timer_.is_running()) budget_.poll_timer_.start(kGrantInterval);
}

void ByteBudget::Reservation::set_bytes(size_t byte_count) {
  if (waiter_) budget_.waiters_.erase(*std::exchange(waiter_, std::nullopt));
  budget_.reserved_bytes_ += byte_count - std::exchange(byte_count_, byte_count);
}

}  // namespace subspace
