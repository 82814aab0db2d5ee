#include "gateway/reads/read_queue.h"

#include <algorithm>
#include <functional>

#include "gateway/admission/cpu_costs.h"
#include "gateway/admission/reply_sizes.h"
#include "model/history_errors.h"
#include "model/reply.h"

namespace subspace {
namespace {

constexpr UniverseTime kEarliestStamp(std::numeric_limits<int64_t>::min());

// Any other code than the recorded one would give the request a second outcome.
v1::Reply make_retry_reply(const v1::Error& failure) {
  return make_error_reply(make_error(
      v1::OUTCOME_UNKNOWN, "the details of the refusal were not read: {}", failure.message()));
}

v1::Reply make_expiry_reply(const v1::Error& failure) {
  return make_error_reply(
      make_error(v1::UNAVAILABLE, "the read has waited too long: {}", failure.message()));
}

ReplyCallback request_retry_on_failure(ReplyCallback on_reply) {
  return [on_reply = std::move(on_reply)](const v1::Reply& reply) mutable {
    on_reply(reply.error().code() == v1::UNAVAILABLE ? make_retry_reply(reply.error()) : reply);
  };
}

}  // namespace

ReadQueue::ReadQueue(GatewayContext& context, const ClientConnection& connection, PlayerId player,
                     PlayerLink& link, AccountBudgets& budgets, ReplySink send_reply)
    : context_(context),
      connection_(connection),
      player_(player),
      link_(link),
      budgets_(budgets),
      send_reply_(std::move(send_reply)),
      page_reservation_(context.buffers),
      channel_access_(context, player, link),
      start_timer_(
          context.loop, [this] { start_reads(); }, SchedulingClass::kRead),
      tasks_(context.loop) {}

ReadQueue::~ReadQueue() {
  if (page_reservation_.has_started_read()) budgets_.charge_cpu_time(kAbandonedPageCost);
}

void ReadQueue::add_request(const v1::Request& request) {
  if (request.has_list_vessels() || request.has_find_approaches() || request.has_read_chat()) {
    return add_read(pages_, request.request_id(),
                    std::bind_front(&ReadQueue::start_page_read, this, request));
  }
  add_read(request.has_get_definition() ? definitions_ : lookups_, request.request_id(),
           std::bind_front(&ReadQueue::start_read, this, request));
}

void ReadQueue::add_view_request(const v1::Request& request, const Viewer& viewer) {
  add_read(definitions_, request.request_id(),
           [this, &viewer, batch = request.get_view_definitions()](ReplyCallback on_reply) {
             definition_read_ =
                 std::make_unique<DefinitionRead>(context_, budgets_, std::move(on_reply));
             definition_read_->read_from_view(batch, viewer);
           });
}

void ReadQueue::add_provisional_refusal(uint64_t request_id, const v1::Error& error) {
  add_read(write_completions_, request_id, [this, error](ReplyCallback on_reply) {
    context_.views.finalize_refusal(error, request_retry_on_failure(std::move(on_reply)));
  });
}

void ReadQueue::add_stale_refusal(uint64_t request_id, const v1::Error& error) {
  add_read(write_completions_, request_id, [this, error](ReplyCallback on_reply) {
    auto on_version = [error, on_reply = std::move(on_reply)](const v1::Reply& reply) mutable {
      const v1::VesselVersion& version =
          reply.has_error() ? reply.error().current_version() : reply.vessel().version();
      if (version.sequence() == 0) return on_reply(make_retry_reply(reply.error()));
      v1::Reply refusal = make_error_reply(error);
      *refusal.mutable_error()->mutable_current_version() = version;
      on_reply(refusal);
    };
    read_current_version(VesselId(error.vessel_id()), std::move(on_version));
  });
}

// Of a removed vessel that is its removal, which comes in the STALE of a write that precedes it.
void ReadQueue::read_current_version(VesselId vessel, ReplyCallback on_reply) {
  const UniverseTime time = link_.get_time();
  auto on_read = [this, vessel, time,
                  on_reply = std::move(on_reply)](const v1::Reply& reply) mutable {
    if (reply.error().code() != v1::NOT_FOUND) return on_reply(reply);
    context_.views.finalize_refusal(make_provisional_error(vessel, kEarliestStamp, time),
                                    std::move(on_reply));
  };
  context_.views.get_vessel_for_write(vessel, time, tasks_.guard(std::move(on_read)));
}

void ReadQueue::add_read(Lane& lane, uint64_t request_id, Callback<void(ReplyCallback)> start) {
  ++unanswered_count_;
  lane.reads.add_item({request_id, std::move(start)}, context_.loop.get_time());
  schedule_reads();
}

// Restarting a timer that is due would move it to the end of its class's queue.
void ReadQueue::schedule_reads() {
  if (!std::exchange(is_start_due_, true)) start_timer_.start(Duration::zero());
}

void ReadQueue::start_reads() {
  is_start_due_ = false;
  if (!definitions_.reads.has_running_items()) definition_read_.reset();
  Duration delay = Duration::max();
  for (Lane* lane : {&write_completions_, &lookups_, &pages_, &definitions_}) {
    delay = std::min(delay, start_lane(*lane));
  }
  if (delay != Duration::max() && !is_start_due_) start_timer_.start(delay);
}

Duration ReadQueue::start_lane(Lane& lane) {
  const MonotonicTime now = context_.loop.get_time();
  const Milliseconds timeout(context_.settings.request_timeout_ms());
  // A read may finish at once, and this task must stay short.
  for (size_t count = lane.reads.count_startable_items(now); count > 0; --count) {
    if (connection_.is_congested()) {
      is_awaiting_client_ = true;
      break;
    }
    const Duration delay = lane.cpu_use ? budgets_.get_cpu_delay(*lane.cpu_use) : 0s;
    if (delay > 0s) {
      if (now + delay < lane.reads.get_oldest_arrival_time() + timeout) return delay;
      finish_read(lane.reads.take_oldest_item().request_id,
                  make_error_reply(budgets_.make_cpu_refusal(delay)));
      continue;
    }
    auto [read, permit] = lane.reads.start_item(now);
    read.start(tasks_.guard(
        [this, &lane, permit = permit, id = read.request_id, now](const v1::Reply& reply) {
          context_.statistics.read.add_sample(context_.loop.get_time() - now);
          // A DefinitionRead charges in advance.
          if (&lane != &definitions_) budgets_.charge_cpu_time(estimate_read_cost(reply));
          lane.reads.finish_item(permit);
          finish_read(id, reply);
        }));
  }
  return Duration::max();
}

void ReadQueue::finish_read(uint64_t request_id, const v1::Reply& reply) {
  --unanswered_count_;
  if (!pages_.reads.has_running_items()) page_reservation_.set_bytes(0);
  // A read keeps the time at which it started, and the cleanup floor follows the player's.
  const bool has_expired = reply.error().code() == v1::TARGET_IN_PAST;
  send_reply_(request_id, has_expired ? make_expiry_reply(reply.error()) : reply);
  schedule_reads();
}

void ReadQueue::start_page_read(const v1::Request& request, ReplyCallback on_reply) {
  const auto on_page = [this, on_accepted = std::make_shared<ReplyCallback>(std::move(on_reply))](
                           const v1::Reply& page) {
    if (!page_reservation_.accept_reply(page.has_error() ? 0 : page.ByteSizeLong()))
      return page_reservation_.repeat_read(context_.loop.get_time());
    (*on_accepted)(page);
  };
  page_reservation_.run_when_granted(
      get_max_page_bytes(context_.settings, request), context_.loop.get_time(),
      [this, request, on_page] { start_read(request, tasks_.guard(on_page)); });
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
    case v1::Request::kFindApproaches:
      return start_search(request, std::move(on_reply));
    case v1::Request::kGetDefinition:
      definition_read_ = std::make_unique<DefinitionRead>(context_, budgets_, std::move(on_reply));
      return definition_read_->read_at_time(VesselId(request.get_definition().vessel_id()), time);
    default:
      SUBSPACE_CHECK(request.has_read_chat());
      v1::ReadChat page_request = request.read_chat();
      if (page_request.limit() == 0) page_request.set_limit(context_.settings.max_page_size());
      return channel_access_.read_page(page_request, std::move(on_reply));
  }
}

void ReadQueue::start_search(const v1::Request& request, ReplyCallback on_reply) {
  const Searcher searcher{player_};
  auto on_done = tasks_.guard(
      [this, cost = searcher.cost, on_reply = std::move(on_reply)](const v1::Reply& reply) mutable {
        budgets_.charge_cpu_time(*cost);
        on_reply(reply);
      });
  if (request.has_list_vessels())
    return context_.views.list_vessels(request.list_vessels(), link_.get_time(), std::move(on_done),
                                       searcher);
  context_.views.find_approaches(request.find_approaches(), link_.get_time(), std::move(on_done),
                                 searcher);
}

v1::Reply ReadQueue::list_subspaces(const v1::ListSubspaces& request) const {
  if (!context_.directory.subspaces.is_current(context_.loop.get_time())) {
    return make_error_reply(make_error(
        v1::UNAVAILABLE, "a shard is unreachable, so the subspace directory is over 1 s old"));
  }
  v1::Reply reply;
  *reply.mutable_subspaces() = context_.directory.subspaces.list_subspaces(
      request, context_.settings.max_page_size(), link_.get_log_time());
  return reply;
}

}  // namespace subspace
