#pragma once

#include <map>
#include <vector>

#include "model/refusal.h"
#include "view/view_context.h"

namespace subspace {

// Sends one-shot reads to the nodes that feed their shards, and retries them until they time out.
class ReadClient {
 public:
  // One response from each node that was asked; none after request_timeout_ms. In an outage of the
  // object store, only the response with that failure. None if a best-effort read fails.
  using ResponseCallback = Callback<void(std::vector<internal::ReadResponse>)>;

  ReadClient(ViewContext& context, PeerNetwork& network);

  void start_read(std::vector<ShardId> shards, internal::ReadRequest request,
                  ResponseCallback on_done);
  void accept_response(internal::ReadResponse response);
  // The error for a client if `responses` are no answer.
  Refusal check_responses(const std::vector<internal::ReadResponse>& responses) const;

 private:
  struct Read {
    std::vector<ShardId> shards;
    internal::ReadRequest request;
    ResponseCallback on_done;
    MonotonicTime deadline;
    // Of the current attempt.
    MonotonicTime earliest_retry_time;
    bool has_failed = false;
    std::vector<uint64_t> feed_ids;
    std::vector<internal::ReadResponse> responses;
  };

  void send_attempt(Read read);
  void retry_reads();

  ViewContext& context_;
  PeerNetwork& network_;
  // By the id of the current attempt.
  std::map<uint64_t, Read> reads_;
  uint64_t last_read_id_ = 0;
  Timer retry_timer_;
};

}  // namespace subspace
