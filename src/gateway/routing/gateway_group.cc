#include "gateway/routing/gateway_group.h"

namespace subspace {
namespace {

// Shorter than the interval between two redirects of one player.
constexpr Duration kReservationLifetime = 5s;

}  // namespace

GatewayGroup::GatewayGroup(std::span<EventLoop* const> loops) {
  for (EventLoop* loop : loops) members_.emplace_back(*loop);
}

void GatewayGroup::reserve_loop(PlayerId player, size_t loop_index, MonotonicTime now) {
  const std::scoped_lock lock(mutex_);
  expire_reservations(now);
  reserved_loops_[player] = loop_index;
  expiry_queue_.emplace_back(now + kReservationLifetime, player);
}

std::optional<size_t> GatewayGroup::take_reserved_loop(PlayerId player, MonotonicTime now) {
  const std::scoped_lock lock(mutex_);
  expire_reservations(now);
  const auto entry = reserved_loops_.find(player);
  if (entry == reserved_loops_.end()) return std::nullopt;
  const size_t loop_index = entry->second;
  reserved_loops_.erase(entry);
  return loop_index;
}

void GatewayGroup::expire_reservations(MonotonicTime now) {
  for (; !expiry_queue_.empty() && expiry_queue_.front().first <= now; expiry_queue_.pop_front())
    reserved_loops_.erase(expiry_queue_.front().second);
}

}  // namespace subspace
