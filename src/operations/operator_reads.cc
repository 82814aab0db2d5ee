#include "operations/operator_reads.h"

#include <algorithm>

#include "model/reply.h"
#include "model/version.h"
#include "operations/reply_collector.h"

namespace subspace {
namespace {

constexpr int kFloorHolderCount = 20;
// Longer than an election.
constexpr Duration kDirectoryTimeout = 3s;
constexpr Duration kDirectoryPollInterval = 50ms;

// Moves the result of a read that players share into operator_result.
ReplyCallback wrap_in_operator_result(ReplyCallback on_reply) {
  return [on_reply = std::move(on_reply)](const v1::Reply& reply) mutable {
    if (reply.has_error()) return on_reply(reply);
    v1::Reply wrapped;
    v1::OperatorResult& result = *wrapped.mutable_operator_result();
    if (reply.has_vessels()) *result.mutable_vessels() = reply.vessels();
    if (reply.has_vessel()) *result.mutable_vessels()->add_vessels() = reply.vessel();
    if (reply.has_approaches()) *result.mutable_approaches() = reply.approaches();
    if (reply.has_chat()) *result.mutable_chat() = reply.chat();
    on_reply(wrapped);
  };
}

v1::Reply sum_shard_statuses(const std::vector<v1::Reply>& replies) {
  v1::Reply sum;
  v1::UniverseStatus& total = *sum.mutable_operator_result()->mutable_universe_status();
  total.set_cleanup_floor(kEndOfTime.value);
  const v1::UniverseStatus& first = replies.front().operator_result().universe_status();
  total.set_reference_time(first.reference_time());
  total.set_reference_subspace_id(first.reference_subspace_id());
  if (first.has_median_subspace_id()) total.set_median_subspace_id(first.median_subspace_id());
  for (const v1::Reply& reply : replies) {
    if (reply.has_error()) return reply;
    const v1::UniverseStatus& part = reply.operator_result().universe_status();
    total.set_cluster_time(std::max(total.cluster_time(), part.cluster_time()));
    total.set_account_count(total.account_count() + part.account_count());
    total.set_online_count(total.online_count() + part.online_count());
    total.set_vessel_count(total.vessel_count() + part.vessel_count());
    total.set_piloted_vessel_count(total.piloted_vessel_count() + part.piloted_vessel_count());
    total.set_intent_count(total.intent_count() + part.intent_count());
    total.set_unconfirmed_message_count(total.unconfirmed_message_count() +
                                        part.unconfirmed_message_count());
    total.set_cleanup_floor(std::min(total.cleanup_floor(), part.cleanup_floor()));
    total.mutable_warping_times()->MergeFrom(part.warping_times());
    total.mutable_floor_holders()->MergeFrom(part.floor_holders());
  }
  auto& holders = *total.mutable_floor_holders();
  std::stable_sort(holders.pointer_begin(), holders.pointer_end(),
                   [](const v1::Account* left, const v1::Account* right) {
                     return left->clock().time() < right->clock().time();
                   });
  while (holders.size() > kFloorHolderCount) holders.RemoveLast();
  return sum;
}

}  // namespace

bool OperatorReads::is_read(const v1::OperatorRequest& request) {
  return request.has_list_versions() || request.has_list_vessels() || request.has_get_account() ||
         request.has_export_account() || request.has_read_chat() || request.has_list_subspaces() ||
         request.has_get_universe_status() || request.has_get_vessel() ||
         request.has_read_events() || request.has_find_approaches();
}

bool OperatorReads::is_page_read(const v1::OperatorRequest& request) {
  return request.has_list_versions() || request.has_list_vessels() ||
         request.has_export_account() || request.has_read_chat() || request.has_read_events() ||
         request.has_find_approaches();
}

void OperatorReads::execute_read(const v1::OperatorRequest& request, ReplyCallback on_reply) {
  if (!is_page_read(request)) return start_read(request, std::move(on_reply));
  page_reads_.add_read(
      [this, request](ReplyCallback on_page) { start_read(request, std::move(on_page)); },
      std::move(on_reply));
}

void OperatorReads::start_read(const v1::OperatorRequest& request, ReplyCallback on_reply) {
  switch (request.kind_case()) {
    case v1::OperatorRequest::kListVersions:
      return list_versions(request.list_versions(), std::move(on_reply));
    case v1::OperatorRequest::kGetVessel:
      return views_.get_vessel(VesselId(request.get_vessel().vessel_id()),
                               UniverseTime(request.get_vessel().time()),
                               wrap_in_operator_result(std::move(on_reply)));
    case v1::OperatorRequest::kReadEvents:
      return event_reader_.read_page(request.read_events(), std::move(on_reply));
    case v1::OperatorRequest::kListVessels:
      return views_.list_vessels(request.list_vessels().listing(),
                                 UniverseTime(request.list_vessels().time()),
                                 wrap_in_operator_result(std::move(on_reply)));
    case v1::OperatorRequest::kFindApproaches:
      return views_.find_approaches(request.find_approaches().search(),
                                    UniverseTime(request.find_approaches().time()),
                                    wrap_in_operator_result(std::move(on_reply)));
    case v1::OperatorRequest::kGetAccount:
      return shards_.read_account(PlayerId(request.get_account().player_id()), std::move(on_reply));
    case v1::OperatorRequest::kExportAccount:
      return account_export_.read_page(request.export_account(), std::move(on_reply));
    case v1::OperatorRequest::kReadChat:
      return shards_.read_chat(request.read_chat(), wrap_in_operator_result(std::move(on_reply)));
    case v1::OperatorRequest::kListSubspaces:
      return list_subspaces(request.list_subspaces(), loop_.get_time() + kDirectoryTimeout,
                            std::move(on_reply));
    default:
      SUBSPACE_CHECK(request.has_get_universe_status());
      return read_universe_status(request.get_universe_status(), std::move(on_reply));
  }
}

void OperatorReads::list_versions(const v1::ListVersions& request, ReplyCallback on_reply) {
  auto on_page = [this, listing = request, on_reply = std::move(on_reply)](v1::Reply page) mutable {
    if (page.has_error()) return on_reply(page);
    // A page of events ends with an update where the data node has stopped its scan. The scan
    // continues here until it has an event, because a client stops at an empty page.
    auto& versions = *page.mutable_operator_result()->mutable_versions();
    if (listing.events_only() && !versions.empty() &&
        is_update_kind(versions.rbegin()->write_kind())) {
      listing.set_after_sequence(versions.rbegin()->sequence());
      versions.RemoveLast();
      if (versions.empty()) return list_versions(listing, std::move(on_reply));
    }
    if (!listing.includes_real_time()) return on_reply(page);
    add_real_times(std::move(page), std::move(on_reply));
  };
  views_.list_versions(request, scope_.guard(std::move(on_page)));
}

void OperatorReads::add_real_times(v1::Reply page, ReplyCallback on_reply) {
  const auto& versions = page.operator_result().versions();
  if (versions.empty()) return on_reply(page);
  const ShardId shard =
      get_shard(get_slot(VesselId(versions[0].vessel_id())), settings_.shard_count());
  std::vector<ClusterTime> times;
  for (const v1::VesselVersion& version : versions) times.emplace_back(version.cluster_time());
  auto on_times = [page = std::move(page),
                   on_reply = std::move(on_reply)](const v1::Reply& reply) mutable {
    if (reply.has_error()) return on_reply(reply);
    auto converted = reply.operator_result().versions().begin();
    for (v1::VesselVersion& version : *page.mutable_operator_result()->mutable_versions()) {
      const int64_t real_time_ms = (converted++)->real_time_ms();
      if (!is_update_kind(version.write_kind())) version.set_real_time_ms(real_time_ms);
    }
    on_reply(page);
  };
  shards_.read_real_times(shard, std::move(times), std::move(on_times));
}

void OperatorReads::list_subspaces(const v1::ListSubspaces& request, MonotonicTime deadline,
                                   ReplyCallback on_reply) {
  if (directory_.is_current(loop_.get_time())) {
    v1::Reply reply;
    *reply.mutable_operator_result()->mutable_subspaces() =
        directory_.list_subspaces(request, settings_.max_page_size(), clock_.get_time());
    return on_reply(reply);
  }
  if (loop_.get_time() >= deadline) {
    return on_reply(make_error_reply(make_error(
        v1::UNAVAILABLE, "a shard is unreachable, so the subspace directory is over 1 s old")));
  }
  auto retry = [this, request, deadline, on_reply = std::move(on_reply)]() mutable {
    list_subspaces(request, deadline, std::move(on_reply));
  };
  loop_.start_timer(kDirectoryPollInterval, scope_.guard(std::move(retry)));
}

void OperatorReads::read_universe_status(const v1::GetUniverseStatus& request,
                                         ReplyCallback on_reply) {
  const ReplyCollector collector(settings_.shard_count(),
                                 [on_reply = std::move(on_reply)](const auto& replies) mutable {
                                   on_reply(sum_shard_statuses(replies));
                                 });
  for (uint32_t index = 0; index < settings_.shard_count(); ++index) {
    shards_.read_shard_status(ShardId(index), collector.make_callback(index), request);
  }
}

}  // namespace subspace
