#include "cluster/peer_frame.h"

#include <fmt/core.h>

#include "common/bytes.h"
#include "subspace/internal/peer.pb.h"

namespace subspace {
namespace {

// 139 years. ClusterClock converts to nanoseconds, which must not overflow.
constexpr uint64_t kMaxClusterTime = uint64_t{1} << 42;
constexpr size_t kMaxRetainedCapacity = 4 * kPeerFrameFlushBytes;

}  // namespace

std::string encode_peer_hello(const PeerIdentity& identity) {
  internal::PeerHello hello;
  hello.set_protocol_version(kPeerProtocolVersion);
  hello.set_cluster_id(identity.cluster_id);
  hello.set_node_id(identity.node.value);
  hello.set_boot_id(identity.boot_id);
  hello.set_incarnation_number(identity.incarnation_number);
  hello.set_scene_loop_count(identity.scene_loop_count);
  hello.set_cluster_name(identity.cluster_name);
  return hello.SerializeAsString();
}

StatusOr<PeerIdentity> decode_peer_hello(std::string_view bytes) {
  internal::PeerHello hello;
  if (!hello.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return absl::InvalidArgumentError("the first frame is not a peer hello");
  }
  if (hello.protocol_version() != kPeerProtocolVersion) {
    return absl::FailedPreconditionError(
        fmt::format("peer protocol_version {} is not the supported version {}; to upgrade, stop "
                    "all nodes, install the same release on each, and start them again",
                    hello.protocol_version(), kPeerProtocolVersion));
  }
  if (hello.node_id() == 0) return absl::InvalidArgumentError("peer hello has node_id 0");
  if (hello.scene_loop_count() >= kAllLoops.value) {
    return absl::InvalidArgumentError(fmt::format("peer hello has scene_loop_count {}, above {}",
                                                  hello.scene_loop_count(), kAllLoops.value - 1));
  }
  return PeerIdentity{hello.cluster_id(),
                      NodeId(hello.node_id()),
                      hello.boot_id(),
                      hello.incarnation_number(),
                      static_cast<uint8_t>(hello.scene_loop_count()),
                      hello.cluster_name()};
}

bool decode_peer_frame(std::string_view bytes, PeerFrame& frame) {
  ByteReader reader(bytes);
  frame.sequence = reader.read_big_endian<uint64_t>();
  const auto cluster_time = reader.read_big_endian<uint64_t>();
  if (frame.sequence == 0 || cluster_time > kMaxClusterTime) return false;
  frame.cluster_time = ClusterTime(static_cast<int64_t>(cluster_time));
  frame.messages.clear();
  while (!reader.is_empty()) {
    const auto service = reader.read_big_endian<uint8_t>();
    if (service >= kServiceCount) return false;
    const MessageHeader header{static_cast<Service>(service),
                               LoopIndex(reader.read_big_endian<uint8_t>()),
                               LoopIndex(reader.read_big_endian<uint8_t>())};
    if (header.sender_loop == kAllLoops) return false;
    frame.messages.push_back({header, reader.read_length_prefixed()});
  }
  return !reader.has_failed();
}

void PeerFrameBuilder::append(MessageHeader header, const google::protobuf::MessageLite& message) {
  const size_t size = message.ByteSizeLong();
  append_message_header(header, size);
  const size_t offset = bytes_.size();
  bytes_.resize(offset + size);
  message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(bytes_.data() + offset));
}

void PeerFrameBuilder::append(MessageHeader header, std::string_view message) {
  append_message_header(header, message.size());
  bytes_.append(message);
}

std::string_view PeerFrameBuilder::finish(uint64_t sequence, ClusterTime cluster_time) {
  auto* header = reinterpret_cast<unsigned char*>(bytes_.data());
  boost::endian::store_big_u64(header, sequence);
  boost::endian::store_big_s64(header + sizeof(sequence), cluster_time.value);
  return bytes_;
}

void PeerFrameBuilder::clear() {
  trimmer_.record_use(bytes_);
  bytes_.resize(kPeerFrameHeaderBytes);
  if (bytes_.capacity() > kMaxRetainedCapacity) bytes_.shrink_to_fit();
}

void PeerFrameBuilder::append_message_header(MessageHeader header, size_t size) {
  bytes_.push_back(static_cast<char>(header.service));
  bytes_.push_back(static_cast<char>(header.sender_loop.value));
  bytes_.push_back(static_cast<char>(header.receiver_loop.value));
  append_varint(bytes_, size);
}

}  // namespace subspace
