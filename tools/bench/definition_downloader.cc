#include "bench/definition_downloader.h"

#include <algorithm>

#include "model/protocol.h"

namespace subspace::bench {
namespace {

constexpr size_t kTimedVesselCount = 32;
constexpr Milliseconds kMinRefusalDelay = 1s;
// An empty reply means that the view is about to change.
constexpr Milliseconds kEmptyReplyDelay = 100ms;

}  // namespace

void DefinitionDownloader::drop_downloads(MonotonicTime now, const auto& predicate) {
  std::erase_if(queue_, [&](const Download& download) {
    if (!predicate(download)) return false;
    if (download.is_timed && (now - download.entry_time) / 1.0ms > kP99LimitsMs[Wait::kDefinition])
      session_.get_meter().record_infinite_wait(Wait::kDefinition);
    return true;
  });
}

void DefinitionDownloader::on_view_update(std::span<const VersionPointer> versions,
                                          MonotonicTime now) {
  drop_downloads(now, [&](const Download& download) { return !view_.has_vessel(download.vessel); });
  const bool downloads_all = session_.get_cohort().downloads == Downloads::kAll;
  const VesselId hot_station = session_.get_environment().ids.stations.back();
  std::optional<float> max_timed_distance_m;
  for (const VersionPointer& version : versions) {
    const VesselId vessel = version->get_fields().vessel;
    if (!version->has_attributes || !view_.has_vessel(vessel)) continue;
    if (!downloads_all && vessel != hot_station) continue;
    const uint64_t cache_key = version->definition_key;
    const auto queued = std::ranges::find(queue_, vessel, &Download::vessel);
    if (queued != queue_.end()) {
      if (queued->cache_key == cache_key) continue;
      drop_downloads(now, [&](const Download& download) { return download.vessel == vessel; });
    }
    if (cache_key == 0 || cache_keys_.contains(cache_key)) continue;
    if (!max_timed_distance_m) max_timed_distance_m = view_.get_distance_of_rank(kTimedVesselCount);
    const float distance_m = view_.get_distance(vessel);
    queue_.push_back({vessel, cache_key, now, distance_m,
                      distance_m <= *max_timed_distance_m || !downloads_all});
  }
  send_request();
}

void DefinitionDownloader::send_request() {
  if (!session_.is_online() || is_in_flight_ || queue_.empty()) return;
  is_in_flight_ = true;
  std::ranges::sort(queue_, {}, &Download::distance_m);
  const auto on_reply = std::bind_front(&DefinitionDownloader::accept_reply, this);
  if (!session_.get_environment().has_definition_batches) {
    v1::GetDefinition request;
    request.set_vessel_id(queue_.front().vessel.value);
    return session_.send_request(request, session_.get_time(), on_reply, Wait::kOtherRequest);
  }
  v1::GetViewDefinitions request;
  request.set_accepts_zstd(true);
  for (size_t index = 0; index < std::min(queue_.size(), kMaxViewDefinitionCount); ++index)
    request.add_vessel_ids(queue_[index].vessel.value);
  session_.send_request(request, session_.get_time(), on_reply);
}

void DefinitionDownloader::accept_reply(const v1::Reply& reply) {
  const MonotonicTime now = session_.get_time();
  if (reply.error().code() == v1::INVALID_ARGUMENT)
    session_.get_environment().has_definition_batches = false;
  size_t new_count = 0;
  for (const v1::Definition& definition : reply.definitions().definitions())
    new_count += cache_keys_.insert(make_definition_key(definition.hash())).second ? 1 : 0;
  Meter& meter = session_.get_meter();
  meter.add_count(Counter::kDefinitions, new_count);
  // The session has counted this one.
  if (const std::string& hash = reply.definition().hash(); !hash.empty())
    new_count += cache_keys_.insert(make_definition_key(hash)).second ? 1 : 0;
  if (new_count == 0) {
    const Milliseconds delay =
        reply.has_error() ? std::max(Milliseconds(reply.error().retry_after_ms()), kMinRefusalDelay)
                          : kEmptyReplyDelay;
    return session_.schedule_task(now + delay, [this](MonotonicTime) {
      is_in_flight_ = false;
      send_request();
    });
  }
  std::erase_if(queue_, [&](const Download& download) {
    if (!cache_keys_.contains(download.cache_key)) return false;
    if (download.is_timed) meter.record_wait(Wait::kDefinition, now - download.entry_time);
    return true;
  });
  is_in_flight_ = false;
  send_request();
}

void DefinitionDownloader::abandon_downloads(MonotonicTime now) {
  drop_downloads(now, [](const Download&) { return true; });
}

}  // namespace subspace::bench
