#pragma once

#include <map>
#include <memory>
#include <string>

#include "auth/token.h"
#include "net/tls_context.h"
#include "server/node_config.h"

namespace subspace {

// A node's certificates and token keys. A context is null if its endpoint has no TLS.
struct Credentials {
  // The first call creates the contexts. Later calls update them in place, for new connections
  // only. A failure changes nothing.
  Status load_files(const NodeConfig& config);

  std::shared_ptr<TlsContext> client_tls;
  std::shared_ptr<TlsContext> peer_tls;
  std::shared_ptr<TlsContext> admin_tls;
  TokenVerifier tokens;
  std::string jwks_url;
  bool is_loaded = false;
  // Its URL is empty if the node has no object store.
  S3Config object_store;
  // The contents of the certificate and CA files in use, by configuration key.
  std::map<std::string, std::string> pems_by_key;
  // Of those files, in seconds since 1970.
  std::map<std::string, int64_t> expiry_times_by_key;
};

StatusOr<TokenKey> read_token_key(const std::filesystem::path& file);

}  // namespace subspace
