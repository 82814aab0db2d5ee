#include "shard_link/call_queue.h"

namespace subspace {
namespace {

void write_call(uint64_t number, const ShardCall& call, link::FrameWriter& writer) {
  if (call.kind == ShardCall::Kind::kQuery) {
    writer.append_gateway_message(link::QueryCall{number, call.encoded});
  } else {
    writer.append_gateway_message(link::Propose{call.encoded});
  }
}

}  // namespace

CallId ShardCallQueue::add_call(ShardCall call) {
  calls_.emplace_hint(calls_.end(), next_number_, std::move(call));
  return CallId(next_number_++);
}

const ShardCall* ShardCallQueue::find_call(CallId id) const {
  const auto entry = calls_.find(id.value);
  return entry == calls_.end() ? nullptr : &entry->second;
}

std::optional<ShardCall> ShardCallQueue::take_call(CallId id) {
  auto entry = calls_.extract(id.value);
  if (!entry) return std::nullopt;
  if (id.value <= last_sent_number_) sent_bytes_ -= entry.mapped().encoded.size();
  return std::move(entry.mapped());
}

std::optional<CallId> ShardCallQueue::find_expired_call(MonotonicTime now) const {
  if (calls_.empty() || calls_.begin()->second.deadline > now) return std::nullopt;
  return CallId(calls_.begin()->first);
}

void ShardCallQueue::write_unsent_calls(link::FrameWriter& writer) {
  for (auto entry = calls_.upper_bound(last_sent_number_);
       entry != calls_.end() && sent_bytes_ < kWindowBytes; ++entry) {
    write_call(entry->first, entry->second, writer);
    last_sent_number_ = entry->first;
    sent_bytes_ += entry->second.encoded.size();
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
