#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <memory>
#include <string>

#include "cluster/cluster_clock.h"
#include "cluster/peer_frame.h"
#include "common/hash_map.h"
#include "common/task_scope.h"
#include "common/timer.h"
#include "net/network.h"

namespace subspace {

// Links measure time in ticks of this period. A stalled loop ticks once when it resumes, so a local
// stall is not mistaken for a silent peer.
inline constexpr Duration kPeerTickPeriod = 50ms;

struct PeerLinkOptions {
  size_t get_congestion_bytes() const {
    return std::min(kMaxCongestionBytes, max_queued_bytes / 8);
  }

  Duration keepalive_interval = 150ms;
  Duration silence_timeout = 600ms;
  // From the start of the connection to the peer's hello. A connect into a partition is retried
  // after this time, rather than after TCP's exponential backoff.
  Duration hello_timeout = 2s;
  // Feed messages wait until this long after the link's previous frame, unless another message
  // takes them along. A frame costs both ends a system call and a wake-up.
  Duration feed_frame_interval = 15ms;
  // The largest message of a link does not count, or one above this size could never be sent.
  size_t max_queued_bytes = size_t{64} << 20;
};

// Totals since the start, without messages from a node to itself.
struct PeerCounters {
  uint64_t frames_sent = 0;
  uint64_t frames_received = 0;
  uint64_t messages_sent = 0;
  uint64_t messages_received = 0;
  uint64_t bytes_sent = 0;
  uint64_t bytes_received = 0;
  uint64_t duplicate_frames = 0;
  uint64_t link_resets = 0;
};

// What a node's other loops know of one link.
struct SharedLinkState {
  // Unique in the process, and never zero.
  uint64_t id = 0;
  // Of the peer. It is set before any other loop sees the link.
  uint8_t scene_loop_count = 0;
  // At most a millisecond old, unless it is too small to congest the link.
  std::atomic<size_t> queued_bytes = 0;
};

// One connection to a peer: hello, batching, sequence numbers and keepalives. The end that stops
// receiving closes the link and so stops sending, which the other end then detects.
class PeerLink final : private ConnectionHandler {
 public:
  // Callbacks may close() a link, but not destroy it.
  class Owner {
   public:
    virtual void on_link_hello(PeerLink& link) = 0;
    // Returns false if `message` is malformed.
    virtual bool on_link_message(PeerLink& link, const PeerMessage& message) = 0;
    virtual void on_link_failure(PeerLink& link, const Status& reason) = 0;

   protected:
    ~Owner() = default;
  };

  // Shared by the links of one node.
  struct Context {
    EventLoop& loop;
    ClusterClock& clock;
    Owner& owner;
    PeerLinkOptions options;
    PeerIdentity identity;
    PeerCounters counters;
    PeerFrame decoded_frame;
    // Their clocks may have run while the cluster was down.
    HashSet<NodeId> removed_nodes;
    uint64_t last_link_id = 0;
  };

  // `relay` is zero unless `connection` is a tunnel.
  PeerLink(Context& context, std::unique_ptr<Connection> connection, bool is_outgoing,
           NodeId relay);

  bool is_outgoing() const { return is_outgoing_; }
  NodeId get_relay() const { return relay_; }
  bool is_relayed() const { return relay_ != NodeId(); }
  bool is_closed() const { return connection_ == nullptr; }
  // All zero until the hello has arrived.
  const PeerIdentity& get_peer() const { return peer_; }
  uint64_t get_id() const { return shared_state_->id; }
  std::shared_ptr<const SharedLinkState> get_shared_state() const { return shared_state_; }
  size_t get_queued_bytes() const;
  // The part that counts toward PeerLinkOptions::max_queued_bytes.
  size_t get_bounded_bytes() const;

  // `Message` is a protobuf message or its encoding.
  template <typename Message>
  void send(MessageHeader header, const Message& message) {
    if (!send_status_.ok()) return;
    const size_t offset = frame_.get_message_bytes();
    frame_.append(header, message);
    largest_message_bytes_ = std::max(largest_message_bytes_, frame_.get_message_bytes() - offset);
    on_message_appended(header.service);
  }

  // One of the hellos no longer describes its node. From now on the link passes on no cluster time,
  // and only the messages of Service::kProcesses.
  void mark_outdated() { is_outdated_ = true; }
  bool is_outdated() const { return is_outdated_; }

  // Sends nothing more, and reports `reason` to the owner from a later task.
  void fail_later(Status reason);

  void tick();
  void close() { connection_.reset(); }

 private:
  void on_frame(std::string_view bytes) override;
  void on_close(const Status& reason) override;

  Status receive_hello(std::string_view bytes);
  Status receive_messages(std::string_view bytes);
  void on_message_appended(Service service);
  void flush_messages();
  void post_flush();
  void send_frame();
  void publish_queued_bytes();

  Context& context_;
  std::unique_ptr<Connection> connection_;
  const bool is_outgoing_;
  const NodeId relay_;
  bool is_outdated_ = false;
  PeerIdentity peer_;
  std::string received_hello_;

  PeerFrameBuilder frame_;
  size_t largest_message_bytes_ = 0;
  bool is_flush_posted_ = false;
  // The posted flush reports a failure, because send() may not call the owner.
  Status send_status_;
  uint64_t sent_sequence_ = 0;
  uint64_t received_sequence_ = 0;
  Duration time_since_send_{};
  Duration time_since_receive_{};
  uint64_t received_bytes_at_tick_ = 0;
  MonotonicTime send_time_ = MonotonicTime::min();
  Timer deferred_flush_timer_;
  const std::shared_ptr<SharedLinkState> shared_state_ = std::make_shared<SharedLinkState>();
  Timer publish_timer_;
  TaskScope scope_;
};

}  // namespace subspace
