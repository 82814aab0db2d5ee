#include "shard_link/call_queue.h"

#include "common/prefetch.h"

namespace subspace {
namespace {

constexpr size_t kPrefetchDistance = 4;
constexpr size_t kMaxRetainedEncodingBytes = 512;
constexpr size_t kMaxRetainedSlotCount = 2048;
// One such call for each shard could overflow the link.
constexpr size_t kBulkCallBytes = size_t{128} << 10;

}  // namespace

std::string& ShardCallQueue::fill_next_slot(ShardCall&& call) {
  if (next_number_ - first_number_ == slots_.size()) grow_ring();
  prefetch_object(&slots_[get_index(next_number_ + 2 * kPrefetchDistance)]);
  const std::string& later_encoding = slots_[get_index(next_number_ + kPrefetchDistance)].encoded;
  prefetch_bytes(later_encoding.data(), std::min(later_encoding.size(), kMaxRetainedEncodingBytes));

  CallSlot& slot = slots_[get_index(next_number_++)];
  slot.call = std::move(call);
  slot.encoded.clear();
  return slot.encoded;
}

void ShardCallQueue::grow_ring() {
  std::vector<CallSlot> slots(std::max<size_t>(2 * slots_.size(), 1));
  for (uint64_t number = first_number_; number < next_number_; ++number) {
    slots[number % slots.size()] = std::move(slots_[get_index(number)]);
  }
  slots_ = std::move(slots);
}

void ShardCallQueue::release_memory() {
  if (first_number_ == next_number_ && slots_.size() > kMaxRetainedSlotCount) {
    slots_ = std::vector<CallSlot>();
  }
}

const ShardCall* ShardCallQueue::find_call(CallId id) const {
  if (id.value < first_number_ || id.value >= next_number_) return nullptr;
  const std::optional<ShardCall>& call = slots_[get_index(id.value)].call;
  return call ? &*call : nullptr;
}

bool ShardCallQueue::has_earlier_write(uint64_t login_id, uint64_t request_id,
                                       VesselId vessel) const {
  bool has_write = false;
  for (uint64_t number = first_number_; number < next_number_; ++number) {
    const ShardCall* call = find_call(CallId(number));
    if (call == nullptr || call->login_id != login_id) continue;
    if (call->request_id == request_id) return has_write;
    has_write |= call->vessel == vessel || call->host == vessel;
  }
  return false;
}

std::optional<ShardCall> ShardCallQueue::take_call(CallId id) {
  if (find_call(id) == nullptr) return std::nullopt;
  CallSlot& slot = slots_[get_index(id.value)];
  encoded_bytes_ -= slot.encoded.size();
  if (last_applied_number_ < id.value && id.value <= last_sent_number_)
    sent_bytes_ -= slot.encoded.size();
  if (slot.encoded.capacity() > kMaxRetainedEncodingBytes) std::string().swap(slot.encoded);
  std::optional<ShardCall> call = std::exchange(slot.call, std::nullopt);
  while (first_number_ < next_number_ && !slots_[get_index(first_number_)].call) ++first_number_;
  return call;
}

void ShardCallQueue::write_call(uint64_t number, link::FrameWriter& writer) const {
  const auto& [call, encoded] = slots_[get_index(number)];
  if (call->kind == ShardCall::Kind::kQuery) {
    writer.append_gateway_message(link::QueryCall{number, encoded});
  } else {
    writer.append_gateway_message(link::Propose{encoded});
  }
}

std::optional<CallId> ShardCallQueue::find_expired_call(MonotonicTime submit_time) const {
  const ShardCall* call = find_call(CallId(first_number_));
  if (call == nullptr || call->submit_time > submit_time) return std::nullopt;
  return CallId(first_number_);
}

void ShardCallQueue::write_unsent_calls(link::FrameWriter& writer, size_t min_window_bytes) {
  last_sent_number_ = std::max(last_sent_number_, first_number_ - 1);
  while (has_unsent_calls() && !is_window_full()) {
    const size_t byte_count = slots_[get_index(last_sent_number_ + 1)].encoded.size();
    if ((sent_bytes_ > min_window_bytes || byte_count > kBulkCallBytes) && writer.is_congested())
      return;
    if (find_call(CallId(++last_sent_number_)) == nullptr) continue;
    write_call(last_sent_number_, writer);
    sent_bytes_ += byte_count;
  }
}

void ShardCallQueue::rewrite_call(CallId id, link::FrameWriter& writer) const {
  if (find_call(id) != nullptr && id.value <= last_sent_number_) write_call(id.value, writer);
}

void ShardCallQueue::mark_all_unsent() {
  last_sent_number_ = 0;
  last_applied_number_ = 0;
  sent_bytes_ = 0;
}

void ShardCallQueue::mark_applied(uint64_t number) {
  last_applied_number_ = std::max(last_applied_number_, first_number_ - 1);
  while (last_applied_number_ < number) {
    if (find_call(CallId(++last_applied_number_)) != nullptr)
      sent_bytes_ -= slots_[get_index(last_applied_number_)].encoded.size();
  }
}

}  // namespace subspace
