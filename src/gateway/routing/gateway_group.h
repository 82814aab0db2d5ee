#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <optional>
#include <span>

#include "common/event_loop.h"
#include "common/hash_map.h"
#include "common/ids.h"

namespace subspace {

class Gateway;

// What the gateway loops of one node share. Thread-safe, except as stated.
class GatewayGroup {
 public:
  struct Member {
    explicit Member(EventLoop& member_loop) : loop(member_loop) {}

    EventLoop& loop;
    // Only `loop` uses it. Null until the node has joined a cluster.
    Gateway* gateway = nullptr;
    // Includes the logins that are on their way to this loop.
    std::atomic<uint32_t> player_count = 0;
    std::atomic<float> pressure = 0;
  };

  // In the order of the client network's loops.
  explicit GatewayGroup(std::span<EventLoop* const> loops);

  size_t get_size() const { return members_.size(); }
  Member& get_member(size_t index) { return members_.at(index); }
  const Member& get_member(size_t index) const { return members_.at(index); }

  // Of all loops.
  std::atomic<size_t>& get_connection_count() { return connection_count_; }

  // For a player who has been asked to reconnect to this node.
  void reserve_loop(PlayerId player, size_t loop_index, MonotonicTime now);
  std::optional<size_t> take_reserved_loop(PlayerId player, MonotonicTime now);

 private:
  void expire_reservations(MonotonicTime now);

  std::deque<Member> members_;
  std::atomic<size_t> connection_count_ = 0;
  std::mutex mutex_;
  HashMap<PlayerId, size_t> reserved_loops_;
  std::deque<std::pair<MonotonicTime, PlayerId>> expiry_queue_;
};

}  // namespace subspace
