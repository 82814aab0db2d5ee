#pragma once

#include <string_view>

#include "client/message_support.h"
#include "common/status.h"

namespace subspace {

// Takes the place of a client's own parsing and decoding of differences, so that a process with
// thousands of clients can share that work among them.
class FrameParser {
 public:
  virtual ~FrameParser() = default;

  // Receives every frame of the client's connections. The client acts on the result, which is in
  // `storage`. An error ends the connection.
  virtual StatusOr<v1::ServerFrame*> parse_frame(std::string_view bytes,
                                                 StackMessage<v1::ServerFrame>& storage) = 0;
  // A hint that parse_frame() follows: for the parser itself at `level` 0, and what it points to
  // at 1.
  virtual void prefetch_state(int /*level*/) const {}
};

}  // namespace subspace
