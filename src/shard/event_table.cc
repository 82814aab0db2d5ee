#include "shard/event_table.h"

namespace subspace {
namespace {

constexpr int64_t kMaxRepetitionDelayMs = 60'000;

}  // namespace

EventTable::EventTable(const ShardContext& context, RecordSet& records)
    : context_(context), events_(records, RecordKind::kEvents) {}

Refusal EventTable::set_event(const v1::SetEvent& request, ClusterTime receive_time,
                              v1::OperatorResult& result) {
  EventsByName& events = events_.get_mutable();
  if (request.subspace_case() == v1::SetEvent::SUBSPACE_NOT_SET) {
    events.erase(request.name());
  } else if (events.size() >= kMaxEventCount && !events.contains(request.name())) {
    return make_error(v1::LIMIT_EXCEEDED, "event count {} exceeds the limit {}", events.size() + 1,
                      kMaxEventCount);
  } else {
    const SubspaceId subspace = request.has_time()
                                    ? get_subspace_at(UniverseTime(request.time()), receive_time)
                                    : SubspaceId(request.subspace_id());
    if (request.is_reference()) {
      for (auto& [name, event] : events) event.is_reference = false;
    }
    // Repeating a `time` lowers the subspace by the elapsed time, and is still the same ceiling.
    const Event previous = events[request.name()];
    const bool is_same_ceiling = previous.is_ceiling && subspace <= previous.subspace &&
                                 previous.subspace.value - subspace.value <= kMaxRepetitionDelayMs;
    const ClusterTime set_time = is_same_ceiling ? previous.set_time : context_.now;
    events[request.name()] = {.subspace = subspace,
                              .is_ceiling = request.is_ceiling(),
                              .is_reference = request.is_reference(),
                              .set_time = context_.rules_version >= 3 ? set_time : ClusterTime()};
    v1::Subspace& entry = *result.mutable_subspaces()->add_subspaces();
    entry.set_subspace_id(subspace.value);
    entry.set_time(get_subspace_time(subspace, context_.now).value);
    entry.set_name(request.name());
    entry.set_is_ceiling(request.is_ceiling());
    entry.set_is_reference(request.is_reference());
  }
  if (context_.listener != nullptr) context_.listener->on_events_changed();
  return std::nullopt;
}

}  // namespace subspace
