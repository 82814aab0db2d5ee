#include "gateway/read_queue.h"

#include "gateway/host_reader.h"
#include "gateway/joined_channels.h"
#include "model/reply.h"

namespace subspace {

void ReadQueue::add_request(const v1::Request& request) {
  (request.has_get_definition() ? definitions_ : reads_)
      .waiting.push_back(
          {request.request_id(), std::bind_front(&ReadQueue::start_read, this, request)});
  resume_reads();
}

void ReadQueue::add_provisional_refusal(uint64_t request_id, const v1::Error& error) {
  reads_.waiting.push_back(
      {request_id, std::bind_front(&ViewService::finalize_refusal, &context_.views, error)});
  resume_reads();
}

void ReadQueue::add_host_read(const v1::Request& request) {
  const auto start = [this, request_id = request.request_id(),
                      visitor = VesselId(request.detach().visitor_id())](ReplyCallback on_reply) {
    read_host(context_.views, visitor, link_.get_clock(), link_.get_log_time(),
              tasks_.guard([this, request_id,
                            on_done = std::move(on_reply)](const HostReading& reading) mutable {
                link_.submit_host_reading(request_id, reading);
                on_done({});
              }));
  };
  reads_.waiting.push_back({0, start});
  resume_reads();
}

void ReadQueue::resume_reads() {
  if (reads_.waiting.empty() && definitions_.waiting.empty()) return;
  if (!std::exchange(is_start_posted_, true)) tasks_.post([this] { start_reads(); });
}

void ReadQueue::start_reads() {
  is_start_posted_ = false;
  for (Lane* lane : {&reads_, &definitions_}) {
    while (!lane->waiting.empty() && lane->running_count < lane->max_running_count &&
           !connection_.is_congested()) {
      Read read = std::move(lane->waiting.front());
      lane->waiting.pop_front();
      ++lane->running_count;
      auto on_reply = [this, lane, request_id = read.request_id,
                       start_time = context_.loop.get_time()](const v1::Reply& reply) {
        --lane->running_count;
        context_.statistics.read.add_sample(context_.loop.get_time() - start_time);
        if (request_id != 0) send_reply_(request_id, reply);
        resume_reads();
      };
      read.start(tasks_.guard(on_reply));
    }
  }
}

void ReadQueue::start_read(const v1::Request& request, ReplyCallback on_reply) {
  const UniverseTime time = link_.get_time();
  switch (request.kind_case()) {
    case v1::Request::kGetPlayerClock:
      return context_.shards.read_player_clock(PlayerId(request.get_player_clock().player_id()),
                                               std::move(on_reply));
    case v1::Request::kListSubspaces:
      return on_reply(list_subspaces(request.list_subspaces()));
    case v1::Request::kGetVessel:
      return context_.views.get_vessel(VesselId(request.get_vessel().vessel_id()), time,
                                       std::move(on_reply));
    case v1::Request::kListVessels:
      return context_.views.list_vessels(request.list_vessels(), time, std::move(on_reply));
    case v1::Request::kGetDefinition:
      return context_.views.get_definition(VesselId(request.get_definition().vessel_id()), time,
                                           std::move(on_reply));
    default:
      SUBSPACE_CHECK(request.has_read_chat());
      if (const Refusal refusal =
              check_channel_access(player_, link_, request.read_chat().channel())) {
        return on_reply(make_error_reply(*refusal));
      }
      return context_.shards.read_chat(request.read_chat(), std::move(on_reply));
  }
}

v1::Reply ReadQueue::list_subspaces(const v1::ListSubspaces& request) const {
  if (!context_.shards.is_directory_current()) {
    return make_error_reply(make_error(
        v1::UNAVAILABLE, "a shard is unreachable, so the subspace directory is over 1 s old"));
  }
  v1::Reply reply;
  *reply.mutable_subspaces() = context_.directory.list_subspaces(
      request, context_.settings.max_page_size(), link_.get_log_time());
  return reply;
}

}  // namespace subspace
