#pragma once

#include "subspace/v1/frame.pb.h"

// Takes the place of clients/cpp/client/message_support.h, which describes each of these.

namespace subspace {

template <typename Message>
class StackMessage {
 public:
  Message* parse_bytes(std::string_view bytes) {
    return message_.merge_bytes(bytes) ? &message_ : nullptr;
  }

 private:
  Message message_;
};

class DecodingBuffer {
 public:
  v1::VesselVersion& append_version(v1::ViewUpdate& update) { return *update.add_versions(); }
};

inline std::string encode_request_field(const v1::Request& request) {
  std::string field;
  portable::append_field<portable::Nested>(field, v1::ClientFrame::kRequestsFieldNumber << 3 | 2,
                                           request);
  return field;
}

}  // namespace subspace
