#pragma once

#include <string>
#include <vector>

#include "common/time.h"
#include "http/http_message.h"
#include "subspace/internal/control.pb.h"

namespace subspace {

// A blocking client of one node's HTTP API.
struct AdminClient {
  // Returns the body of a successful response.
  StatusOr<std::string> send_request(const std::string& method, const std::string& path,
                                     std::string body = {}) const;

  template <typename Response>
  StatusOr<Response> get_message(const std::string& path) const {
    return decode_response<Response>(send_request("GET", path), is_legacy_node);
  }

  template <typename Response = internal::ControlResult>
  StatusOr<Response> post_message(const std::string& path,
                                  const google::protobuf::Message& request) const {
    return decode_response<Response>(
        send_request("POST", path, encode_json(request, JsonDefaults::kOmit)), is_legacy_node);
  }

  template <typename Response>
  static StatusOr<Response> decode_response(const StatusOr<std::string>& body,
                                            bool ignores_unknown_fields = false) {
    SUBSPACE_RETURN_IF_ERROR(body.status());
    Response response;
    const Status status = decode_json(*body, response, ignores_unknown_fields);
    if (!status.ok()) return make_foreign_response_error(std::string(status.message()));
    return response;
  }

  // Any that parse_http_url() accepts.
  std::string url;
  std::string token;
  // Empty selects the system's.
  std::string trusted_certificates_pem;
  Duration timeout = 60s;
  std::string idempotency_key;
  // The file whose key signed `token`, if it is known. Errors name it.
  std::string token_key_file;
  // The node may be older than version 0.4.0, and send fields that have since been removed.
  bool is_legacy_node = false;
};

}  // namespace subspace
