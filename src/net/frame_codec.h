#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "common/status.h"
#include "net/socket_stream.h"

namespace subspace {

// Maps the frames of one connection to the bytes of its stream. Methods that take `input` remove
// what they consume from it.
class FrameCodec {
 public:
  // Neither a frame nor a failure means that more input is needed.
  struct DecodeResult {
    std::optional<std::string_view> frame;
    Status status;
    // Zero, unless the incomplete frame is a long one: then an upper bound on its size.
    size_t long_frame_bytes = 0;
  };

  virtual ~FrameCodec() = default;

  // Returns whether the codec's own handshake is complete.
  virtual StatusOr<bool> advance_handshake(std::string_view& /*input*/) { return true; }
  // The frame points into `input` or `storage`.
  virtual DecodeResult decode_frame(std::string_view& input, size_t max_frame_bytes,
                                    std::string& storage) = 0;
  virtual void send_frame(std::string_view frame) = 0;
  virtual void send_ping() {}
  virtual void send_close() {}
  virtual bool can_change_loop() const { return true; }
};

using FrameCodecFactory = std::function<std::unique_ptr<FrameCodec>(SocketStream&)>;

std::unique_ptr<FrameCodec> make_length_prefix_codec(SocketStream& stream);

}  // namespace subspace
