#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <string_view>

namespace subspace {

// Fits the smallest MTU of IPv6.
inline constexpr size_t kMaxDatagramBytes = 1232;

// The peer's sockaddr_in6, or its sockaddr_in followed by zeros. On a socket with a wildcard
// address, the local IP address that the peer uses follows.
inline constexpr size_t kSocketAddressWords = 7;
using DatagramAddress = std::array<uint32_t, kSocketAddressWords + 4>;

struct Datagram {
  // The destination when sent, and the source when received.
  DatagramAddress address;
  std::string_view bytes;
};

// Yields the bits of keys and probe tokens. Only a simulation may use a predictable one.
using EntropySource = std::function<uint64_t()>;

class DatagramSender {
 public:
  virtual ~DatagramSender() = default;

  // The datagram may be lost, duplicated or reordered.
  virtual void send_datagram(const Datagram& datagram) = 0;
};

}  // namespace subspace
