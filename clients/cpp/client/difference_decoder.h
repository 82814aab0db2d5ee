#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include <boost/container/deque.hpp>
#include <boost/container/small_vector.hpp>

#include "client/message_support.h"
#include "common/id_map.h"
#include "common/status.h"
#include "model/version_difference.h"
#include "subspace/v1/view.pb.h"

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
  struct Base {
    // Its `payload` is unused.
    VersionFields fields;
    boost::container::small_vector<char, 128> payload;
    // Encoded.
    std::string attributes;
    // Set once the vessel has left: the number of departures before its own.
    std::optional<uint64_t> departure_index;
  };

  void prefetch_bases(const v1::ViewUpdate& update) const;
  Status decode_differences(v1::ViewUpdate& update, DecodingBuffer& buffer);
  Status decode_version(const VersionDifference& difference, v1::VesselVersion& version);
  Status decode_embedded_difference(v1::VesselVersion& version);
  void keep_only_bases_of(const v1::ViewUpdate& update);
  void add_departure(VesselId vessel);
  void drop_oldest_departure();
  void store_base(const v1::VesselVersion& version);

  IdMap<VesselId, std::unique_ptr<Base>> bases_;
  // The newest ones. Unlike std::deque, it allocates nothing until it is used.
  boost::container::deque<VesselId> departures_;
  uint64_t departure_count_ = 0;
};

}  // namespace subspace
