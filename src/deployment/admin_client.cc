#include "deployment/admin_client.h"

#include <fmt/core.h>

#include "config/http_url.h"
#include "http/http_transport.h"

namespace subspace {
namespace {

Status explain_token_refusal(const AdminClient& client, const Status& refusal) {
  const std::string cause(refusal.message());
  if (client.token_key_file.empty()) {
    return absl::UnauthenticatedError(fmt::format("{} refuses the token: {}", client.url, cause));
  }
  return absl::UnauthenticatedError(fmt::format(
      "{} refuses a token signed with {}: {}. If the key was rotated, that file or the node's copy "
      "is stale: replace it with the current key, or pass --token",
      client.url, client.token_key_file, cause));
}

}  // namespace

StatusOr<std::string> AdminClient::send_request(const std::string& method, const std::string& path,
                                                std::string body) const {
  const StatusOr<HttpUrl> base = parse_http_url(url);
  if (!base.ok()) {
    return absl::InvalidArgumentError("the URL of a node " + std::string(base.status().message()));
  }
  std::shared_ptr<TlsContext> tls;
  if (base->has_tls) {
    SUBSPACE_ASSIGN_OR_RETURN(
        tls, TlsContext::create({.trusted_certificates_pem = trusted_certificates_pem}));
  }
  const HttpRequest request{method, base->path + path, token, std::move(body), idempotency_key};
  SUBSPACE_ASSIGN_OR_RETURN(HttpResponse response,
                            send_http_request(base->server, tls.get(), request, timeout));
  const Status status = get_response_status(response);
  if (absl::IsUnauthenticated(status)) return explain_token_refusal(*this, status);
  SUBSPACE_RETURN_IF_ERROR(status);
  return std::move(response.body);
}

}  // namespace subspace
