#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "common/callback.h"
#include "common/time.h"
#include "subspace/v1/clock.pb.h"

namespace subspace {

class ClientObserver;
class FrameParser;

using TokenCallback = Callback<void(std::string token)>;

struct ClientOptions {
  // "host:port" of at least one node.
  std::vector<std::string> addresses;
  // A player's or an operator's.
  std::string token;
  // Called when the server refuses the token. It passes a new token, or an empty one to give up, to
  // its argument, at once or later on the loop. Without it a refused token closes the client.
  std::function<void(TokenCallback)> refresh_token;
  v1::Focus focus;
  // Maintains Client::get_view(), at the cost of one copy of every version received.
  bool mirrors_view = false;
  // Receives updates as differences, in about a sixth of the bytes. The listener and the observer
  // get whole versions either way.
  bool accepts_differences = true;
  // The application understands ViewUpdate.degradation. Otherwise a degraded view is incomplete.
  bool accepts_degraded_views = false;
  // After the first Welcome, attaches a flight plan to each coasting state that has none and will
  // enter a sphere of influence. An empty flight_plan exempts one state.
  bool plans_flights = true;

  // With both false the client connects only to `addresses`, as it must behind a load balancer.
  bool follows_redirects = true;
  bool uses_advertised_addresses = true;

  // How long a request is retried. At most half of Settings.request_retention_ms is used.
  // A download of definitions or a request over 64 KiB may take that half while its connection
  // lasts, because the link may be slow.
  Duration request_timeout = 30s;
  // A node that owes an answer and sends nothing for this long is abandoned.
  Duration silence_timeout = 750ms;
  // Repeated timeouts widen silence_timeout, in case of overload. A host that does not even accept
  // the TCP connection is down, and is abandoned after at most this long.
  Duration connect_timeout = 1500ms;
  // After losing its connection, a client that has no request waits for a third to all of this
  // time, so that the pilots among a failed node's players get their handshakes first. In a large
  // cluster, it may wait five times as long.
  Duration idle_reconnection_delay = 600ms;
  // For a Network that cannot report progress within a handshake, or within a frame, as a browser
  // cannot. A login, or a download of definitions, then gets more time than silence_timeout.
  bool transport_hides_handshakes = false;
  bool transport_hides_partial_frames = false;
  // With this many unanswered requests, another is refused with LIMIT_EXCEEDED.
  size_t max_queued_requests = 65'536;

  // Zero selects a random one. Two Client objects must never use the same.
  uint64_t client_id = 0;
  // Both are optional, and must outlive the client.
  ClientObserver* observer = nullptr;
  FrameParser* frame_parser = nullptr;
};

}  // namespace subspace
