#include "cluster/loop_exchange.h"

#include <google/protobuf/message_lite.h>

#include "common/check.h"

namespace subspace {

LoopExchange::LoopExchange(EventLoop& loop, Receiver receiver)
    : loop_(loop), receiver_(std::move(receiver)), scope_(loop) {
  outboxes_.emplace_back(*this);
}

void LoopExchange::add_loop(LoopExchange& other) {
  SUBSPACE_CHECK(index_ == kMainLoop && get_loop_count() < kAllLoops.value);
  other.index_ = LoopIndex(get_loop_count());
  other.outboxes_.clear();
  for (size_t index = 0; index < other.index_.value; ++index) {
    LoopExchange& earlier = outboxes_[index].destination;
    earlier.outboxes_.emplace_back(other);
    other.outboxes_.emplace_back(earlier);
  }
  other.outboxes_.emplace_back(other);
}

void LoopExchange::send(LoopIndex destination, const Envelope& envelope,
                        const google::protobuf::MessageLite& message) {
  const size_t size = message.ByteSizeLong();
  std::string& bytes = add_envelope(destination, envelope, size);
  const size_t offset = bytes.size();
  bytes.resize(offset + size);
  message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(bytes.data() + offset));
}

void LoopExchange::send(LoopIndex destination, const Envelope& envelope, std::string_view message) {
  add_envelope(destination, envelope, message.size()).append(message);
}

void LoopExchange::submit(LoopIndex destination, Task task) {
  Outbox& outbox = outboxes_.at(destination.value);
  SUBSPACE_CHECK(destination != index_);
  flush_outbox(outbox);
  outbox.destination.loop_.submit(outbox.destination.scope_.guard(std::move(task)));
}

size_t LoopExchange::get_queued_bytes(LoopIndex destination) const {
  const Outbox& outbox = outboxes_.at(destination.value);
  return outbox.batch.bytes.size() + outbox.submitted_bytes.load(std::memory_order_relaxed);
}

std::string& LoopExchange::add_envelope(LoopIndex destination, const Envelope& envelope,
                                        size_t size) {
  Outbox& outbox = outboxes_.at(destination.value);
  if (outbox.batch.envelopes_and_sizes.empty())
    scope_.post([this, &outbox] { flush_outbox(outbox); });
  outbox.batch.envelopes_and_sizes.emplace_back(envelope, size);
  return outbox.batch.bytes;
}

void LoopExchange::flush_outbox(Outbox& outbox) {
  if (outbox.batch.envelopes_and_sizes.empty()) return;
  Batch batch = std::exchange(outbox.batch, {});
  LoopExchange& destination = outbox.destination;
  if (&destination == this) return receive_batch(batch);
  outbox.submitted_bytes.fetch_add(batch.bytes.size(), std::memory_order_relaxed);
  destination.loop_.submit(destination.scope_.guard([&outbox, batch = std::move(batch)] {
    outbox.destination.receive_batch(batch);
    outbox.submitted_bytes.fetch_sub(batch.bytes.size(), std::memory_order_relaxed);
  }));
}

void LoopExchange::receive_batch(const Batch& batch) {
  std::string_view bytes = batch.bytes;
  for (const auto& [envelope, size] : batch.envelopes_and_sizes) {
    receiver_(envelope, bytes.substr(0, size));
    bytes.remove_prefix(size);
  }
}

}  // namespace subspace
