#pragma once

#include <memory>
#include <optional>
#include <type_traits>
#include <utility>

#include "common/event_loop.h"

namespace subspace {

// Ties callbacks to the lifetime of their owner: those that are still pending when the scope is
// destroyed never run.
class TaskScope {
 public:
  explicit TaskScope(EventLoop& loop) : loop_(loop) {}
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;

  // Returns a callable that invokes `function` only while this scope exists. Any thread may
  // call this, but the result must run on the scope's loop.
  template <typename Function>
  auto guard(Function function) const {
    return [token = std::weak_ptr(token_),
            function = std::move(function)](auto&&... arguments) mutable {
      if (!token.expired()) function(std::forward<decltype(arguments)>(arguments)...);
    };
  }

  template <typename Function>
  void post(Function function) {
    loop_.post(guard(std::move(function)));
  }

  // The same from any thread.
  template <typename Function>
  void submit(Function function) const {
    loop_.submit(guard(std::move(function)));
  }

  // Passes the result of `work` to `on_done`. `work` runs even after the scope is destroyed.
  template <typename Work, typename OnDone>
  void run_in_background(BackgroundQueue queue, Work work, OnDone on_done) {
    auto result = std::make_shared<std::optional<std::invoke_result_t<Work>>>();
    loop_.run_in_background(
        queue, [result, work = std::move(work)]() mutable { result->emplace(work()); },
        guard([result, on_done = std::move(on_done)]() mutable { on_done(std::move(**result)); }));
  }

 private:
  EventLoop& loop_;
  std::shared_ptr<bool> token_ = std::make_shared<bool>();
};

}  // namespace subspace
