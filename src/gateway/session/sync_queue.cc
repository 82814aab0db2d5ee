#include "gateway/session/sync_queue.h"

#include <algorithm>

#include "common/path_counter.h"
#include "gateway/admission/cpu_costs.h"

namespace subspace {
namespace {

// A new subspace reaches the directory within a second, so a miss is retried for that long.
constexpr Duration kLookupInterval = 20ms;
constexpr int kMaxFailedLookups = 50;
// A target that was resolved longer ago than this is resolved again before the grant.
constexpr Duration kMaxTargetAge = 1s;
// The landing of a sync that has timed out is kept this long for a retry. Otherwise a backlog of
// over request_timeout_ms would never drain, because every landing in it would start again.
constexpr Duration kLandingRetention = 10s;

}  // namespace

SyncQueue::SyncQueue(GatewayContext& context, PlayerLink& link, Viewer& viewer,
                     AccountBudgets& budgets, ReplySink on_done)
    : context_(context),
      link_(link),
      viewer_(viewer),
      budgets_(budgets),
      on_done_(std::move(on_done)),
      lookup_timer_(context.loop, [this] { resolve_target(); }),
      timeout_timer_(
          context.loop,
          [this] {
            SUBSPACE_COUNT_PATH("sync_timed_out");
            has_timed_out_ = true;
            refuse_sync(make_error(
                v1::UNAVAILABLE, "the landing view was not assembled within request_timeout_ms {}",
                context_.settings.request_timeout_ms()));
          }),
      retention_timer_(context.loop, [this] { viewer_.cancel_prepared_landing(); }) {}

void SyncQueue::add_request(const v1::Request& request) {
  syncs_.push_back({request, context_.loop.get_time()});
  if (syncs_.size() == 1) start_sync();
}

void SyncQueue::discard_focuses() {
  for (PendingSync& sync : syncs_) sync.request.mutable_sync()->clear_focus();
}

void SyncQueue::start_sync() {
  failed_lookup_count_ = 0;
  has_timed_out_ = false;
  preparation_.emplace(context_.loop);
  timeout_timer_.start(Milliseconds(context_.settings.request_timeout_ms()));
  const v1::Sync& sync = get_sync();
  // The directory does not select these targets.
  if (sync.has_player_id() || sync.has_subspace_id()) return resolve_target();
  DirectoryBarrier& barrier = sync.has_subspace_name() ? context_.directory.event_barrier
                                                       : context_.directory.population_barrier;
  barrier.await_directory(context_.loop, preparation_->guard([this](const Refusal& refusal) {
    refusal ? refuse_sync(*refusal) : resolve_target();
  }));
}

void SyncQueue::resolve_target() {
  if (get_sync().has_player_id()) {
    return context_.shards.read_player_clock(
        PlayerId(get_sync().player_id()),
        preparation_->guard([this](const v1::Reply& reply) { accept_target_clock(reply); }));
  }
  if (context_.directory.subspaces.is_current(context_.loop.get_time())) {
    if (const std::optional<SubspaceId> subspace = find_target_subspace()) {
      return assemble_landing(Clock::make_running(*subspace, link_.get_log_time()));
    }
    if (++failed_lookup_count_ > kMaxFailedLookups) {
      return refuse_sync(
          make_error(v1::NOT_FOUND, "no subspace in the directory matches the sync's target"));
    }
  }
  lookup_timer_.start(kLookupInterval);
}

// The player's own subspace is a valid target even before the directory lists it.
std::optional<SubspaceId> SyncQueue::find_target_subspace() const {
  const SubspaceDirectory& directory = context_.directory.subspaces;
  const ClusterTime now = link_.get_log_time();
  std::optional<SubspaceId> own;
  if (!link_.get_clock().is_warping(now)) own = link_.get_clock().get_final_subspace(now);

  switch (const v1::Sync& sync = get_sync(); sync.target_case()) {
    case v1::Sync::kSubspaceName:
      return directory.find_event(sync.subspace_name());
    case v1::Sync::kLatest:
      return std::max(directory.find_latest(), own);
    case v1::Sync::kAtOrAfterTime: {
      const SubspaceId earliest = get_subspace_at(UniverseTime(sync.at_or_after_time()), now);
      const std::optional<SubspaceId> listed = directory.find_at_or_after(earliest);
      return own >= earliest && (!listed || own < listed) ? own : listed;
    }
    default: {
      const SubspaceId subspace(sync.subspace_id());
      if (subspace != own && !directory.contains(subspace)) return std::nullopt;
      return subspace;
    }
  }
}

void SyncQueue::accept_target_clock(const v1::Reply& reply) {
  if (reply.has_error()) return refuse_sync(reply.error());
  if (!reply.clock().is_warping()) {
    return assemble_landing(
        Clock::make_running(SubspaceId(reply.clock().subspace_id()), link_.get_log_time()));
  }
  const Clock warp = decode_clock(reply.clock().clock());
  if (!get_sync().follow() || warp.is_open_ended) {
    return refuse_sync(
        make_error(v1::TARGET_WARPING,
                   "player {} is warping; only a warp with a stop_time can be joined, with follow",
                   get_sync().player_id()));
  }
  // A follower lands when the warp ends.
  await_reply(link_.submit_sync(syncs_.front().request, warp));
}

void SyncQueue::assemble_landing(const Clock& target) {
  const v1::Sync& sync = get_sync();
  const UniverseTime target_time = target.get_time(link_.get_log_time());
  if (target_time < link_.get_time() ||
      (sync.has_max_time() && target_time.value > sync.max_time())) {
    // The shard is certain to refuse, and history before the player's time may be gone.
    return await_reply(link_.submit_sync(syncs_.front().request, target));
  }
  if (const Refusal refusal = budgets_.admit_landing(viewer_)) return refuse_sync(*refusal);
  auto on_assembled = [this, target, resolve_time = context_.loop.get_time(),
                       is_first_attempt = !is_landing_prepared_] {
    if (is_first_attempt && context_.loop.get_time() - resolve_time > kMaxTargetAge)
      return resolve_target();
    await_reply(link_.submit_sync(syncs_.front().request, target));
  };
  is_landing_prepared_ = true;
  retention_timer_.stop();
  viewer_.prepare_landing(target, sync.has_focus() ? sync.focus() : viewer_.get_focus(),
                          preparation_->guard(on_assembled));
}

void SyncQueue::refuse_sync(const v1::Error& error) {
  await_reply(link_.submit_refusal(syncs_.front().request, error));
}

void SyncQueue::await_reply(CallId call) {
  call_ = call;
  preparation_.reset();
  lookup_timer_.stop();
  timeout_timer_.stop();
}

void SyncQueue::accept_reply(const v1::Reply& reply) {
  const PendingSync finished = std::move(syncs_.front());
  syncs_.pop_front();
  call_ = CallId();
  const bool was_prepared = std::exchange(is_landing_prepared_, false);
  if (reply.has_error()) {
    has_timed_out_ ? retention_timer_.start(kLandingRetention) : viewer_.cancel_prepared_landing();
    if (was_prepared) budgets_.charge_cpu_time(kAbandonedLandingCost);
  } else {
    // The player may have changed their focus since the landing was prepared.
    const v1::Sync& sync = finished.request.sync();
    const v1::Focus focus = sync.has_focus() ? sync.focus() : viewer_.get_focus();
    if (was_prepared) viewer_.adopt_prepared_landing();
    if (!was_prepared || viewer_.get_focus().SerializeAsString() != focus.SerializeAsString())
      viewer_.set_focus(focus);
  }
  on_done_(finished.request.request_id(), finished.start_time, reply);
  if (!syncs_.empty()) start_sync();
}

}  // namespace subspace
