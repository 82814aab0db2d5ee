#pragma once

#include <memory>
#include <vector>

#include <boost/container/small_vector.hpp>

#include "common/id_map.h"
#include "common/status.h"
#include "model/version_difference.h"
#include "subspace/v1/view.pb.h"

namespace subspace {

// Holds the decoded versions of one frame. The buffers of a thread recycle their messages, so that
// decoding allocates nothing.
class DecodingBuffer {
 public:
  DecodingBuffer();
  DecodingBuffer(const DecodingBuffer&) = delete;
  DecodingBuffer& operator=(const DecodingBuffer&) = delete;
  ~DecodingBuffer();

  // Each call returns another message, in which only the fields of an update have ever been set.
  v1::VesselVersion& acquire_version();

 private:
  std::vector<std::unique_ptr<v1::VesselVersion>> versions_;
  size_t used_count_ = 0;
};

// Turns the differences of one connection into versions. It keeps the newest version of each vessel
// in view, without its attributes: about 300 bytes with a payload of up to 128.
class DifferenceDecoder {
 public:
  // Call it for every ViewUpdate. It appends `differences` to `versions`, and clears them. `update`
  // must be on an arena, and is valid as long as `buffer`. After a failure the decoder is unusable.
  Status decode_update(v1::ViewUpdate& update, DecodingBuffer& buffer);

 private:
  struct Base {
    // Its `payload` is unused.
    VersionFields fields;
    boost::container::small_vector<char, 128> payload;
  };

  Status decode_differences(v1::ViewUpdate& update, DecodingBuffer& buffer);
  Status decode_version(const VersionDifference& difference, v1::VesselVersion& version);
  void store_base(const v1::VesselVersion& version);

  IdMap<VesselId, std::unique_ptr<Base>> bases_;
};

}  // namespace subspace
