#pragma once

#include <list>

#include "gateway/client_connection.h"

namespace subspace {

// Runs one player's read requests, a few at a time and none while the client is slow, so that the
// replies that the server holds for one connection stay bounded. Definitions go last, one by one.
class ReadQueue {
 public:
  using ReplySink = Callback<void(uint64_t request_id, const v1::Reply&)>;

  ReadQueue(GatewayContext& context, const ClientConnection& connection, PlayerId player,
            const PlayerLink& link, ReplySink send_reply)
      : context_(context),
        connection_(connection),
        player_(player),
        link_(link),
        send_reply_(std::move(send_reply)),
        tasks_(context.loop) {}

  // GetPlayerClock, ListSubspaces, GetVessel, ListVessels, GetDefinition or ReadChat.
  void add_request(const v1::Request& request);
  // Answers a refused write, once a read has settled the reason.
  void add_provisional_refusal(uint64_t request_id, const v1::Error& error);
  // Reads what the shard needs to decide `request`, a Detach that has been submitted.
  void add_host_read(const v1::Request& request);
  // Call it when the client has caught up.
  void resume_reads();

  size_t get_unanswered_count() const { return reads_.get_size() + definitions_.get_size(); }

 private:
  struct Read {
    // Zero if the client gets no reply from this read.
    uint64_t request_id;
    Callback<void(ReplyCallback)> start;
  };

  struct Lane {
    size_t get_size() const { return waiting.size() + running_count; }

    const size_t max_running_count;
    size_t running_count = 0;
    std::list<Read> waiting;
  };

  void start_reads();
  void start_read(const v1::Request& request, ReplyCallback on_reply);
  v1::Reply list_subspaces(const v1::ListSubspaces& request) const;

  GatewayContext& context_;
  const ClientConnection& connection_;
  const PlayerId player_;
  const PlayerLink& link_;
  ReplySink send_reply_;
  Lane reads_{.max_running_count = 4};
  Lane definitions_{.max_running_count = 1};
  bool is_start_posted_ = false;
  TaskScope tasks_;
};

}  // namespace subspace
