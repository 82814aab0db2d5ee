#include "model/attribute_parts.h"

#include <cstdint>

#include "common/bytes.h"
#include "subspace/v1/vessel.pb.h"

namespace subspace {

AttributeParts split_at_cargo(std::string_view attributes) {
  constexpr uint8_t kCargoTag = v1::VesselAttributes::kCargoFieldNumber << 3 | 2;
  ByteReader reader(attributes);
  const auto read_fields_below = [&reader](uint8_t end_tag) {
    const std::string_view start = reader.get_remainder();
    while (!reader.is_empty() && static_cast<uint8_t>(reader.get_remainder()[0]) < end_tag) {
      // These are all varints or length-delimited.
      const bool has_content = reader.read_varint() % 8 != 0;
      if (const uint64_t value = reader.read_varint(); has_content) reader.read_bytes(value);
    }
    return start.substr(0, start.size() - reader.get_remainder().size());
  };
  return {read_fields_below(kCargoTag), read_fields_below(kCargoTag + 1), reader.get_remainder()};
}

}  // namespace subspace
