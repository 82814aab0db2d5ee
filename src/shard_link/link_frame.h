#pragma once

#include <string>

#include "cluster/peer_network.h"
#include "common/buffer_trimmer.h"
#include "shard/records/record_codec.h"
#include "shard_link/link_messages.h"

namespace subspace::link {

// Batches the messages of one attachment in one direction.
class FrameWriter {
 public:
  FrameWriter(PeerNetwork& network, Endpoint peer, Service service, const Header& header);

  Endpoint get_peer() const { return peer_; }
  const Header& get_header() const { return header_; }
  bool is_congested() const { return network_.is_congested(peer_, frame_.size()); }

  // Sends the frame early if it has become large.
  void append_gateway_message(const GatewayMessage& message);
  void append_leader_message(const LeaderMessage& message);
  // Does nothing if there is no message.
  void send_frame();

 private:
  PeerNetwork& network_;
  Endpoint peer_;
  Service service_;
  Header header_;
  std::string frame_;
  BufferTrimmer trimmer_;
  size_t header_size_;
};

class FrameReader {
 public:
  explicit FrameReader(std::string_view frame);

  // True once a part of the frame was malformed or of another format version.
  bool has_failed() const { return reader_.has_failed() || version_ != kShardFormatVersion; }
  const Header& get_header() const { return header_; }

  // Return false at the end of the frame and on failure. A message may refer to the frame.
  bool read_message(GatewayMessage& message);
  bool read_message(LeaderMessage& message);

 private:
  template <typename Message>
  bool read_next(Message& message);

  RecordReader reader_;
  uint64_t version_ = 0;
  Header header_;
};

}  // namespace subspace::link
