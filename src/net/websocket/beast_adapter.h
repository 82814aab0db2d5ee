#pragma once

// Lets Beast run on a SocketStream without Asio's reactor. Only websocket_network.cc includes this.

#include <deque>
#include <string>
#include <string_view>
#include <utility>

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/buffers_range.hpp>
#include <boost/beast/core/role.hpp>

#include "net/socket_stream.h"

namespace subspace {

namespace asio = boost::asio;
using BoostError = boost::system::error_code;

// Holds Beast's completions until run_tasks(), which follows each operation on its thread.
// io_context::poll() would cost a system call.
class CompletionQueue {
 public:
  struct Executor {
    friend bool operator==(const Executor&, const Executor&) = default;

    asio::execution_context& query(asio::execution::context_t) const noexcept {
      return queue->services_;
    }
    static constexpr asio::execution::blocking_t query(asio::execution::blocking_t) noexcept {
      return asio::execution::blocking_t::never;
    }
    template <typename Function>
    void execute(Function function) const {
      tasks_.emplace_back(std::move(function));
    }

    CompletionQueue* queue;
  };

  static void run_tasks() {
    for (; !tasks_.empty(); tasks_.pop_front()) tasks_.front()();
  }

 private:
  asio::io_context services_;
  // The first timer opens descriptors, which must not happen when they may be exhausted.
  asio::steady_timer first_timer_{services_};
  static inline thread_local std::deque<Task> tasks_;
};

// An Asio stream that reads what supply_input() is given, and whose writes complete at once.
class BeastAdapter {
 public:
  using executor_type = CompletionQueue::Executor;

  BeastAdapter(CompletionQueue& queue, SocketStream& stream) : executor_{&queue}, stream_(stream) {}

  executor_type get_executor() noexcept { return executor_; }

  // Completes the pending read with a prefix of `input`. Returns false if either is missing.
  bool supply_input(std::string_view& input) {
    if (input.empty() || !pending_read_) return false;
    std::exchange(pending_read_, nullptr)(input);
    return true;
  }

  template <typename Buffers, typename Handler>
  void async_read_some(const Buffers& buffers, Handler&& handler) {
    pending_read_ = [buffers,
                     handler = std::forward<Handler>(handler)](std::string_view& input) mutable {
      const size_t size = asio::buffer_copy(buffers, asio::buffer(input));
      input.remove_prefix(size);
      std::move(handler)(BoostError(), size);
    };
  }

  template <typename Buffers, typename Handler>
  void async_write_some(const Buffers& buffers, Handler&& handler) {
    std::string& write_buffer = stream_.get_context().outgoing_frame;
    write_buffer.clear();
    for (const asio::const_buffer buffer : boost::beast::buffers_range_ref(buffers)) {
      write_buffer.append(static_cast<const char*>(buffer.data()), buffer.size());
    }
    stream_.write(write_buffer);
    executor_.execute(
        [size = write_buffer.size(), handler = std::forward<Handler>(handler)]() mutable {
          std::move(handler)(BoostError(), size);
        });
  }

 private:
  executor_type executor_;
  SocketStream& stream_;
  Callback<void(std::string_view&)> pending_read_;
};

// Found by argument-dependent lookup. SocketStream::close() does the actual teardown.
template <typename Handler>
void async_teardown(boost::beast::role_type /*role*/, BeastAdapter& adapter, Handler&& handler) {
  adapter.get_executor().execute(
      [handler = std::forward<Handler>(handler)]() mutable { std::move(handler)(BoostError()); });
}

inline void beast_close_socket(BeastAdapter& /*adapter*/) {}

}  // namespace subspace
