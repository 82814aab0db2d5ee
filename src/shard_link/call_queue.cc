#include "shard_link/call_queue.h"

#include "common/prefetch.h"

namespace subspace {
namespace {

constexpr size_t kPrefetchDistance = 4;

void write_call(uint64_t number, const ShardCall& call, link::FrameWriter& writer) {
  if (call.kind == ShardCall::Kind::kQuery) {
    writer.append_gateway_message(link::QueryCall{number, call.encoded});
  } else {
    writer.append_gateway_message(link::Propose{call.encoded});
  }
}

}  // namespace

CallId ShardCallQueue::add_call(ShardCall&& call) {
  calls_.emplace_back(std::move(call));
  return CallId(get_next_number() - 1);
}

const ShardCall* ShardCallQueue::find_call(CallId id) const {
  if (id.value < first_number_ || id.value >= get_next_number()) return nullptr;
  const std::optional<ShardCall>& call = calls_[id.value - first_number_];
  return call ? &*call : nullptr;
}

std::optional<ShardCall> ShardCallQueue::take_call(CallId id) {
  const ShardCall* found = find_call(id);
  if (found == nullptr) return std::nullopt;
  if (id.value <= last_sent_number_) sent_bytes_ -= found->encoded.size();
  std::optional<ShardCall> call = std::exchange(calls_[id.value - first_number_], std::nullopt);
  for (; !calls_.empty() && !calls_.front(); ++first_number_) calls_.pop_front();
  // Replies mostly arrive in order, and freeing an encoding writes to its first bytes.
  if (calls_.size() > 2 * kPrefetchDistance) prefetch_object(&calls_[2 * kPrefetchDistance]);
  if (const ShardCall* next = find_call(CallId(first_number_ + kPrefetchDistance))) {
    prefetch_bytes(next->encoded.data(), 1);
  }
  return call;
}

std::optional<CallId> ShardCallQueue::find_expired_call(MonotonicTime submit_time) const {
  const ShardCall* call = find_call(CallId(first_number_));
  if (call == nullptr || call->submit_time > submit_time) return std::nullopt;
  return CallId(first_number_);
}

void ShardCallQueue::write_unsent_calls(link::FrameWriter& writer, size_t min_window_bytes) {
  last_sent_number_ = std::max(last_sent_number_, first_number_ - 1);
  while (has_unsent_calls() && sent_bytes_ < kWindowBytes) {
    if (sent_bytes_ > min_window_bytes && writer.is_congested()) return;
    const ShardCall* call = find_call(CallId(++last_sent_number_));
    if (call == nullptr) continue;
    write_call(last_sent_number_, *call, writer);
    sent_bytes_ += call->encoded.size();
  }
}

void ShardCallQueue::rewrite_call(CallId id, link::FrameWriter& writer) const {
  const ShardCall* call = find_call(id);
  if (call != nullptr && id.value <= last_sent_number_) write_call(id.value, *call, writer);
}

void ShardCallQueue::mark_all_unsent() {
  last_sent_number_ = 0;
  sent_bytes_ = 0;
}

}  // namespace subspace
