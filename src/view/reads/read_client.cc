#include "view/reads/read_client.h"

#include <algorithm>

#include "common/path_counter.h"
#include "model/store_outage.h"

namespace subspace {
namespace {

constexpr Duration kRetryInterval = 100ms;
constexpr Duration kMaxListingRetryDelay = 1s;

}  // namespace

ReadClient::ReadClient(ViewContext& context, PeerNetwork& network)
    : context_(context), network_(network), retry_timer_(context.loop, [this] { retry_reads(); }) {}

void ReadClient::start_read(std::vector<ShardId> shards, internal::ReadRequest request,
                            ResponseCallback on_done) {
  const Milliseconds timeout(context_.settings.request_timeout_ms());
  send_attempt({std::move(shards), std::move(request), std::move(on_done),
                context_.loop.get_time() + timeout});
  if (!retry_timer_.is_running()) retry_timer_.start_periodic(kRetryInterval);
}

void ReadClient::send_attempt(Read read) {
  read.request.set_read_id(++last_read_id_);
  read.feed_ids.clear();
  read.responses.clear();
  read.has_failed = std::ranges::any_of(
      read.shards, [this](ShardId shard) { return context_.feeds.find_feed(shard) == nullptr; });
  for (const auto& [feed_id, feed] : context_.feeds.get_feeds()) {
    internal::FeedServerMessage message;
    for (const ShardId shard : read.shards) {
      if (context_.feeds.find_feed(shard) == &feed) message.mutable_read()->add_shards(shard.value);
    }
    if (read.has_failed || !message.has_read()) continue;
    message.mutable_read()->MergeFrom(read.request);
    network_.send(feed.get_server(), Service::kFeedServer, message);
    read.feed_ids.push_back(feed_id);
  }
  reads_.emplace(last_read_id_, std::move(read));
}

void ReadClient::accept_response(internal::ReadResponse response) {
  const auto position = reads_.find(response.read_id());
  if (position == reads_.end()) return;
  Read& read = position->second;
  if (response.is_store_outage() && !read.request.is_for_write())
    return reads_.extract(position).mapped().on_done({std::move(response)});
  read.has_failed |= !response.failure().empty();
  // Each attempt of a listing is work for every node, and any number may wait for the object store.
  if (read.has_failed && (read.request.has_list_vessels() || read.request.has_approach_search())) {
    const MonotonicTime now = context_.loop.get_time();
    const Duration age = now - read.deadline + Milliseconds(context_.settings.request_timeout_ms());
    read.earliest_retry_time = now + std::min(age / 2, kMaxListingRetryDelay);
  }
  read.responses.push_back(std::move(response));
  if (read.has_failed || read.responses.size() < read.feed_ids.size()) return;
  auto finished = reads_.extract(position);
  finished.mapped().on_done(std::move(finished.mapped().responses));
}

Refusal ReadClient::check_responses(const std::vector<internal::ReadResponse>& responses) const {
  if (responses.empty()) {
    return make_error(v1::UNAVAILABLE,
                      "no replica gave a valid answer within request_timeout_ms {}",
                      context_.settings.request_timeout_ms());
  }
  if (!responses[0].is_store_outage()) return {};
  return make_error(v1::UNAVAILABLE, "{}", kStoreOutageMessage);
}

// A node answers every read unless its link fails, and then its feed closes too.
void ReadClient::retry_reads() {
  const MonotonicTime now = context_.loop.get_time();
  const auto is_closed = [this](uint64_t feed_id) {
    return context_.feeds.find_feed(feed_id) == nullptr;
  };
  std::vector<Read> due_reads;
  for (auto next = reads_.begin(); next != reads_.end();) {
    const auto position = next++;
    const Read& read = position->second;
    if (now < std::min(read.earliest_retry_time, read.deadline)) continue;
    if (read.has_failed || read.deadline <= now || std::ranges::any_of(read.feed_ids, is_closed)) {
      due_reads.push_back(std::move(reads_.extract(position).mapped()));
    }
  }
  for (Read& read : due_reads) {
    if (read.deadline <= now || read.request.read_definitions().is_best_effort()) {
      read.on_done({});
    } else {
      SUBSPACE_COUNT_PATH("vessel_read_retried");
      send_attempt(std::move(read));
    }
  }
  if (reads_.empty()) retry_timer_.stop();
}

}  // namespace subspace
