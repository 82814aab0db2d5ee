#include "deployment/admin_client.h"

#include <absl/strings/strip.h>

#include "http/http_transport.h"

namespace subspace {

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
  SUBSPACE_RETURN_IF_ERROR(get_response_status(response));
  return std::move(response.body);
}

}  // namespace subspace
