#include "net/frame_codec.h"

#include <fmt/core.h>

#include "common/bytes.h"
#include "common/check.h"

namespace subspace {
namespace {

class LengthPrefixCodec final : public FrameCodec {
 public:
  explicit LengthPrefixCodec(SocketStream& stream) : stream_(stream) {}

  DecodeResult decode_frame(std::string_view& input, size_t max_frame_bytes,
                            std::string& /*storage*/) override {
    ByteReader reader(input);
    const auto size = reader.read_big_endian<uint32_t>();
    if (size > max_frame_bytes) {
      return {.status = absl::ResourceExhaustedError(fmt::format(
                  "frame of {} bytes exceeds max_frame_bytes {}", size, max_frame_bytes))};
    }
    const std::string_view frame = reader.read_bytes(size);
    if (reader.has_failed()) return {.long_frame_bytes = size > kLongFrameBytes ? size : 0};
    input = reader.get_remainder();
    return {.frame = frame};
  }

  void send_frame(std::string_view frame) override {
    SUBSPACE_CHECK(std::in_range<uint32_t>(frame.size()));
    std::string& buffer = stream_.get_context().outgoing_frame;
    buffer.clear();
    append_big_endian(buffer, static_cast<uint32_t>(frame.size()));
    buffer.append(frame);
    stream_.write(buffer);
  }

 private:
  SocketStream& stream_;
};

}  // namespace

std::unique_ptr<FrameCodec> make_length_prefix_codec(SocketStream& stream) {
  return std::make_unique<LengthPrefixCodec>(stream);
}

}  // namespace subspace
