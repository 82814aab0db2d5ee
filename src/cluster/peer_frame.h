#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/peer_network.h"
#include "common/buffer_trimmer.h"
#include "common/status.h"
#include "common/time.h"

// The wire format of a peer link. The first frame in each direction is an internal::PeerHello.
// Each later one is, with big-endian integers:
//
//   u64 sequence (from 1) | u64 cluster time | { u8 service | u8 sender loop | u8 receiver loop |
//                                                varint length | message }*
//
// A frame without messages is a keepalive.

namespace subspace {

inline constexpr uint32_t kPeerProtocolVersion = 4;
inline constexpr size_t kPeerFrameHeaderBytes = 16;
// A frame is sent as soon as it reaches this size, so it exceeds it by at most one message.
inline constexpr size_t kPeerFrameFlushBytes = size_t{256} << 10;
inline constexpr size_t kMaxPeerFrameBytes = 2 * kPeerFrameFlushBytes + kMaxPeerMessageBytes;

// Orders all processes that have run under one node id.
struct Incarnation {
  auto operator<=>(const Incarnation&) const = default;

  uint64_t number = 0;
  uint64_t boot_id = 0;
};

struct PeerIdentity {
  Incarnation get_incarnation() const { return {incarnation_number, boot_id}; }

  // Zero for a node without a topology.
  uint64_t cluster_id = 0;
  NodeId node;
  uint64_t boot_id = 0;
  uint64_t incarnation_number = 0;
  // As PeerNetwork::get_scene_loop_count().
  uint8_t scene_loop_count = 0;
  // For a node without a topology, the one that it may join. Empty stands for any.
  std::string cluster_name;
};

std::string encode_peer_hello(const PeerIdentity& identity);
StatusOr<PeerIdentity> decode_peer_hello(std::string_view bytes);

struct MessageHeader {
  Service service;
  LoopIndex sender_loop = kMainLoop;
  LoopIndex receiver_loop = kMainLoop;
};

struct PeerMessage : MessageHeader {
  std::string_view bytes;
};

struct PeerFrame {
  uint64_t sequence = 0;
  ClusterTime cluster_time;
  std::vector<PeerMessage> messages;
};

// Returns false if any part is malformed. `frame` points into `bytes`; its capacity is reused.
bool decode_peer_frame(std::string_view bytes, PeerFrame& frame);

class PeerFrameBuilder {
 public:
  void append(MessageHeader header, const google::protobuf::MessageLite& message);
  void append(MessageHeader header, std::string_view message);

  size_t get_message_bytes() const { return bytes_.size() - kPeerFrameHeaderBytes; }
  // The result is valid until the next call of a non-const method.
  std::string_view finish(uint64_t sequence, ClusterTime cluster_time);
  void clear();

 private:
  void append_message_header(MessageHeader header, size_t size);

  std::string bytes_ = std::string(kPeerFrameHeaderBytes, '\0');
  BufferTrimmer trimmer_;
};

}  // namespace subspace
