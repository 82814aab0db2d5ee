#include "simulation/event_consumer.h"

#include "simulation/random_choice.h"

namespace subspace {
namespace {

// Whether the changes of all events add up to the last one's cargo.
bool do_cargo_changes_add_up(const std::map<uint64_t, v1::VesselEvent>& events) {
  std::map<uint32_t, int64_t> balances;
  for (const auto& [sequence, event] : events) {
    for (const v1::CargoChange& change : event.cargo_changes()) {
      balances[change.good_id()] += change.quantity_change();
    }
  }
  const v1::VesselVersion& last = events.rbegin()->second.version();
  for (const v1::Goods& goods : last.attributes().cargo()) {
    if (last.write_kind() == v1::WRITE_KIND_REMOVE) break;
    balances[goods.good_id()] -= static_cast<int64_t>(goods.quantity());
  }
  return std::ranges::all_of(balances, [](const auto& entry) { return entry.second == 0; });
}

}  // namespace

EventConsumer::EventConsumer(RunContext& context, const World& world)
    : context_(context),
      world_(world),
      runtime_(context.cluster.make_client_runtime()),
      poll_timer_(runtime_.loop, [this] { read_page(); }) {
  read_page();
}

void EventConsumer::read_page() {
  if (client_ == nullptr || client_->is_closed()) {
    client_ =
        std::make_unique<Client>(runtime_.loop, runtime_.network, context_.make_client_options());
  }
  v1::ReadEvents request;
  request.set_cursor(cursor_);
  request.set_limit(choose_value(context_.get_random(), {0, 0, 1, 5}));
  client_->send(make_request(request), [this](const v1::Reply& reply) {
    const v1::EventPage& page = reply.operator_result().events();
    if (!reply.has_error()) accept_page(page);
    // The long pause lets checkpoints and expiry overtake the cursor.
    poll_timer_.start(
        page.has_more() ? 0ms : choose_value(context_.get_random(), {100ms, 100ms, 3000ms}));
  });
}

void EventConsumer::accept_page(const v1::EventPage& page) {
  cursor_ = page.next_cursor();
  ++context_.result.counts["acknowledged.operator_read_events"];
  expired_count_ += page.expired_count();
  final_page_count_ += !page.has_more() && page.unavailable_shard_count() == 0;
  for (const v1::VesselEvent& event : page.events()) {
    const v1::VesselVersion& version = event.version();
    auto& events = events_[VesselId(version.vessel_id())];
    if (version.real_time_ms() == 0 || events.lower_bound(version.sequence()) != events.end()) {
      context_.add_failure("event stream: repeated, out of order or without a real time: " +
                           event.ShortDebugString());
    }
    events[version.sequence()] = event;
  }
}

void EventConsumer::check_stream() {
  // The first of the two pages may have been requested before the last write.
  const auto has_caught_up = [&, count = final_page_count_] {
    return final_page_count_ >= count + 2;
  };
  if (!context_.simulation.run_until(has_caught_up, 60s)) {
    return context_.add_failure("event stream: the consumer has not caught up after 60 s");
  }
  context_.result.counts["client.expired_events"] += expired_count_;
  if (expired_count_ != 0 && !context_.config.cluster.settings.has_event_retention_ms()) {
    context_.add_failure(fmt::format("event stream: {} events expired early", expired_count_));
  }
  for (const auto& [id, vessel] : world_.get_vessels()) events_.try_emplace(id);
  for (const auto& [vessel, events] : events_) check_vessel(vessel);
  client_.reset();
  poll_timer_.stop();
}

void EventConsumer::check_vessel(VesselId vessel) {
  const std::map<uint64_t, v1::VesselEvent>& events = events_.at(vessel);
  const bool is_complete = !context_.config.cluster.settings.has_event_retention_ms();
  if (is_complete && (!events.contains(1) || !do_cargo_changes_add_up(events))) {
    context_.add_failure(
        fmt::format("event stream: vessel {} lacks its launch or a change of cargo", vessel));
  }
  v1::ListVersions listing;
  listing.set_vessel_id(vessel.value);
  listing.set_events_only(true);
  listing.set_includes_real_time(true);
  for (bool has_more = true; has_more;) {
    std::optional<v1::Reply> reply;
    client_->send(make_request(listing), [&reply](const v1::Reply& result) { reply = result; });
    SUBSPACE_CHECK(context_.simulation.run_until([&] { return reply.has_value(); }, 10min));
    if (reply->has_error())
      return context_.add_failure("event stream: " + reply->ShortDebugString());
    for (v1::VesselVersion version : reply->operator_result().versions()) {
      listing.set_after_sequence(version.sequence());
      version.mutable_state()->clear_payload();
      const auto event = events.find(version.sequence());
      if (event == events.end() && !is_complete) continue;
      ++context_.result.counts["checked.streamed_events"];
      if (event == events.end() ||
          event->second.version().SerializeAsString() != version.SerializeAsString()) {
        context_.add_failure("event stream: missing or different: " + version.ShortDebugString());
      }
    }
    has_more = reply->operator_result().has_more_versions();
  }
}

}  // namespace subspace
