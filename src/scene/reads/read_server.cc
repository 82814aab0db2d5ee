#include "scene/reads/read_server.h"

#include <algorithm>

#include "common/path_counter.h"
#include "feed/run_format.h"
#include "model/store_outage.h"
#include "orbit/trajectory.h"

namespace subspace {
namespace {

using internal::ReadRequest;

constexpr size_t kMaxPendingReads = 16384;
constexpr size_t kMaxQueuedDefinitions = kMaxPendingReads / 2;
constexpr size_t kMaxAnswerBytes = size_t{2} << 20;
constexpr size_t kMaxQueuedAnswerBytes = size_t{64} << 20;
constexpr Duration kReadTimeout = 5s;
constexpr Duration kResumeDelay = 5ms;
// Definitions leave the read queue and the links to everything else.
constexpr size_t kMaxRunningDefinitions = 4;
constexpr size_t kIdleLinkBytes = size_t{256} << 10;

VersionQuery make_state_query(uint64_t vessel_id, int64_t time) {
  return {.vessel = VesselId(vessel_id), .interval = {UniverseTime(time), UniverseTime(time)}};
}

std::vector<ShardId> get_shards(const ReadRequest& request) {
  return std::vector<ShardId>(request.shards().begin(), request.shards().end());
}

ApproachQuery make_approach_query(const SolarSystem& system, const ReadRequest& request) {
  const v1::FindApproaches& search = request.approach_search().request();
  const UniverseTime time(request.time());
  const TimeInterval interval{time, time + Milliseconds(search.duration_ms()) + 1ms};
  const std::vector<Motion> path = decode_legs(request.approach_search().path());
  return {
      .vessel = VesselId(search.vessel_id()),
      .tubes = make_tubes(system, FlightPath{path.front(), std::span(path).subspan(1)}, interval),
      .interval = interval,
      .max_distance_m = static_cast<double>(search.max_distance_m()),
      .limit = std::max(search.limit(), 1U),
      .kind_mask = make_kind_mask(search.kinds()),
      .reader = PlayerId(request.reader_id())};
}

void set_search_cost(Duration cost, internal::ReadResponse& response) {
  response.set_search_cost_us(std::min<int64_t>(cost / 1us, UINT32_MAX));
}

size_t get_payload_bytes(const internal::ReadResponse& response) {
  size_t byte_count = response.versions().size();
  for (const std::string& frame : response.definition_frames()) byte_count += frame.size();
  return byte_count;
}

}  // namespace

ReadServer::ReadServer(FeedServerContext& context, DataLossCallback on_data_loss)
    : context_(context),
      on_data_loss_(std::move(on_data_loss)),
      resume_timer_(
          context.loop, [this] { resume_waiting_reads(); }, SchedulingClass::kRead),
      scope_(context.loop) {}

bool ReadServer::handle_request(Endpoint gateway, const ReadRequest& request) {
  if (request.shards().empty() || request.kind_case() == ReadRequest::KIND_NOT_SET) return false;
  const internal::ReadDefinitions& definitions = request.read_definitions();
  if (definitions.shards_size() != definitions.hashes_size()) return false;
  if (request.has_approach_search() && request.approach_search().path().legs().empty())
    return false;
  auto read = std::make_unique<Read>(Read{gateway, link_generations_[gateway.node], request,
                                          context_.loop.get_time() + kReadTimeout});
  ++context_.statistics.read_count;
  if (++pending_read_count_ > kMaxPendingReads) {
    finish_read(std::move(read), absl::UnavailableError("too many reads are pending"));
    return true;
  }
  if (definitions.is_best_effort()) {
    queue_definition_read(std::move(read));
    return true;
  }
  context_.replicas.pass_read_barrier(
      get_shards(request), scope_.guard([this, read = std::move(read)](bool has_passed) mutable {
        if (!has_passed)
          return finish_read(std::move(read), absl::UnavailableError("the read barrier failed"));
        const bool is_urgent = read->request.is_for_write();
        schedule_step(is_urgent,
                      [this, read = std::move(read)]() mutable { start_read(std::move(read)); });
      }));
  return true;
}

void ReadServer::schedule_step(bool is_urgent, Task step) {
  if (is_urgent) return scope_.post(std::move(step));
  context_.loop.start_class_timer(SchedulingClass::kRead, 0ms, scope_.guard(std::move(step)));
}

void ReadServer::start_read(ReadPtr read) {
  const ReadRequest& request = read->request;
  if (request.has_get_vessel()) return look_up_vessel(std::move(read));
  if (request.has_find_bodies()) return find_bodies(std::move(read));
  if (request.has_list_vessels()) return list_vessels(std::move(read));
  if (request.has_find_hosts_elsewhere()) return find_hosts_elsewhere(std::move(read));
  if (request.has_approach_search()) return find_approaches(std::move(read));
  if (request.has_list_versions()) return list_versions(std::move(read));
  queue_definition_read(std::move(read));
}

// An intent may belong to a write that the host already shows, so the answer waits for it. Intents
// recorded after the barrier are concurrent with the read.
void ReadServer::look_up_vessel(ReadPtr read) {
  const VersionQuery query =
      make_state_query(read->request.get_vessel().vessel_id(), read->request.time());
  const ReadableShard* replica =
      context_.replicas.find_replica(context_.replicas.get_vessel_shard(query.vessel));
  if (replica == nullptr) {
    return finish_read(std::move(read), absl::UnavailableError("the replica has closed"));
  }
  if (read->barrier_time == ClusterTime()) read->barrier_time = replica->get_log_time();
  if (replica->has_intent(query.vessel) && replica->get_resolved_time() <= read->barrier_time) {
    SUBSPACE_COUNT_PATH("look_up_awaited_intent");
    return await_intents(std::move(read));
  }
  read_range(std::move(read), query, [this](ReadPtr finished, const VersionRange& range) {
    add_versions(*finished, range.versions);
    finish_read(std::move(finished));
  });
}

void ReadServer::await_intents(ReadPtr read) {
  if (context_.loop.get_time() > read->deadline)
    return finish_read(std::move(read), absl::UnavailableError("the read timed out"));
  if (read->request.is_for_write()) {
    context_.loop.start_timer(kResumeDelay, scope_.guard([this, read = std::move(read)]() mutable {
      start_read(std::move(read));
    }));
    return;
  }
  reads_awaiting_intents_.push_back(std::move(read));
  if (!resume_timer_.is_running()) resume_timer_.start(kResumeDelay);
}

void ReadServer::find_bodies(ReadPtr read) {
  const auto& shards = read->request.shards();
  const bool is_first_attempt = read->barrier_time == ClusterTime();
  ClusterTime intent_time(std::numeric_limits<int64_t>::max());
  std::vector<VersionQuery> queries;
  for (const uint64_t id : read->request.find_bodies().vessel_ids()) {
    const ShardId shard = context_.replicas.get_vessel_shard(VesselId(id));
    if (std::find(shards.begin(), shards.end(), shard.value) == shards.end()) continue;
    const ReadableShard* replica = context_.replicas.find_replica(shard);
    if (replica == nullptr)
      return finish_read(std::move(read), absl::UnavailableError("the replica has closed"));
    if (is_first_attempt)
      read->barrier_time = std::max(read->barrier_time, replica->get_log_time());
    if (replica->has_intent(VesselId(id)))
      intent_time = std::min(intent_time, replica->get_resolved_time());
    queries.push_back(make_state_query(id, read->request.time()));
  }
  // A visitor's intent may be an undock after which its host has moved.
  if (intent_time <= read->barrier_time) return await_intents(std::move(read));
  auto on_read =
      [this, read = std::move(read)](const StatusOr<std::vector<VersionRange>>& ranges) mutable {
        if (!ranges.ok()) return finish_read(std::move(read), ranges.status());
        const UniverseTime time(read->request.time());
        for (const VersionRange& range : *ranges) {
          if (range.versions.empty() || range.versions.front()->is_removal()) continue;
          const Version& version = *range.versions.front();
          internal::VesselBody& entry = *read->answer.mutable_read()->add_bodies();
          entry.set_vessel_id(version.vessel.value);
          entry.set_host_id(version.attributes->get_host().value);
          if (version.attributes->is_docked())
            append_version_record(version, true, *read->answer.mutable_read()->mutable_versions());
          entry.set_body_id(
              locate(context_.history.get_solar_system(), version.get_path().get_motion(time), time)
                  .body.value);
        }
        finish_read(std::move(read));
      };
  context_.history.read_versions(queries, scope_.guard(std::move(on_read)));
}

// Like a look-up, it waits for the intents from before its barrier.
bool ReadServer::resolve_intents(ReadPtr& read) {
  const bool is_first_attempt = read->barrier_time == ClusterTime();
  ClusterTime resolved_time(std::numeric_limits<int64_t>::max());
  ClusterTime intent_time = resolved_time;
  for (const uint32_t shard : read->request.shards()) {
    const ReadableShard* replica = context_.replicas.find_replica(ShardId(shard));
    if (replica == nullptr) {
      finish_read(std::move(read), absl::UnavailableError("the replica has closed"));
      return false;
    }
    if (is_first_attempt)
      read->barrier_time = std::max(read->barrier_time, replica->get_log_time());
    resolved_time = std::min(resolved_time, replica->get_resolved_time());
    if (replica->has_intents()) intent_time = std::min(intent_time, replica->get_resolved_time());
  }
  const ClusterTime awaited_pair_time(read->request.awaited_pair_time());
  if (intent_time <= read->barrier_time ||
      (awaited_pair_time != ClusterTime() && resolved_time <= awaited_pair_time)) {
    await_intents(std::move(read));
    return false;
  }
  read->answer.mutable_read()->set_resolved_time(resolved_time.value);
  return true;
}

void ReadServer::find_hosts_elsewhere(ReadPtr read) {
  if (!resolve_intents(read)) return;
  const ReadRequest& request = read->request;
  for (const VesselId host :
       context_.history.find_hosts_elsewhere(BodyId(request.find_hosts_elsewhere().body_id()),
                                             UniverseTime(request.time()), get_shards(request))) {
    read->answer.mutable_read()->add_host_ids(host.value);
  }
  set_search_cost(kOrbitTestCost * read->answer.read().host_ids_size(),
                  *read->answer.mutable_read());
  finish_read(std::move(read));
}

void ReadServer::find_approaches(ReadPtr read) {
  if (!resolve_intents(read)) return;
  ApproachQuery query = make_approach_query(context_.history.get_solar_system(), read->request);
  std::vector<ShardId> shards = get_shards(read->request);
  auto on_done = [this, read = std::move(read)](const StatusOr<ApproachPage>& page) mutable {
    if (!page.ok()) return finish_read(std::move(read), page.status());
    internal::ReadResponse& response = *read->answer.mutable_read();
    for (const auto& [version, approach] : page->entries) {
      append_version_record(*version, true, *response.mutable_versions());
      v1::Approach& message = *response.add_approaches();
      message.set_time(approach.time.value);
      message.set_distance_m(approach.distance_m);
      message.set_relative_speed_m_s(approach.relative_speed_m_s);
    }
    set_search_cost(page->search_cost, response);
    finish_read(std::move(read));
  };
  context_.history.find_approaches(std::move(query), std::move(shards),
                                   scope_.guard(std::move(on_done)));
}

void ReadServer::list_vessels(ReadPtr read) {
  if (!resolve_intents(read)) return;
  const v1::ListVessels& request = read->request.list_vessels();
  ListingQuery query{.filter = BodyId(request.body_id()),
                     .time = UniverseTime(read->request.time()),
                     .after_vessel = VesselId(request.after_vessel_id()),
                     .limit = std::max(request.limit(), 1U),
                     .conditions = VesselFilter(request),
                     .reader = PlayerId(read->request.reader_id())};
  if (request.has_owner_id()) query.filter = PlayerId(request.owner_id());
  std::vector<ShardId> shards = get_shards(read->request);
  const auto& host_ids = read->request.skipped_host_ids();
  query.skipped_vessels = context_.history.find_visitors(
      std::vector<VesselId>(host_ids.begin(), host_ids.end()), query.time,
      ClusterTime(read->request.hosts_read_time()), shards);
  auto on_done = [this, read = std::move(read)](const StatusOr<ListingPage>& page) mutable {
    if (page.ok()) {
      const size_t count = add_versions(*read, page->versions);
      const VesselId next = count < page->versions.size() ? page->versions[count - 1]->vessel
                                                          : page->next_after_vessel;
      read->answer.mutable_read()->set_next_after_vessel_id(next.value);
      set_search_cost(page->search_cost, *read->answer.mutable_read());
    }
    finish_read(std::move(read), page.status());
  };
  context_.history.list_vessels(query, std::move(shards), scope_.guard(std::move(on_done)));
}

void ReadServer::list_versions(ReadPtr read) {
  const v1::ListVersions& request = read->request.list_versions();
  const VersionQuery query{.vessel = VesselId(request.vessel_id()),
                           .after_sequence = request.after_sequence(),
                           .limit = request.limit(),
                           .events_only = request.events_only()};
  read_range(std::move(read), query, [this](ReadPtr finished, const VersionRange& range) {
    const bool is_truncated = add_versions(*finished, range.versions) < range.versions.size();
    finished->answer.mutable_read()->set_has_more_versions(is_truncated || range.has_next());
    finish_read(std::move(finished));
  });
}

void ReadServer::read_range(ReadPtr read, const VersionQuery& query,
                            Callback<void(ReadPtr, const VersionRange&)> on_done) {
  if (const auto range = context_.history.find_versions_in_memory(query)) {
    return on_done(std::move(read), *range);
  }
  auto on_read = [this, read = std::move(read), on_done = std::move(on_done)](
                     const StatusOr<std::vector<VersionRange>>& ranges) mutable {
    if (!ranges.ok()) return finish_read(std::move(read), ranges.status());
    on_done(std::move(read), ranges->front());
  };
  context_.history.read_versions({query}, scope_.guard(std::move(on_read)));
}

void ReadServer::queue_definition_read(ReadPtr read) {
  if (definition_reads_.size() >= kMaxQueuedDefinitions) {
    return finish_read(std::move(read), absl::UnavailableError("too many definitions are queued"));
  }
  definition_reads_.push_back(std::move(read));
  start_definition_reads();
}

void ReadServer::start_definition_reads() {
  while (!definition_reads_.empty() && running_definition_count_ < kMaxRunningDefinitions) {
    ReadPtr read = std::move(definition_reads_.front());
    definition_reads_.pop_front();
    if (context_.loop.get_time() > read->deadline) {
      finish_read(std::move(read), absl::UnavailableError("the read timed out"));
      continue;
    }
    if (context_.network.get_queued_bytes(read->gateway) > kIdleLinkBytes) {
      definition_reads_.push_back(std::move(read));
      if (!resume_timer_.is_running()) resume_timer_.start(kResumeDelay);
      return;
    }
    ++running_definition_count_;
    const internal::ReadDefinitions& request = read->request.read_definitions();
    std::vector<DefinitionQuery> queries;
    for (int index = 0; index < request.hashes_size(); ++index)
      queries.push_back({ShardId(request.shards(index)), request.hashes(index)});
    const bool awaits_object_store = !request.is_best_effort();
    // A read that waits for the object store must not hold back local ones.
    const auto release_slot = [this] {
      --running_definition_count_;
      start_definition_reads();
    };
    auto on_done = [this,
                    read = std::move(read)](StatusOr<std::vector<std::string>> frames) mutable {
      if (!frames.ok()) return finish_read(std::move(read), frames.status());
      for (std::string& frame : *frames)
        read->answer.mutable_read()->add_definition_frames(std::move(frame));
      finish_read(std::move(read));
    };
    context_.history.read_definitions(std::move(queries), awaits_object_store,
                                      scope_.guard(std::move(on_done)), scope_.guard(release_slot));
  }
}

void ReadServer::resume_waiting_reads() {
  for (ReadPtr& read : std::exchange(reads_awaiting_intents_, {})) start_read(std::move(read));
  start_definition_reads();
}

size_t ReadServer::add_versions(Read& read, const std::vector<VersionPtr>& versions) {
  size_t count = 0;
  std::string& records = *read.answer.mutable_read()->mutable_versions();
  for (; count < versions.size() && records.size() < kMaxAnswerBytes; ++count) {
    append_version_record(*versions[count], true, records);
  }
  return count;
}

void ReadServer::finish_read(ReadPtr read, const Status& status) {
  // The gateway repeats a best-effort read for each definition, which finds the corrupt shard.
  if (absl::IsDataLoss(status) && !read->request.read_definitions().is_best_effort()) {
    for (const uint32_t shard : read->request.shards())
      on_data_loss_(read->gateway, ShardId(shard));
  }
  internal::ReadResponse& response = *read->answer.mutable_read();
  for (const uint32_t shard : read->request.shards()) {
    response.set_cleanup_floor(std::max(response.cleanup_floor(),
                                        context_.history.get_cleanup_floor(ShardId(shard)).value));
  }
  if (!status.ok() || queued_answer_bytes_[read->gateway] > kMaxQueuedAnswerBytes) {
    response.Clear();
    response.set_failure(status.ok() ? "too many answers are queued" : status.ToString());
    response.set_is_store_outage(is_store_outage(status));
  }
  response.set_read_id(read->request.read_id());
  const Endpoint gateway = read->gateway;
  queued_answer_bytes_[gateway] += get_payload_bytes(response);
  auto is_congested = [this, gateway] { return context_.is_link_busy(gateway); };
  PacedSendQueue& queue =
      answer_queues_.try_emplace(gateway, context_.loop, is_congested).first->second;
  const bool is_urgent = read->request.is_for_write();
  schedule_step(is_urgent, [this, &queue, read = std::move(read)]() mutable {
    queue.run_when_uncongested([this, read = std::move(read)] { send_answer(*read); });
  });
}

void ReadServer::send_answer(const Read& read) {
  --pending_read_count_;
  queued_answer_bytes_[read.gateway] -= get_payload_bytes(read.answer.read());
  // A restarted gateway reuses read ids.
  if (read.link_generation != link_generations_[read.gateway.node]) return;
  context_.network.send(read.gateway, Service::kFeedClient, read.answer);
}

}  // namespace subspace
