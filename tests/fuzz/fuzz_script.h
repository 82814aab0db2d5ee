#pragma once

#include <string>
#include <string_view>

#include "common/bytes.h"

// An input that drives a stateful peer: (u8 operation | u8 argument | u8 size | bytes)*

namespace subspace {

template <typename Operation>
std::string encode_operation(Operation operation, uint8_t argument, std::string_view bytes = {}) {
  return std::string{static_cast<char>(operation), static_cast<char>(argument),
                     static_cast<char>(bytes.size())}
      .append(bytes);
}

// `Operation` is an enumeration that ends with kCount.
template <typename Operation, typename Peer>
void run_script(ByteReader script, Peer& peer) {
  while (true) {
    const auto operation = script.read_big_endian<uint8_t>() % static_cast<int>(Operation::kCount);
    const auto argument = script.read_big_endian<uint8_t>();
    const std::string_view bytes = script.read_bytes(script.read_big_endian<uint8_t>());
    if (script.has_failed()) return peer.check_outcome();
    peer.run_operation(static_cast<Operation>(operation), argument, bytes);
  }
}

}  // namespace subspace
