#include "net/datagram_dispatcher.h"

#include "common/bytes.h"
#include "common/prefetch.h"

namespace subspace {
namespace {

constexpr Duration kDeadlineResolution = 20ms;
// Covers a DatagramConnection up to its path.
constexpr size_t kPrefetchedTargetBytes = 160;

}  // namespace

DatagramDispatcher::DatagramDispatcher(EventLoop& loop)
    : loop_(loop), targets_(loop, kDeadlineResolution) {}

void DatagramDispatcher::dispatch_datagrams(std::span<const Datagram> datagrams) {
  for (const Datagram& datagram : datagrams) {
    prefetch_bytes(find_target(datagram), kPrefetchedTargetBytes);
  }
  for (const Datagram& datagram : datagrams) {
    if (const Target* target = find_target(datagram)) {
      target->prefetch_receive_state(datagram.bytes.size());
    }
  }
  const MonotonicTime now = loop_.get_time();
  for (const Datagram& datagram : datagrams) {
    if (Target* target = find_target(datagram)) target->on_datagram(datagram, now);
  }
}

DatagramDispatcher::Target* DatagramDispatcher::find_target(const Datagram& datagram) const {
  return targets_.find_owner(ByteReader(datagram.bytes).read_big_endian<uint32_t>());
}

}  // namespace subspace
