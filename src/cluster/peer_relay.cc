#include "cluster/peer_relay.h"

#include <deque>

#include "common/bytes.h"
#include "common/check.h"
#include "common/path_counter.h"

namespace subspace {
namespace {

// A long frame travels in pieces, so that its receiver sees progress before the silence timeout.
constexpr size_t kMaxSegmentBytes = size_t{16} << 10;

// The receiving end reports its byte count each time that it has grown by this much.
constexpr size_t kAcknowledgementBytes = size_t{2} << 10;

enum class SegmentKind : uint8_t {
  kOpen = 0,
  kFramePart = 1,
  kFrameEnd = 2,
  kClose = 3,
  kAcknowledgement = 4,
};

}  // namespace

// One message of Service::kRelay: u8 kind | u32 source | u32 destination | u64 tunnel id | payload
struct PeerRelay::Segment {
  Segment make_close_to_source() const {
    return {SegmentKind::kClose, destination, source, tunnel_id};
  }

  SegmentKind kind;
  NodeId source;
  NodeId destination;
  uint64_t tunnel_id;
  std::string_view payload;
};

// No segment is delivered after a lost one: an end whose link to the relay goes down closes its
// tunnels, and a relay that drops a segment for any other reason sends kClose in its place. The
// sending end keeps what exceeds its window, so a slow second hop does not fill the relay's queue.
class PeerRelay::Tunnel final : public Connection {
 public:
  Tunnel(PeerRelay& host, NodeId relay, NodeId peer, uint64_t id)
      : host_(host), relay_(relay), peer_(peer), id_(id), scope_(host.context_.loop) {
    host_.tunnels_[id_] = this;
  }

  ~Tunnel() override {
    send_segment(SegmentKind::kClose);
    if (is_open_) host_.tunnels_.erase(id_);
  }

  NodeId get_relay() const { return relay_; }

  // PeerLink rejects an oversized hello when it parses it, and never pauses.
  void set_handler(ConnectionHandler& handler, size_t /*max_frame_bytes*/) override {
    handler_ = &handler;
  }
  void set_reading_paused(bool is_paused) override { SUBSPACE_CHECK(!is_paused); }

  void send(std::string_view frame) override {
    unsent_bytes_ += unsent_frames_.emplace_back(frame).size();
    fill_window();
  }

  size_t get_queued_bytes() const override { return unsent_bytes_; }
  uint64_t get_received_bytes() const override { return received_bytes_; }

  void send_segment(SegmentKind kind, std::string_view payload = {}) {
    if (is_open_)
      host_.send_segment(relay_, {kind, host_.context_.identity.node, peer_, id_, payload});
  }

  // The handler runs in a later task, because the carrying link is still delivering its frame.
  void receive_segment(const Segment& segment) {
    if (segment.kind == SegmentKind::kClose) return fail_tunnel("was closed");
    if (segment.kind == SegmentKind::kAcknowledgement) {
      acknowledged_bytes_ = ByteReader(segment.payload).read_big_endian<uint64_t>();
      return fill_window();
    }
    received_bytes_ += segment.payload.size();
    if (received_bytes_ >= reported_bytes_ + kAcknowledgementBytes) send_acknowledgement();
    partial_frame_.append(segment.payload);
    if (partial_frame_.size() > kMaxPeerFrameBytes)
      return fail_tunnel("carried an oversized frame");
    if (segment.kind != SegmentKind::kFrameEnd) return;
    scope_.post([this, frame = std::exchange(partial_frame_, {})] { handler_->on_frame(frame); });
  }

  void fail_tunnel(std::string_view problem) {
    is_open_ = false;
    host_.tunnels_.erase(id_);
    const Status reason =
        absl::UnavailableError(fmt::format("the tunnel through node {} {}", relay_, problem));
    scope_.post([this, reason] { handler_->on_close(reason); });
  }

 private:
  void fill_window() {
    const uint64_t window_end =
        acknowledged_bytes_ + kAcknowledgementBytes + host_.context_.options.get_congestion_bytes();
    while (!unsent_frames_.empty() && sent_bytes_ < window_end) {
      const std::string_view frame = unsent_frames_.front();
      const std::string_view part =
          frame.substr(frame_offset_, std::min(kMaxSegmentBytes, window_end - sent_bytes_));
      frame_offset_ += part.size();
      sent_bytes_ += part.size();
      unsent_bytes_ -= part.size();
      const bool is_last_part = frame_offset_ == frame.size();
      send_segment(is_last_part ? SegmentKind::kFrameEnd : SegmentKind::kFramePart, part);
      if (!is_last_part) continue;
      unsent_frames_.pop_front();
      frame_offset_ = 0;
    }
  }

  void send_acknowledgement() {
    reported_bytes_ = received_bytes_;
    std::string payload;
    append_big_endian(payload, reported_bytes_);
    send_segment(SegmentKind::kAcknowledgement, payload);
  }

  PeerRelay& host_;
  const NodeId relay_;
  const NodeId peer_;
  const uint64_t id_;
  bool is_open_ = true;
  ConnectionHandler* handler_ = nullptr;
  std::string partial_frame_;
  uint64_t received_bytes_ = 0;
  uint64_t reported_bytes_ = 0;
  // The PeerLink bounds these. `frame_offset_` bytes of the first have been sent.
  std::deque<std::string> unsent_frames_;
  size_t frame_offset_ = 0;
  size_t unsent_bytes_ = 0;
  uint64_t sent_bytes_ = 0;
  uint64_t acknowledged_bytes_ = 0;
  TaskScope scope_;
};

std::unique_ptr<Connection> PeerRelay::open_tunnel(NodeId relay, NodeId peer) {
  auto tunnel = std::make_unique<Tunnel>(*this, relay, peer, context_.loop.generate_random());
  tunnel->send_segment(SegmentKind::kOpen);
  return tunnel;
}

bool PeerRelay::on_message(Endpoint sender, std::string_view bytes) {
  ByteReader reader(bytes);
  const Segment segment{static_cast<SegmentKind>(reader.read_big_endian<uint8_t>()),
                        NodeId(reader.read_big_endian<uint32_t>()),
                        NodeId(reader.read_big_endian<uint32_t>()),
                        reader.read_big_endian<uint64_t>(), reader.get_remainder()};
  if (reader.has_failed() || segment.kind > SegmentKind::kAcknowledgement) return false;
  if (segment.destination == context_.identity.node) {
    receive_segment(sender.node, segment);
  } else {
    if (segment.source != sender.node) return false;
    forward_segment(segment);
  }
  return true;
}

void PeerRelay::on_link_down(NodeId peer) {
  for (auto next = tunnels_.begin(); next != tunnels_.end();) {
    Tunnel& tunnel = *(next++)->second;
    if (tunnel.get_relay() == peer) tunnel.fail_tunnel("has lost its link");
  }
}

// Tunnels get half of a link's queue, so that they never cause the relay to lose the link.
void PeerRelay::forward_segment(const Segment& segment) {
  if (const PeerLink* link = owner_.find_direct_link(segment.destination)) {
    if (link->get_bounded_bytes() < context_.options.max_queued_bytes / 2) {
      return send_segment(segment.destination, segment);
    }
    SUBSPACE_COUNT_PATH("relay_queue_overflowed");
    send_segment(segment.destination,
                 {SegmentKind::kClose, segment.source, segment.destination, segment.tunnel_id});
  }
  if (segment.kind != SegmentKind::kClose)
    send_segment(segment.source, segment.make_close_to_source());
}

void PeerRelay::receive_segment(NodeId relay, const Segment& segment) {
  if (const auto entry = tunnels_.find(segment.tunnel_id); entry != tunnels_.end()) {
    entry->second->receive_segment(segment);
  } else if (segment.kind == SegmentKind::kOpen) {
    owner_.accept_connection(
        std::make_unique<Tunnel>(*this, relay, segment.source, segment.tunnel_id), relay);
  } else if (segment.kind != SegmentKind::kClose) {
    send_segment(relay, segment.make_close_to_source());
  }
}

void PeerRelay::send_segment(NodeId next_hop, const Segment& segment) {
  PeerLink* link = owner_.find_direct_link(next_hop);
  if (link == nullptr) return;
  encoded_segment_.assign(1, static_cast<char>(segment.kind));
  append_big_endian<uint32_t>(encoded_segment_, segment.source.value);
  append_big_endian<uint32_t>(encoded_segment_, segment.destination.value);
  append_big_endian(encoded_segment_, segment.tunnel_id);
  encoded_segment_.append(segment.payload);
  link->send({Service::kRelay}, std::string_view(encoded_segment_));
}

}  // namespace subspace
