#pragma once

#include <memory>
#include <vector>

#include "shard_link/listeners.h"

namespace subspace {

// Joins concurrent calls: `on_done` gets their replies, by index, once all have arrived.
class ReplyCollector {
 public:
  using DoneCallback = Callback<void(const std::vector<v1::Reply>&)>;

  ReplyCollector(size_t call_count, DoneCallback on_done)
      : state_(std::make_shared<State>(
            State{std::vector<v1::Reply>(call_count), call_count, std::move(on_done)})) {
    if (call_count == 0) state_->on_done({});
  }

  ReplyCallback make_callback(size_t index) const {
    return [state = state_, index](const v1::Reply& reply) {
      state->replies[index] = reply;
      if (--state->remaining_count == 0) state->on_done(state->replies);
    };
  }

 private:
  struct State {
    std::vector<v1::Reply> replies;
    size_t remaining_count;
    DoneCallback on_done;
  };

  std::shared_ptr<State> state_;
};

}  // namespace subspace
