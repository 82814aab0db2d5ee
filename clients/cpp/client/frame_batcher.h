#pragma once

#include <string>
#include <string_view>

#include "client/cluster_link.h"
#include "client/message_support.h"

namespace subspace {

// A field takes at least one byte, so a frame of this size is within the server's field limit.
inline constexpr size_t kMaxRequestBatchBytes = size_t{64} << 10;

// Packs encoded requests into as few frames as the limits allow.
class FrameBatcher {
 public:
  FrameBatcher(ClusterLink& link, size_t max_request_count)
      : link_(link), max_request_count_(max_request_count) {}

  // `field` must stay valid until send_frame().
  void add_request(std::string_view field);
  // Does nothing if there is no request.
  void send_frame();

 private:
  ClusterLink& link_;
  size_t max_request_count_;
  size_t request_count_ = 0;
  // The only request, which is the usual case and needs no copy, or else `buffer_`.
  std::string_view frame_;
  std::string buffer_;
};

}  // namespace subspace
