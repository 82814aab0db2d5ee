#include "client/request_queue.h"

#include <algorithm>

#include "common/path_counter.h"

namespace subspace {
namespace {

constexpr Duration kRetryDelayStep = 100ms;
constexpr Duration kMaxRetryDelay = 1s;

bool is_large(const QueuedRequest& request) { return request.field.size() > kMaxRequestBatchBytes; }

}  // namespace

std::optional<v1::Request> QueuedRequest::decode_request() const {
  v1::ClientFrame frame;
  if (!frame.ParseFromString(field)) return std::nullopt;
  return std::move(*frame.mutable_requests(0));
}

const QueuedRequest* RequestQueue::find_oldest() const {
  return requests_.empty() ? nullptr : &requests_.begin()->second;
}

const QueuedRequest* RequestQueue::find_request(uint64_t id) const {
  const auto position = requests_.find(id);
  return position != requests_.end() ? &position->second : nullptr;
}

const QueuedRequest* RequestQueue::find_in_flight(uint64_t id) const {
  const QueuedRequest* request = find_request(id);
  return request != nullptr && request->is_in_flight ? request : nullptr;
}

const QueuedRequest* RequestQueue::find_first(
    Callback<bool(const QueuedRequest&)> predicate) const {
  for (const auto& [id, request] : requests_) {
    if (predicate(request)) return &request;
  }
  return nullptr;
}

bool RequestQueue::has_clock_change() const {
  return std::ranges::any_of(requests_, [](const auto& entry) {
    const v1::Request::KindCase kind = entry.second.kind;
    return kind == v1::Request::kWarp || kind == v1::Request::kStopWarp ||
           kind == v1::Request::kSync;
  });
}

std::vector<uint64_t> RequestQueue::list_replaced_updates() const {
  std::vector<uint64_t> ids;
  std::map<uint64_t, const QueuedRequest*> newest_updates;
  for (const auto& [id, request] : requests_) {
    if (request.updated_vessel_id == 0 || request.attempt_count > 0) {
      newest_updates.clear();
      continue;
    }
    const QueuedRequest* previous =
        std::exchange(newest_updates[request.updated_vessel_id], &request);
    if (previous != nullptr && previous->stamp == request.stamp) ids.push_back(previous->id);
  }
  std::ranges::sort(ids);
  return ids;
}

void RequestQueue::add_request(QueuedRequest request) {
  const uint64_t id = request.id;
  requests_.emplace_hint(requests_.end(), id, std::move(request));
}

QueuedRequest RequestQueue::take_request(uint64_t id) {
  auto node = requests_.extract(id);
  clear_in_flight(node.mapped());
  retry_ids_.erase(id);
  return std::move(node.mapped());
}

void RequestQueue::schedule_retry(uint64_t id, MonotonicTime now) {
  SUBSPACE_COUNT_PATH("client_retried_unknown_outcome");
  QueuedRequest& request = requests_.at(id);
  clear_in_flight(request);
  if (retry_ids_.empty()) {
    retry_time_ = now + std::min(kMaxRetryDelay, kRetryDelayStep * (request.attempt_count - 1));
  }
  retry_ids_.insert(id);
}

void RequestQueue::rewind() {
  for (auto& [id, request] : requests_) clear_in_flight(request);
  retry_ids_.clear();
  first_unsent_id_ = 0;
}

// First attempts are made in the order of the ids.
const QueuedRequest* RequestQueue::find_older_than(Milliseconds max_age) const {
  const QueuedRequest* oldest = find_oldest();
  if (oldest == nullptr || oldest->attempt_count == 0) return nullptr;
  return cluster_time_ - oldest->first_attempt_time > max_age ? oldest : nullptr;
}

bool RequestQueue::has_unsent_request() const { return requests_.size() > in_flight_count_; }

MonotonicTime RequestQueue::send_requests(FrameBatcher& batcher, size_t max_in_flight_count,
                                          const PlayerClock& clock, MonotonicTime now) {
  if (now >= retry_time_) {
    for (const uint64_t id : retry_ids_) send_request(requests_.at(id), batcher);
    retry_ids_.clear();
  }
  const MonotonicTime next_retry_time = retry_ids_.empty() ? kNoDeadline : retry_time_;
  for (auto position = requests_.lower_bound(first_unsent_id_);
       position != requests_.end() && in_flight_count_ + retry_ids_.size() < max_in_flight_count;
       ++position) {
    QueuedRequest& request = position->second;
    const Duration delay = request.stamp ? clock.get_stamp_delay(*request.stamp, now) : 0ms;
    if (delay > 0ms) {
      SUBSPACE_COUNT_PATH("client_delayed_write_until_stamp");
      return std::min(next_retry_time, now + delay);
    }
    send_request(request, batcher);
    first_unsent_id_ = request.id + 1;
  }
  return next_retry_time;
}

void RequestQueue::send_request(QueuedRequest& request, FrameBatcher& batcher) {
  batcher.add_request(request.field);
  if (request.attempt_count++ == 0) request.first_attempt_time = cluster_time_;
  request.is_in_flight = true;
  ++in_flight_count_;
  if (is_large(request)) ++large_in_flight_count_;
}

void RequestQueue::clear_in_flight(QueuedRequest& request) {
  if (!std::exchange(request.is_in_flight, false)) return;
  --in_flight_count_;
  if (is_large(request)) --large_in_flight_count_;
}

}  // namespace subspace
