#pragma once

#include <string>

#include "common/status.h"
#include "subspace/v1/error.pb.h"

namespace subspace {

inline constexpr size_t kMaxHttpBodyBytes = size_t{32} << 20;
inline constexpr int kHttpContinue = 100;
inline constexpr int kHttpOk = 200;
inline constexpr int kHttpMethodNotAllowed = 405;

struct HttpRequest {
  std::string method;
  // Without the query string.
  std::string path;
  std::string bearer_token;
  std::string body;
  std::string idempotency_key;
  // The server reads a long body only if the handler first answers kHttpContinue to this request.
  bool is_body_pending = false;
};

struct HttpResponse {
  int status_code = kHttpOk;
  std::string body;
  std::string content_type = "application/json";
};

enum class JsonDefaults { kOmit, kInclude };

// These use the field names of the .proto files. An unknown field is an error.
std::string encode_json(const google::protobuf::Message& message,
                        JsonDefaults defaults = JsonDefaults::kInclude);
// With defaults, and on one line, as in JSON Lines.
std::string encode_json_line(const google::protobuf::Message& message);
Status decode_json(const std::string& text, google::protobuf::Message& message,
                   bool ignores_unknown_fields = false);

// The body of every failure is a v1::Error in JSON.
HttpResponse make_error_response(const v1::Error& error);
HttpResponse make_error_response(const Status& status);
// The inverse of those two; OK for kHttpOk. Any other response gives the error below.
Status get_response_status(const HttpResponse& response);
// A proxy may answer after the node has applied the request, so this has the code of an unknown
// outcome, kDeadlineExceeded.
Status make_foreign_response_error(const std::string& description);

}  // namespace subspace
