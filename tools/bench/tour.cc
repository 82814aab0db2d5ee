#include "bench/tour.h"

#include "bench/vessels.h"

namespace subspace::bench {
namespace {

constexpr Milliseconds kStopOffset = 1s;
constexpr Range kTimeBeforeBurnEndS{1, kMinRecordedBurn / kSecond - 1};
// Detail expires relative to the checkpoint that stored it.
constexpr Milliseconds kCheckpointMargin = 15s;
// Short, so that the server has little time to load a scene ahead of the landing.
constexpr Milliseconds kWarpDuration = 100ms;
// The lowest rate that suspends the view, and the highest allowed.
constexpr int64_t kMinWarpRate = 5;
constexpr int64_t kMaxWarpRate = 100'000;
constexpr Milliseconds kMaxTourLength = 10s * kMaxWarpRate;

}  // namespace

void Tour::start_tour() {
  if (session_.get_cohort().tour.write_count == 0) return;
  pilot_.run_when_ready(session_.get_time(), [this](MonotonicTime time) {
    v1::Sync sync;
    sync.set_subspace_name(session_.get_cohort().tour.event);
    pilot_.start_sync(std::move(sync), session_.get_time());
    pilot_.run_when_ready(time, [this](MonotonicTime) {
      select_stops();
      warp_to_next_stop();
    });
  });
}

void Tour::select_stops() {
  using enum RecordedWrite::Kind;
  add_stops(kBurnEnd, Counter::kTourBurnStops);
  add_stops(kDock, Counter::kTourDockStops);
  add_stops(kRemoval, Counter::kTourRemovalStops);
  std::ranges::sort(stops_, std::greater(), &Stop::time);
}

void Tour::add_stops(RecordedWrite::Kind kind, Counter counter) {
  const Client& client = session_.get_client();
  const Milliseconds min_age =
      Milliseconds(client.get_settings().exact_retention_ms()) + kCheckpointMargin;
  std::vector<RecordedWrite> writes = session_.get_meter().get_recorded_writes().list_writes(kind);
  std::erase_if(writes, [&](const RecordedWrite& write) {
    return write.time + min_age > session_.get_time() || write.stamp < client.get_time() ||
           write.stamp > client.get_time() + kMaxTourLength;
  });
  const size_t selected_count =
      std::min<size_t>(session_.get_cohort().tour.write_count, writes.size());
  for (size_t index = 0; index < selected_count; ++index) {
    const RecordedWrite& write = writes[index * writes.size() / selected_count];
    if (kind == RecordedWrite::Kind::kBurnEnd) {
      const double offset_s = session_.get_random().draw_uniform(kTimeBeforeBurnEndS);
      stops_.push_back({write.stamp - to_milliseconds(offset_s), write, counter});
    } else {
      stops_.push_back({write.stamp - kStopOffset, write, counter});
      stops_.push_back({write.stamp + kStopOffset, write, counter});
    }
  }
}

// The focus changes during the warp, so the station's scene is first read at the stop's time.
void Tour::warp_to_next_stop() {
  const UniverseTime time = session_.get_client().get_stamp();
  while (!stops_.empty() && stops_.back().time < time + kMinWarpRate * kWarpDuration) {
    stops_.pop_back();
  }
  if (stops_.empty()) return;
  const Stop stop = stops_.back();
  stops_.pop_back();
  const MonotonicTime now = session_.get_time();
  const Milliseconds jump = stop.time - time;
  pilot_.start_warp(std::min(jump / kWarpDuration, kMaxWarpRate), jump, 0ms, now);
  v1::SetFocus request;
  *request.mutable_focus() = make_focus(stop.write.station);
  session_.send_request(std::move(request), now);
  pilot_.run_when_ready(now,
                        [this, stop](MonotonicTime) { send_write(stop, session_.get_time()); });
}

// Before the recorded write it names the same vessel, and afterwards one of the bot's own.
void Tour::send_write(const Stop& stop, MonotonicTime time) {
  if (session_.get_client().get_time() >= stop.time) session_.get_meter().add_count(stop.counter);
  const std::span<const VesselId> untouched = session_.get_imported_vessels();
  VesselId vessel = stop.write.vessel;
  if (stop.time > stop.write.stamp) {
    vessel =
        own_write_count_ < untouched.size() ? untouched[own_write_count_++] : session_.get_ship();
  }
  v1::ChangeDefinition request;
  request.set_vessel_id(vessel.value);
  request.set_definition(
      draw_definition(session_.get_plan().scenario.universe, session_.get_random()));
  session_.send_request(std::move(request), time, [this, stop](const v1::Reply& reply) {
    if (!is_server_failure(reply)) check_reply(stop, reply);
    pilot_.run_when_ready(session_.get_time(), [this](MonotonicTime) { warp_to_next_stop(); });
  });
}

void Tour::check_reply(const Stop& stop, const v1::Reply& reply) {
  Meter& meter = session_.get_meter();
  if (stop.time > stop.write.stamp) {
    meter.add_count(reply.has_error() ? Counter::kTourUnexpectedReplies
                                      : Counter::kTourAcceptedWrites);
  } else if (reply.error().code() == v1::PARADOX) {
    meter.add_count(Counter::kTourParadoxes);
  } else if (!reply.has_error() || session_.get_client().get_time() < stop.write.stamp) {
    // A request that arrives after the recorded stamp is refused for lack of permission instead.
    meter.add_count(Counter::kTourUnexpectedReplies);
  }
}

}  // namespace subspace::bench
