#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "common/callback.h"
#include "common/status.h"
#include "common/time.h"

namespace subspace {

inline constexpr size_t kLongFrameBytes = size_t{32} << 10;
// How long a destroyed connection holds its queue, by default.
inline constexpr Duration kLingerTimeout = 2s;

// Callbacks run on the event loop, never from within a Connection method, and may destroy the
// connection.
class ConnectionHandler {
 public:
  virtual ~ConnectionHandler() = default;

  // `frame` is valid during the call only.
  virtual void on_frame(std::string_view frame) = 0;
  // The handshake of an outgoing connection has ended. No frame has left before this iteration of
  // the loop.
  virtual void on_established() {}
  // A hint that on_frame() follows, for levels 0 to 3 of the pointers that it will load.
  virtual void prefetch_input_state(int /*level*/) const {}
  // Part of a frame has arrived that is longer than kLongFrameBytes, and at most `max_bytes`. It
  // repeats as more arrives. A handler that lacks the memory pauses reading.
  virtual void on_long_frame(size_t /*max_bytes*/) {}
  // The peer is alive, but a frame in either direction is overdue. It may still arrive, so the
  // connection stays open, and this callback must not destroy or create one.
  virtual void on_stall() {}
  // The last callback. After an oversized frame `reason` is kResourceExhausted, and send() still
  // works, so that the owner can state the limit to its peer.
  virtual void on_close(const Status& reason) = 0;
};

// An ordered stream of frames. Destroying it closes it after a bounded attempt to send what is
// queued; no callback follows.
class Connection {
 public:
  virtual ~Connection() = default;

  // Starts or redirects delivery. A longer frame than `max_frame_bytes` is never buffered.
  virtual void set_handler(ConnectionHandler& handler, size_t max_frame_bytes) = 0;

  // Writes at once, at the cost of one system call, and queues what the socket does not accept.
  // Callers batch messages into frames, and bound the queue with get_queued_bytes().
  virtual void send(std::string_view frame) = 0;
  // The same for several frames, at the cost of one system call in all.
  virtual void send_batch(std::span<const std::string_view> frames) {
    for (const std::string_view frame : frames) send(frame);
  }
  // Asks the peer's transport for an answer, which raises get_received_bytes(). Only WebSocket can.
  virtual void send_ping() {}
  virtual size_t get_queued_bytes() const = 0;
  // Also counts what the kernel holds until the peer acknowledges it, at the cost of a system call.
  // The queue alone shrinks in steps of megabytes.
  virtual size_t measure_undelivered_bytes() const { return get_queued_bytes(); }
  // A hint that send() follows soon, with level 0 and then 1 of the pointers that it will load.
  virtual void prefetch_send_state(int /*level*/) const {}
  // Rises while a long frame is arriving. A transport that delivers frames whole may return zero.
  virtual uint64_t get_received_bytes() const { return 0; }
  // The bytes that wait in the socket to be read. Zero if the peer has closed the connection or
  // has stopped acknowledging.
  virtual size_t measure_unread_bytes() const { return 0; }
  // True while a TCP connect is unanswered. Name resolution and the TLS handshake do not count.
  virtual bool is_connecting() const { return false; }

  // The IP address of an accepted client, which a proxy may have stated. Empty if it is unknown.
  virtual std::string get_client_address() const { return {}; }

  // Backpressure: no on_frame() call is made while paused.
  virtual void set_reading_paused(bool is_paused) = 0;

  // A network of several loops accepts on all of them, and its connections can move between them.
  // This is the connection's index among those loops.
  virtual size_t get_loop_index() const { return 0; }
  // Call it outside the handler's callbacks, and before the peer's second frame.
  // Unless it returns false, the connection has no handler, and the only valid call is
  // attach_to_loop(), on the thread of that loop.
  virtual bool detach_from_loop() { return false; }
  virtual void attach_to_loop(size_t /*loop_index*/) {}
};

// Accepts connections until it is destroyed.
class Listener {
 public:
  virtual ~Listener() = default;

  // The bound "host:port", with the actual port if 0 was requested.
  virtual std::string get_address() const = 0;
};

// One transport with one security configuration, such as plain TCP or mutual TLS.
class Network {
 public:
  using AcceptHandler = Callback<void(std::unique_ptr<Connection>)>;

  virtual ~Network() = default;

  // With several loops, `on_accept` runs on all of them, and the listener is created and destroyed
  // while only the caller's runs.
  virtual StatusOr<std::unique_ptr<Listener>> listen(std::string_view address,
                                                     AcceptHandler on_accept) = 0;

  // Returns at once. Frames queue until the connection is established; failure calls on_close().
  virtual std::unique_ptr<Connection> connect(std::string_view address) = 0;
};

}  // namespace subspace
