#pragma once

#include <functional>
#include <memory>
#include <string>

#include "common/event_loop.h"
#include "net/network.h"

namespace subspace {

// What blocking clients run on. Copies share the loop, so while one client blocks, all the others
// keep receiving frames and sending keepalives.
struct ClientRuntime {
  EventLoop& loop;
  Network& network;
  // Runs the loop until `predicate` holds, and returns false if `timeout` passes first.
  std::function<bool(Callback<bool()> predicate, Duration timeout)> run_until;
};

// Both create a real loop, which lives as long as any copy of the result.
ClientRuntime make_tcp_runtime();
// Verifies servers against the given CA certificates, or the system's if there are none.
StatusOr<ClientRuntime> make_tls_runtime(const std::string& trusted_certificates_pem = {});

}  // namespace subspace
