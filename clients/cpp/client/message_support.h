#pragma once

#include <array>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/check.h"
#include "subspace/v1/frame.pb.h"

// All that the client needs of libprotobuf besides accessors. clients/core/portable/client has the
// counterpart for targets without that library.

namespace subspace {

// A message whose first 16 KiB of allocations are on the stack.
template <typename Message>
class StackMessage {
 public:
  Message* parse_bytes(std::string_view bytes) {
    auto* message = google::protobuf::Arena::CreateMessage<Message>(&arena_);
    return message->ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ? message
                                                                                 : nullptr;
  }

 private:
  alignas(8) std::array<char, 16'384> block_;
  google::protobuf::Arena arena_{block_.data(), block_.size()};
};

// Holds the decoded versions of one frame. The buffers of a thread recycle their messages, so that
// decoding allocates nothing.
class DecodingBuffer {
 public:
  DecodingBuffer();
  DecodingBuffer(const DecodingBuffer&) = delete;
  DecodingBuffer& operator=(const DecodingBuffer&) = delete;
  ~DecodingBuffer();

  // Appends a message in which only the fields of an update have ever been set.
  v1::VesselVersion& append_version(v1::ViewUpdate& update) {
    // A field on an arena never destroys its elements.
    SUBSPACE_CHECK(update.GetArena() != nullptr);
    if (used_count_ == versions_.size()) versions_.push_back(std::make_unique<v1::VesselVersion>());
    v1::VesselVersion& version = *versions_[used_count_++];
    update.mutable_versions()->UnsafeArenaAddAllocated(&version);
    return version;
  }

 private:
  std::vector<std::unique_ptr<v1::VesselVersion>> versions_;
  size_t used_count_ = 0;
};

// `request` as one element of ClientFrame.requests. A frame is a concatenation of these.
std::string encode_request_field(const v1::Request& request);

// Reads a literal in protobuf's text format. Both throw std::invalid_argument if it is malformed.
void parse_message(const std::string& text, google::protobuf::Message& message);

template <typename Message>
Message parse_message(const std::string& text) {
  Message message;
  parse_message(text, message);
  return message;
}

}  // namespace subspace
