#include "shard_link/directory_barrier.h"

namespace subspace {

void DirectoryBarrier::await_directory(EventLoop& caller, DoneCallback on_done) {
  auto send_result = [&caller, on_done = std::move(on_done)](const Refusal& refusal) mutable {
    caller.submit([on_done = std::move(on_done), refusal]() mutable { on_done(refusal); });
  };
  tasks_.submit([this, send_result = std::move(send_result)]() mutable {
    next_callbacks_.push_back(std::move(send_result));
    if (pending_query_count_ == 0) start_queries();
  });
}

// The reply to any query follows the effects of all earlier entries on the same link. A conversion
// of zero times reads no state.
void DirectoryBarrier::start_queries() {
  current_callbacks_ = std::exchange(next_callbacks_, {});
  pending_query_count_ = shard_count_;
  for (uint32_t index = 0; index < shard_count_; ++index) {
    shards_.read_real_times(ShardId(index), {},
                            tasks_.guard([this](const v1::Reply& reply) { accept_reply(reply); }));
  }
}

void DirectoryBarrier::accept_reply(const v1::Reply& reply) {
  if (reply.has_error()) refusal_ = reply.error();
  if (--pending_query_count_ > 0) return;
  const Refusal refusal = std::exchange(refusal_, {});
  std::vector<DoneCallback> callbacks = std::exchange(current_callbacks_, {});
  if (!next_callbacks_.empty()) start_queries();
  for (DoneCallback& callback : callbacks) callback(refusal);
}

}  // namespace subspace
