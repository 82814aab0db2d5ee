#include "net/datagram_dispatcher.h"

#include "common/bytes.h"
#include "common/prefetch.h"

namespace subspace {
namespace {

constexpr Duration kScanInterval = 20ms;
// Covers a DatagramConnection up to its keys.
constexpr size_t kPrefetchedTargetBytes = 384;

}  // namespace

DatagramDispatcher::DatagramDispatcher(EventLoop& loop)
    : loop_(loop), scan_timer_(loop, [this] { scan_deadlines(); }) {}

uint32_t DatagramDispatcher::add_target(Target& target) {
  if (free_ids_.empty()) {
    free_ids_.push_back(targets_.size());
    targets_.push_back(nullptr);
    deadlines_.push_back(MonotonicTime::max());
  }
  const uint32_t id = free_ids_.back();
  free_ids_.pop_back();
  targets_[id] = &target;
  return id;
}

void DatagramDispatcher::remove_target(uint32_t id) {
  targets_[id] = nullptr;
  deadlines_[id] = MonotonicTime::max();
  free_ids_.push_back(id);
}

void DatagramDispatcher::set_deadline(uint32_t id, MonotonicTime deadline) {
  deadlines_[id] = deadline;
  if (deadline != MonotonicTime::max() && !scan_timer_.is_running()) {
    scan_timer_.start(kScanInterval);
  }
}

void DatagramDispatcher::dispatch_datagrams(std::span<const Datagram> datagrams) {
  for (const Datagram& datagram : datagrams) {
    prefetch_bytes(find_target(datagram), kPrefetchedTargetBytes);
  }
  for (const Datagram& datagram : datagrams) {
    if (const Target* target = find_target(datagram)) target->prefetch_receiver();
  }
  const MonotonicTime now = loop_.get_time();
  for (const Datagram& datagram : datagrams) {
    if (Target* target = find_target(datagram)) target->on_datagram(datagram, now);
  }
}

DatagramDispatcher::Target* DatagramDispatcher::find_target(const Datagram& datagram) const {
  const auto id = ByteReader(datagram.bytes).read_big_endian<uint32_t>();
  return id < targets_.size() ? targets_[id] : nullptr;
}

void DatagramDispatcher::scan_deadlines() {
  const MonotonicTime now = loop_.get_time();
  bool has_deadline = false;
  for (size_t id = 0; id < deadlines_.size(); ++id) {
    if (deadlines_[id] <= now) targets_[id]->on_deadline(now);
    has_deadline |= deadlines_[id] != MonotonicTime::max();
  }
  if (has_deadline) scan_timer_.start(kScanInterval);
}

}  // namespace subspace
