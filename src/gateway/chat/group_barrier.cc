#include "gateway/chat/group_barrier.h"

namespace subspace {

void GroupBarrier::await_groups(PlayerId player, DoneCallback on_done) {
  Queue& queue = queues_[get_shard(get_slot(player), queues_.size()).value];
  queue.waiting.push_back(std::move(on_done));
  if (std::exchange(queue.is_running, true)) return;
  tasks_.post([this, &queue, player] { start_query(queue, player); });
}

// The reply to any query follows the effects of all earlier entries on the same link.
void GroupBarrier::start_query(Queue& queue, PlayerId player) {
  auto on_reply = [this, &queue, player,
                   callbacks = std::exchange(queue.waiting, {})](const v1::Reply& reply) mutable {
    const Refusal refusal = reply.error().code() == v1::UNAVAILABLE ? reply.error() : Refusal();
    for (DoneCallback& callback : callbacks) callback(refusal);
    queue.is_running = !queue.waiting.empty();
    if (queue.is_running) start_query(queue, player);
  };
  shards_.read_player_clock(player, tasks_.guard(std::move(on_reply)));
}

}  // namespace subspace
