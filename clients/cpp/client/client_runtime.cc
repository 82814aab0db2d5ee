#include "client/client_runtime.h"

#include <algorithm>

#include "net/datagram_network.h"

namespace subspace {
namespace {

// A predicate may depend on something other than the loop's events, such as the time.
constexpr Duration kMaxPredicateInterval = 10ms;

struct RealEnvironment {
  EpollLoop loop;
  std::unique_ptr<Network> network;
};

ClientRuntime make_runtime(const TcpOptions& options) {
  const auto environment = std::make_shared<RealEnvironment>();
  environment->network = make_datagram_network(environment->loop, options);
  const auto run_until = [environment](Callback<bool()> predicate, Duration timeout) {
    EpollLoop& loop = environment->loop;
    const MonotonicTime start_time = loop.get_time();
    while (!predicate()) {
      const Duration remaining = timeout - (loop.get_time() - start_time);
      loop.run_once(std::clamp<Duration>(remaining, 0ms, kMaxPredicateInterval));
      if (remaining <= 0ms) return predicate();
    }
    return true;
  };
  return {environment->loop, *environment->network, run_until};
}

}  // namespace

ClientRuntime make_tcp_runtime() { return make_runtime({}); }

StatusOr<ClientRuntime> make_tls_runtime(const std::string& trusted_certificates_pem) {
  SUBSPACE_ASSIGN_OR_RETURN(
      auto tls, TlsContext::create({.trusted_certificates_pem = trusted_certificates_pem}));
  return make_runtime({.tls = std::move(tls)});
}

}  // namespace subspace
