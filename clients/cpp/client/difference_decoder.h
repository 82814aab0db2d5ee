#pragma once

#include <memory>
#include <string>

#include "client/base_table.h"
#include "client/difference_base.h"
#include "client/message_support.h"

namespace subspace {

// Turns the differences of one connection into versions. It keeps the newest version of each vessel
// in view: about 400 bytes with a payload of up to 128.
class DifferenceDecoder {
 public:
  // Call it for every ViewUpdate. It appends `differences` to `versions`, and clears them. `update`
  // must be in a StackMessage, and is valid as long as `buffer`. After a failure the decoder is
  // unusable.
  Status decode_update(v1::ViewUpdate& update, DecodingBuffer& buffer);

 private:
  struct Base : DifferenceBase {
    // Encoded.
    std::string attributes;
  };

  Status decode_differences(v1::ViewUpdate& update, DecodingBuffer& buffer);
  Status decode_version(v1::VesselVersion& version);

  BaseTable<std::unique_ptr<Base>> bases_;
};

}  // namespace subspace
