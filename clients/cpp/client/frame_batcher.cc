#include "client/frame_batcher.h"

#include <google/protobuf/io/coded_stream.h>

namespace subspace {

std::string encode_request_field(const v1::Request& request) {
  using google::protobuf::io::CodedOutputStream;
  constexpr char kLengthDelimitedTag = v1::ClientFrame::kRequestsFieldNumber << 3 | 2;
  const size_t size = request.ByteSizeLong();
  std::string field(1 + CodedOutputStream::VarintSize64(size) + size, kLengthDelimitedTag);
  request.SerializeWithCachedSizesToArray(
      CodedOutputStream::WriteVarint64ToArray(size, reinterpret_cast<uint8_t*>(&field[1])));
  return field;
}

void FrameBatcher::add_request(std::string_view field) {
  if (request_count_ == max_request_count_ ||
      frame_.size() + field.size() > kMaxRequestBatchBytes) {
    send_frame();
  }
  if (request_count_ == 1) buffer_ = frame_;
  frame_ = request_count_ == 0 ? field : std::string_view(buffer_.append(field));
  ++request_count_;
}

void FrameBatcher::send_frame() {
  if (std::exchange(request_count_, 0) > 0) link_.send_frame(std::exchange(frame_, {}));
}

}  // namespace subspace
