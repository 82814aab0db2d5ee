#include "gateway/reads/host_reader.h"

#include "common/slot.h"
#include "model/version.h"
#include "shard/requests/request_kinds.h"

namespace subspace {
namespace {

constexpr Duration kPollInterval = 5ms;
// Each check scans the unanswered calls to the player's shard.
constexpr size_t kMaxChecksPerPoll = 4;
constexpr size_t kMaxRunningCountPerShard = 4;

StationReading make_station_reading(const v1::VesselVersion& station, uint32_t offer_id,
                                    UniverseTime time) {
  StationReading reading{station.sequence(), VesselId(station.vessel_id()),
                         decode_motion_at(station, time), std::nullopt};
  for (const v1::Offer& offer : station.attributes().vendor_offers()) {
    if (offer.offer_id() == offer_id) reading.offer = offer;
  }
  return reading;
}

}  // namespace

HostReader::HostReader(GatewayContext& context, const PlayerLink& link)
    : context_(context),
      link_(link),
      poll_timer_(context.loop, [this] { poll_waiting_reads(); }),
      tasks_(context.loop) {}

void HostReader::add_request(const v1::Request& request) {
  ++unanswered_count_;
  add_read({request.request_id(),
            Step::kVessel,
            get_named_vessels(request).vessel.id,
            VesselId(request.purchase().station_id()),
            request.purchase().offer().offer_id(),
            {}});
}

void HostReader::finish_read(VesselRead read, UniverseTime time, const v1::Reply& reply) {
  const v1::VesselVersion& version = reply.vessel().version();
  const VesselId host(version.attributes().host_id());
  HostReading& reading = read.reading;
  const auto read_next = [&](Step step, VesselId vessel) {
    read.step = step;
    read.vessel = vessel;
    add_read(std::move(read));
  };
  switch (read.step) {
    case Step::kVessel:
      if (host != VesselId()) return read_next(Step::kHost, host);
      if (reply.has_vessel() && read.station != VesselId())
        return read_next(Step::kStation, read.station);
      break;
    case Step::kHost:
      // A host that is docked itself has no position; the vessel has left it since the first step.
      if (!reply.has_vessel() || host != VesselId()) break;
      reading.host = read.vessel;
      reading.motion = decode_motion_at(version, time);
      reading.time = time;
      if (read.station != VesselId()) return read_next(Step::kStation, read.station);
      break;
    case Step::kStation:
      if (!reply.has_vessel() && reply.error().code() != v1::NOT_FOUND) break;
      reading.time = time;
      reading.station = make_station_reading(version, read.offer_id, time);
      if (host != VesselId()) return read_next(Step::kStationHost, host);
      break;
    case Step::kStationHost:
      reading.station->carrier = read.vessel;
      reading.station->carrier_motion = decode_motion_at(version, time);
      if (!reply.has_vessel() || host != VesselId()) reading.station.reset();
      break;
  }
  link_.submit_host_reading(read.request_id, read.is_time_in_warp ? HostReading() : reading);
  --unanswered_count_;
}

void HostReader::add_read(VesselRead read) {
  if (link_.has_earlier_write(read.request_id, read.vessel)) {
    waiting_reads_.emplace(std::pair(read.vessel, read.request_id), std::move(read));
    if (!poll_timer_.is_running()) poll_timer_.start(kPollInterval);
    return;
  }
  const ShardId shard = get_shard(get_slot(read.vessel), context_.settings.shard_count());
  queues_.try_emplace(shard, kMaxRunningCountPerShard)
      .first->second.add_item(std::move(read), context_.loop.get_time());
  start_reads(shard);
}

void HostReader::start_reads(ShardId shard) {
  const MonotonicTime start_time = context_.loop.get_time();
  // A read that finishes at once may erase the queue.
  for (auto queue = queues_.find(shard); queue != queues_.end(); queue = queues_.find(shard)) {
    if (queue->second.count_startable_items(start_time) == 0) {
      if (queue->second.is_idle()) queues_.erase(queue);
      return;
    }
    auto [read, permit] = queue->second.start_item(start_time);
    // The link's log time may precede writes that other shards have acknowledged. The cluster clock
    // does not, and the entry that carries the reading is no earlier than it.
    const ClusterTime now = context_.clock.get_time();
    const Clock& clock = link_.get_clock();
    if (!read.reading.time) {
      read.reading.subspace = clock.get_subspace(now);
      read.is_time_in_warp = clock.is_warping(now);
    }
    const UniverseTime time = read.reading.time.value_or(clock.get_time(now));
    const VesselId vessel = read.vessel;
    auto on_reply = [this, shard, time, permit = permit,
                     read = std::move(read)](const v1::Reply& reply) mutable {
      queues_.at(shard).finish_item(permit);
      finish_read(std::move(read), time, reply);
      start_reads(shard);
    };
    context_.views.get_vessel_for_write(vessel, time, tasks_.guard(std::move(on_reply)));
  }
}

// It takes the vessels in turn. While the first read of a vessel waits, so do the others.
void HostReader::poll_waiting_reads() {
  for (size_t count = std::min(waiting_reads_.size(), kMaxChecksPerPoll); count > 0; --count) {
    auto next = waiting_reads_.upper_bound({last_polled_vessel_, UINT64_MAX});
    if (next == waiting_reads_.end()) next = waiting_reads_.begin();
    last_polled_vessel_ = next->second.vessel;
    add_read(std::move(waiting_reads_.extract(next).mapped()));
  }
  if (!waiting_reads_.empty()) poll_timer_.start(kPollInterval);
}

}  // namespace subspace
