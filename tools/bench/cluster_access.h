#pragma once

#include <memory>

#include "auth/token.h"
#include "bench/run_options.h"
#include "client/client_options.h"
#include "client/client_runtime.h"
#include "net/tls_context.h"

namespace subspace::bench {

// What a client needs to log in to the cluster under test.
struct ClusterAccess {
  static StatusOr<ClusterAccess> read_from_options(const RunOptions& options);

  StatusOr<ClientOptions> make_client_options(const Identity& identity) const;
  // Those of a bot keep it on `local_addresses`, if there are any.
  StatusOr<ClientOptions> make_bot_options(PlayerId player) const;
  const std::vector<std::string>& get_bot_addresses() const {
    return local_addresses.empty() ? addresses : local_addresses;
  }
  StatusOr<ClientOptions> make_operator_options() const;
  StatusOr<ClientRuntime> make_runtime() const;
  // Null for plain TCP.
  StatusOr<std::shared_ptr<TlsContext>> make_bot_tls_context() const;
  bool has_only_loopback_bots() const;

  std::vector<std::string> addresses;
  bool uses_tls = true;
  std::string ca_certificate_pem;
  TokenKey token_key;
  TokenKey operator_key;
  std::vector<std::string> local_addresses;
  // Whether bots verify certificates on loopback addresses too. All other clients always do.
  bool verifies_loopback = false;
};

}  // namespace subspace::bench
