#include "client/frame_batcher.h"

namespace subspace {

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
