#include "gateway/reads/host_reader.h"

#include "common/slot.h"
#include "model/version.h"

namespace subspace {
namespace {

constexpr Duration kPollInterval = 5ms;
// Each check scans the unanswered calls to the player's shard.
constexpr size_t kMaxChecksPerPoll = 4;
constexpr size_t kMaxRunningCountPerShard = 4;

}  // namespace

HostReader::HostReader(GatewayContext& context, const PlayerLink& link)
    : context_(context),
      link_(link),
      poll_timer_(context.loop, [this] { poll_waiting_reads(); }),
      tasks_(context.loop) {}

void HostReader::add_request(const v1::Request& request) {
  const uint64_t request_id = request.request_id();
  ++unanswered_count_;
  const auto on_host = [this, request_id](SubspaceId subspace, const v1::VesselRecord& record) {
    const UniverseTime time(record.time());
    HostReading reading{subspace, VesselId(record.version().vessel_id()),
                        decode_motion_at(record.version(), time)};
    if (record.has_version()) reading.time = time;
    link_.submit_host_reading(request_id, reading);
    --unanswered_count_;
  };
  add_read({request_id, VesselId(request.detach().visitor_id()),
            [this, request_id, on_host](SubspaceId subspace, const v1::VesselRecord& record) {
              const VesselId host(record.version().attributes().host_id());
              if (host == VesselId()) return on_host(subspace, {});
              add_read({request_id, host, on_host});
            }});
}

void HostReader::add_read(VesselRead read) {
  if (link_.has_earlier_write(read.request_id, read.vessel)) {
    waiting_reads_.push_back(std::move(read));
    if (!poll_timer_.is_running()) poll_timer_.start(kPollInterval);
    return;
  }
  const ShardId shard = get_shard(get_slot(read.vessel), context_.settings.shard_count());
  queues_[shard].reads.push_back(std::move(read));
  start_reads(shard);
}

void HostReader::start_reads(ShardId shard) {
  ShardQueue& queue = queues_[shard];
  while (queue.running_count < kMaxRunningCountPerShard && !queue.reads.empty()) {
    VesselRead read = std::move(queue.reads.front());
    queue.reads.pop_front();
    ++queue.running_count;
    // The link's log time may precede writes that other shards have acknowledged. The cluster clock
    // does not, and the entry that carries the reading is no earlier than it.
    const ClusterTime now = context_.clock.get_time();
    const Clock& clock = link_.get_clock();
    auto on_reply = [this, shard, subspace = clock.get_subspace(now),
                     on_done = std::move(read.on_done)](const v1::Reply& reply) mutable {
      --queues_[shard].running_count;
      on_done(subspace, reply.vessel());
      start_reads(shard);
    };
    context_.views.get_vessel_for_write(read.vessel, clock.get_time(now),
                                        tasks_.guard(std::move(on_reply)));
  }
  if (queue.running_count == 0) queues_.erase(shard);
}

void HostReader::poll_waiting_reads() {
  for (size_t count = std::min(waiting_reads_.size(), kMaxChecksPerPoll); count > 0; --count) {
    VesselRead read = std::move(waiting_reads_.front());
    waiting_reads_.pop_front();
    add_read(std::move(read));
  }
  if (!waiting_reads_.empty()) poll_timer_.start(kPollInterval);
}

}  // namespace subspace
