#include "deployment/admin_client.h"

#include <absl/strings/strip.h>
#include <fmt/core.h>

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
  absl::string_view authority = absl::StripSuffix(url, "/");
  std::shared_ptr<TlsContext> tls;
  if (absl::ConsumePrefix(&authority, "https://")) {
    SUBSPACE_ASSIGN_OR_RETURN(
        tls, TlsContext::create({.trusted_certificates_pem = trusted_certificates_pem}));
  } else if (!absl::ConsumePrefix(&authority, "http://")) {
    return absl::InvalidArgumentError(
        fmt::format("URL \"{}\" must start with http:// or https://", url));
  }
  SUBSPACE_ASSIGN_OR_RETURN(const Address server, parse_address(std::string(authority)));
  SUBSPACE_ASSIGN_OR_RETURN(
      HttpResponse response,
      send_http_request(server, tls.get(), {method, path, token, std::move(body), idempotency_key},
                        timeout));
  const Status status = get_response_status(response);
  if (absl::IsUnauthenticated(status)) return explain_token_refusal(*this, status);
  SUBSPACE_RETURN_IF_ERROR(status);
  return std::move(response.body);
}

}  // namespace subspace
