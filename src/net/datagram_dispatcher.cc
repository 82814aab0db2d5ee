#include "net/datagram_dispatcher.h"

#include <openssl/rand.h>

#include "common/bytes.h"
#include "common/check.h"
#include "common/prefetch.h"

namespace subspace {
namespace {

constexpr Duration kDeadlineResolution = 20ms;
// Covers a DatagramConnection up to its deadlines.
constexpr size_t kPrefetchedTargetBytes = 176;

}  // namespace

DatagramDispatcher::DatagramDispatcher(EventLoop& loop, EntropySource entropy)
    : loop_(loop), entropy_(std::move(entropy)), targets_(loop, kDeadlineResolution) {}

void DatagramDispatcher::dispatch_datagrams(std::span<const Datagram> datagrams) {
  for (const Datagram& datagram : datagrams) {
    prefetch_bytes(find_target(datagram), kPrefetchedTargetBytes);
  }
  for (int level = 0; level < Target::kPrefetchLevelCount; ++level) {
    for (const Datagram& datagram : datagrams) {
      if (const Target* target = find_target(datagram))
        target->prefetch_receive_state(datagram.bytes.size(), level);
    }
  }
  const MonotonicTime now = loop_.get_time();
  for (const Datagram& datagram : datagrams) {
    if (Target* target = find_target(datagram)) target->on_datagram(datagram, now);
  }
}

uint64_t DatagramDispatcher::generate_secure_random() {
  uint64_t bits = 0;
  SUBSPACE_CHECK(RAND_bytes(reinterpret_cast<uint8_t*>(&bits), sizeof(bits)) == 1);
  return bits;
}

DatagramDispatcher::Target* DatagramDispatcher::find_target(const Datagram& datagram) const {
  return targets_.find_owner(ByteReader(datagram.bytes).read_big_endian<uint32_t>() ^ id_prefix_);
}

}  // namespace subspace
