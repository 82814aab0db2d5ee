#include "common/slot.h"

#include <xxhash.h>

#include "common/bytes.h"

namespace subspace {

Slot get_slot(PlayerId player) {
  std::string key;
  append_big_endian(key, player.value);
  return get_slot(key);
}

Slot get_slot(std::string_view key) {
  return Slot(static_cast<uint16_t>(XXH3_64bits(key.data(), key.size())));
}

}  // namespace subspace
