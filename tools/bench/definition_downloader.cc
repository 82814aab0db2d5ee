#include "bench/definition_downloader.h"

#include <algorithm>

#include "common/bytes.h"

namespace subspace::bench {
namespace {

constexpr size_t kMaxConcurrentDownloads = 4;
constexpr Milliseconds kMinDownloadRetryDelay = 1s;

}  // namespace

void DefinitionDownloader::on_view_update(const v1::ViewUpdate& update, MonotonicTime now) {
  if (update.is_landing() || update.status() == v1::VIEW_STATUS_SUSPENDED) queue_.clear();
  std::erase_if(queue_, [&](const Download& download) {
    return std::ranges::count(update.left_vessel_ids(), download.vessel_id) > 0;
  });
  const bool downloads_all = session_.get_cohort().downloads == Downloads::kAll;
  const VesselId hot_station = session_.get_environment().ids.stations.back();
  for (const v1::VesselVersion& version : update.versions()) {
    if (!downloads_all && version.vessel_id() != hot_station.value) continue;
    const std::string& hash = version.attributes().definition_hash();
    if (hash.empty()) continue;
    const auto cache_key = ByteReader(hash).read_big_endian<uint64_t>();
    if (cache_keys_.contains(cache_key)) continue;
    queue_.push_back({version.vessel_id(), cache_key, now});
  }
  send_requests();
}

void DefinitionDownloader::send_requests() {
  while (session_.is_online() && in_flight_count_ < kMaxConcurrentDownloads && !queue_.empty()) {
    const Download download = queue_.front();
    queue_.erase(queue_.begin());
    if (!cache_keys_.insert(download.cache_key).second) continue;
    ++in_flight_count_;
    v1::GetDefinition request;
    request.set_vessel_id(download.vessel_id);
    session_.send_request(request, download.entry_time,
                          std::bind_front(&DefinitionDownloader::finish_download, this, download));
  }
}

// A failed download keeps its slot until the retry, so refusals slow the bot down.
void DefinitionDownloader::finish_download(const Download& download, const v1::Reply& reply) {
  if (!is_server_failure(reply)) {
    --in_flight_count_;
    return send_requests();
  }
  const Milliseconds delay =
      std::max(Milliseconds(reply.error().retry_after_ms()), kMinDownloadRetryDelay);
  session_.schedule_task(session_.get_time() + delay, [this, download](MonotonicTime) {
    --in_flight_count_;
    cache_keys_.erase(download.cache_key);
    queue_.push_back(download);
    send_requests();
  });
}

}  // namespace subspace::bench
