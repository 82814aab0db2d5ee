#include "gateway/host_reader.h"

#include "model/version.h"

namespace subspace {
namespace {

constexpr Duration kPollInterval = 5ms;
constexpr size_t kMaxRunningCount = 4;

}  // namespace

HostReader::HostReader(GatewayContext& context, const PlayerLink& link)
    : context_(context),
      link_(link),
      poll_timer_(context.loop, [this] { resume_reads(); }),
      tasks_(context.loop) {}

void HostReader::add_request(const v1::Request& request) {
  queued_detaches_.push_back({request.request_id(), VesselId(request.detach().visitor_id())});
  start_detaches();
}

void HostReader::start_detaches() {
  while (running_count_ < kMaxRunningCount && !queued_detaches_.empty()) {
    const QueuedDetach detach = queued_detaches_.front();
    queued_detaches_.pop_front();
    ++running_count_;
    read_host(detach.request_id, detach.visitor);
  }
}

void HostReader::read_host(uint64_t request_id, VesselId visitor) {
  const auto on_host = [this, request_id](SubspaceId subspace, const v1::VesselRecord& record) {
    const Version host = decode_version(record.version());
    HostReading reading{subspace, host.vessel, host.motion};
    if (record.has_version()) reading.time = UniverseTime(record.time());
    link_.submit_host_reading(request_id, reading);
    --running_count_;
    tasks_.post([this] { start_detaches(); });
  };
  start_read({request_id, visitor,
              [this, request_id, on_host](SubspaceId subspace, const v1::VesselRecord& record) {
                const VesselId host(record.version().attributes().host_id());
                if (host == VesselId()) return on_host(subspace, {});
                start_read({request_id, host, on_host});
              }});
}

void HostReader::start_read(VesselRead read) {
  if (link_.has_earlier_write(read.request_id, read.vessel)) {
    waiting_reads_.push_back(std::move(read));
    if (!poll_timer_.is_running()) poll_timer_.start(kPollInterval);
    return;
  }
  // The link's log time may precede writes that other shards have acknowledged. The cluster clock
  // does not, and the entry that carries the reading is no earlier than it.
  const ClusterTime now = context_.clock.get_time();
  const Clock& clock = link_.get_clock();
  context_.views.get_vessel_for_write(
      read.vessel, clock.get_time(now),
      tasks_.guard([subspace = clock.get_subspace(now), on_done = std::move(read.on_done)](
                       const v1::Reply& reply) mutable { on_done(subspace, reply.vessel()); }));
}

void HostReader::resume_reads() {
  for (VesselRead& read : std::exchange(waiting_reads_, {})) start_read(std::move(read));
}

}  // namespace subspace
