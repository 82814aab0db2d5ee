#include "shard/clocks/event_table.h"

namespace subspace {
namespace {

constexpr size_t kMaxFormerCeilingCount = 64;

void record_change(const ShardContext& context, Event previous, Event& event) {
  event.set_time = context.now;
  if (!previous.is_ceiling || !event.is_ceiling) return;
  std::vector<FormerCeiling>& ceilings = event.former_ceilings;
  ceilings = std::move(previous.former_ceilings);
  if (previous.subspace == event.subspace) {
    event.set_time = previous.set_time;
    return;
  }
  std::erase_if(ceilings, [&](const FormerCeiling& ceiling) {
    return context.now - ceiling.end_time > Milliseconds(context.settings.warp_timeout_ms());
  });
  if (ceilings.size() >= kMaxFormerCeilingCount) ceilings.erase(ceilings.begin());
  ceilings.push_back({previous.subspace, previous.set_time, context.now});
}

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
    Event& event = events[request.name()];
    Event previous = std::exchange(event, {.subspace = subspace,
                                           .is_ceiling = request.is_ceiling(),
                                           .is_reference = request.is_reference()});
    if (context_.rules.records_event_changes) record_change(context_, std::move(previous), event);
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
