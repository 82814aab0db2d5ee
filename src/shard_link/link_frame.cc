#include "shard_link/link_frame.h"

#include "common/log.h"

namespace subspace::link {
namespace {

// With the largest message added, a frame still fits in kMaxPeerMessageBytes.
constexpr size_t kFullFrameBytes = size_t{64} << 10;

}  // namespace

FrameWriter::FrameWriter(PeerNetwork& network, Endpoint peer, Service service, const Header& header)
    : network_(network),
      peer_(peer),
      service_(service),
      header_(header),
      frame_(encode_record(kShardFormatVersion, header)),
      header_size_(frame_.size()) {}

void FrameWriter::append_gateway_message(const GatewayMessage& message) {
  append_record(frame_, message);
  if (frame_.size() >= kFullFrameBytes) send_frame();
}

void FrameWriter::append_leader_message(const LeaderMessage& message) {
  append_record(frame_, message);
  if (frame_.size() >= kFullFrameBytes) send_frame();
}

void FrameWriter::send_frame() {
  if (frame_.size() == header_size_) return;
  network_.send_bytes(peer_, service_, frame_);
  trimmer_.record_use(frame_);
  frame_.resize(header_size_);
  if (frame_.capacity() > 2 * kFullFrameBytes) frame_.shrink_to_fit();
}

FrameReader::FrameReader(std::string_view frame) : reader_(frame) {
  reader_.read_value(version_);
  if (version_ == kShardFormatVersion) {
    reader_.read_value(header_);
  } else {
    log_warning("a peer uses shard format version {}; this program reads version {}", version_,
                kShardFormatVersion);
  }
}

template <typename Message>
bool FrameReader::read_next(Message& message) {
  if (has_failed() || reader_.is_empty()) return false;
  reader_.read_value(message);
  return !has_failed();
}

bool FrameReader::read_message(GatewayMessage& message) { return read_next(message); }

bool FrameReader::read_message(LeaderMessage& message) { return read_next(message); }

}  // namespace subspace::link
