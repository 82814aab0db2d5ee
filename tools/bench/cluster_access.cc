#include "bench/cluster_access.h"

#include "bench/unverified_handshake.h"
#include "config/text_file.h"

namespace subspace::bench {

StatusOr<ClusterAccess> ClusterAccess::read_from_options(const RunOptions& options) {
  SUBSPACE_ASSIGN_OR_RETURN(const std::string key_text, read_text_file(options.token_key_file));
  SUBSPACE_ASSIGN_OR_RETURN(const TokenKey key, TokenKey::parse(key_text));
  ClusterAccess access{options.addresses,      !options.uses_plain_tcp, {}, key, key,
                       options.local_addresses};
  if (!options.operator_key_file.empty()) {
    SUBSPACE_ASSIGN_OR_RETURN(const std::string text, read_text_file(options.operator_key_file));
    SUBSPACE_ASSIGN_OR_RETURN(access.operator_key, TokenKey::parse(text));
  }
  // The cluster may redirect a bot to any address.
  access.verifies_loopback = options.verifies_tls || options.local_addresses.empty();
  if (!options.ca_file.empty()) {
    SUBSPACE_ASSIGN_OR_RETURN(access.ca_certificate_pem, read_text_file(options.ca_file));
  }
  return access;
}

StatusOr<ClientOptions> ClusterAccess::make_client_options(const Identity& identity) const {
  const TokenKey& key = identity.is_player() ? token_key : operator_key;
  SUBSPACE_ASSIGN_OR_RETURN(std::string token, key.sign_token(identity, 72h, {kToolAudience}));
  return ClientOptions{
      .addresses = addresses, .token = std::move(token), .accepts_degraded_views = true};
}

StatusOr<ClientOptions> ClusterAccess::make_bot_options(PlayerId player) const {
  SUBSPACE_ASSIGN_OR_RETURN(ClientOptions options, make_client_options({player}));
  options.addresses = get_bot_addresses();
  options.follows_redirects = options.uses_advertised_addresses = local_addresses.empty();
  return options;
}

// Bulk requests take longer than the default timeouts allow.
StatusOr<ClientOptions> ClusterAccess::make_operator_options() const {
  SUBSPACE_ASSIGN_OR_RETURN(ClientOptions options, make_client_options(Identity::make_operator()));
  options.request_timeout = 2min;
  options.silence_timeout = 10s;
  return options;
}

StatusOr<ClientRuntime> ClusterAccess::make_runtime() const {
  if (uses_tls) return make_tls_runtime(ca_certificate_pem);
  return make_tcp_runtime();
}

StatusOr<std::shared_ptr<TlsContext>> ClusterAccess::make_bot_tls_context() const {
  if (!uses_tls) return std::shared_ptr<TlsContext>();
  const bool is_verified = verifies_loopback || !has_only_loopback_bots();
  return TlsContext::create(
      {.trusted_certificates_pem = ca_certificate_pem,
       .make_client_handshake = is_verified ? nullptr : make_unverified_handshake});
}

bool ClusterAccess::has_only_loopback_bots() const {
  return std::ranges::all_of(
      get_bot_addresses(), [](const std::string& address) { return address.starts_with("127."); });
}

}  // namespace subspace::bench
