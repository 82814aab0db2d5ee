#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "client/frame_batcher.h"
#include "client/player_clock.h"
#include "client/requests.h"

namespace subspace {

struct QueuedRequest {
  // Empty if a string field is not valid UTF-8.
  std::optional<v1::Request> decode_request() const;
  // The reply may have megabytes.
  bool is_download() const {
    return kind == v1::Request::kGetDefinition || kind == v1::Request::kGetViewDefinitions;
  }

  uint64_t id = 0;
  v1::Request::KindCase kind = v1::Request::KIND_NOT_SET;
  // Every attempt sends these same bytes.
  std::string field;
  std::optional<UniverseTime> stamp;
  // Of an Update without expected_sequence. Otherwise zero.
  uint64_t updated_vessel_id = 0;
  MonotonicTime submit_time;
  ReplyHandler on_reply;
  int attempt_count = 0;
  // The cluster time that the server had stated before the first attempt.
  ClusterTime first_attempt_time;
  bool is_in_flight = false;
};

// A client's unanswered requests, in the order of their ids.
class RequestQueue {
 public:
  size_t get_size() const { return requests_.size(); }
  // These return null if there is no such request.
  const QueuedRequest* find_oldest() const;
  const QueuedRequest* find_request(uint64_t id) const;
  const QueuedRequest* find_in_flight(uint64_t id) const;
  const QueuedRequest* find_first(Callback<bool(const QueuedRequest&)> predicate) const;
  bool has_scheduled_retry() const { return !retry_ids_.empty(); }
  bool is_retry_scheduled(uint64_t id) const { return retry_ids_.contains(id); }
  bool has_request_in_flight() const { return in_flight_count_ > 0; }
  // The server owes no answer to a request that it is still receiving.
  bool may_be_uploading() const { return large_in_flight_count_ > 0; }
  bool has_clock_change() const;
  // The ids, ascending, of the updates that were never sent and would be in effect for no time:
  // one of the same vessel and stamp follows, with only unconditional updates in between.
  std::vector<uint64_t> list_replaced_updates() const;

  void add_request(QueuedRequest request);
  QueuedRequest take_request(uint64_t id);
  // Sends the request again on the same connection, after a delay that grows with its attempts.
  void schedule_retry(uint64_t id, MonotonicTime now);
  // For a new connection: every request is to be sent again.
  void rewind();
  void set_cluster_time(ClusterTime time) { cluster_time_ = time; }
  // A request whose first attempt is more than `max_age` old in cluster time, or null.
  const QueuedRequest* find_older_than(Milliseconds max_age) const;

  bool has_unsent_request() const;
  // Returns when to call it again, unless a reply or a request comes first.
  MonotonicTime send_requests(FrameBatcher& batcher, size_t max_in_flight_count,
                              const PlayerClock& clock, MonotonicTime now);

 private:
  void send_request(QueuedRequest& request, FrameBatcher& batcher);
  void clear_in_flight(QueuedRequest& request);

  std::map<uint64_t, QueuedRequest> requests_;
  // Requests below this id are in flight or in `retry_ids_`.
  uint64_t first_unsent_id_ = 0;
  // They are sent together at `retry_time_`, which keeps them in order.
  std::set<uint64_t> retry_ids_;
  MonotonicTime retry_time_;
  ClusterTime cluster_time_;
  size_t in_flight_count_ = 0;
  size_t large_in_flight_count_ = 0;
};

}  // namespace subspace
