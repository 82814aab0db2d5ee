#pragma once

#include <atomic>
#include <deque>
#include <string>
#include <vector>

#include "cluster/peer_network.h"
#include "common/task_scope.h"

namespace subspace {

struct Envelope {
  Endpoint sender;
  Endpoint receiver;
  Service service;
  // The link that a message from or to another node belongs to.
  uint64_t link_id = 0;
};

// One loop's end of the queues between the loops of a node. What a loop sends to another in one
// iteration crosses the threads as one task. Each queue keeps its order, and loses nothing.
class LoopExchange {
 public:
  using Receiver = Callback<void(const Envelope&, std::string_view message)>;

  LoopExchange(EventLoop& loop, Receiver receiver);

  // Gives `other` the next index, and connects it with all earlier loops. Call it on the main
  // loop's exchange, before any other loop runs.
  void add_loop(LoopExchange& other);
  LoopIndex get_index() const { return index_; }
  size_t get_loop_count() const { return outboxes_.size(); }

  void send(LoopIndex destination, const Envelope& envelope,
            const google::protobuf::MessageLite& message);
  void send(LoopIndex destination, const Envelope& envelope, std::string_view message);
  // Runs `task` on `destination`, in order with the messages.
  void submit(LoopIndex destination, Task task);
  // Of the messages that `destination` has not handled yet.
  size_t get_queued_bytes(LoopIndex destination) const;

 private:
  struct Batch {
    std::vector<std::pair<Envelope, size_t>> envelopes_and_sizes;
    std::string bytes;
  };

  struct Outbox {
    explicit Outbox(LoopExchange& exchange) : destination(exchange) {}

    LoopExchange& destination;
    Batch batch;
    // The destination subtracts from it.
    std::atomic<size_t> submitted_bytes = 0;
  };

  // Returns the buffer to which `size` bytes must be appended.
  std::string& add_envelope(LoopIndex destination, const Envelope& envelope, size_t size);
  void flush_outbox(Outbox& outbox);
  void receive_batch(const Batch& batch);

  EventLoop& loop_;
  Receiver receiver_;
  LoopIndex index_ = kMainLoop;
  // By LoopIndex.
  std::deque<Outbox> outboxes_;
  TaskScope scope_;
};

}  // namespace subspace
