#include "http/http_message.h"

#include <algorithm>
#include <array>

#include <absl/strings/match.h>
#include <absl/strings/strip.h>
#include <fmt/core.h>
#include <google/protobuf/util/json_util.h>

#include "common/log.h"

namespace subspace {
namespace {

struct ErrorMapping {
  int http_code;
  absl::StatusCode status_code;
  v1::ErrorCode error_code;
};

constexpr int kHttpConflict = 409;

// A lookup takes the first match, and otherwise the last row.
constexpr auto kErrorMappings = std::to_array<ErrorMapping>({
    {400, absl::StatusCode::kInvalidArgument, v1::INVALID_ARGUMENT},
    {401, absl::StatusCode::kUnauthenticated, v1::UNAUTHENTICATED},
    {403, absl::StatusCode::kPermissionDenied, v1::PERMISSION_DENIED},
    {404, absl::StatusCode::kNotFound, v1::NOT_FOUND},
    {413, absl::StatusCode::kResourceExhausted, v1::LIMIT_EXCEEDED},
    {503, absl::StatusCode::kUnavailable, v1::UNAVAILABLE},
    {504, absl::StatusCode::kDeadlineExceeded, v1::OUTCOME_UNKNOWN},
    {kHttpConflict, absl::StatusCode::kFailedPrecondition, v1::INVALID_ARGUMENT},
});

template <typename Code>
const ErrorMapping& get_mapping(Code code, Code ErrorMapping::* column) {
  return *std::ranges::find(kErrorMappings.begin(), kErrorMappings.end() - 1, code, column);
}

std::string print_json(const google::protobuf::Message& message, JsonDefaults defaults,
                       bool is_indented) {
  google::protobuf::util::JsonPrintOptions options;
  options.add_whitespace = is_indented;
  options.preserve_proto_field_names = true;
  options.always_print_primitive_fields = defaults == JsonDefaults::kInclude;
  std::string text;
  const auto status = google::protobuf::util::MessageToJsonString(message, &text, options);
  if (!status.ok())
    log_error("cannot encode {} as JSON: {}", message.GetTypeName(), status.ToString());
  return text;
}

}  // namespace

std::string encode_json(const google::protobuf::Message& message, JsonDefaults defaults) {
  return print_json(message, defaults, /*is_indented=*/true);
}

std::string encode_json_line(const google::protobuf::Message& message) {
  return print_json(message, JsonDefaults::kInclude, /*is_indented=*/false) + "\n";
}

Status decode_json(const std::string& text, google::protobuf::Message& message,
                   bool ignores_unknown_fields) {
  google::protobuf::util::JsonParseOptions options;
  options.ignore_unknown_fields = ignores_unknown_fields;
  const absl::string_view json = absl::StripPrefix(text, "\uFEFF");
  const auto status =
      google::protobuf::util::JsonStringToMessage({json.data(), json.size()}, &message, options);
  if (status.ok()) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "invalid JSON for {}: {}", message.GetDescriptor()->name(), status.message().ToString()));
}

HttpResponse make_error_response(const v1::Error& error) {
  return {get_mapping(error.code(), &ErrorMapping::error_code).http_code,
          encode_json(error, JsonDefaults::kOmit)};
}

HttpResponse make_error_response(const Status& status) {
  const ErrorMapping& mapping = get_mapping(status.code(), &ErrorMapping::status_code);
  v1::Error error;
  error.set_code(mapping.error_code);
  error.set_message(std::string(status.message()));
  return {mapping.http_code, encode_json(error, JsonDefaults::kOmit)};
}

Status get_response_status(const HttpResponse& response) {
  if (response.status_code == kHttpOk) return absl::OkStatus();
  const ErrorMapping& mapping = get_mapping(response.status_code, &ErrorMapping::http_code);
  const bool is_node_status =
      mapping.http_code == response.status_code || response.status_code == kHttpMethodNotAllowed;
  v1::Error error;
  // Proxies send JSON with a message and a numeric code too, but only a node names an ErrorCode.
  if (is_node_status && decode_json(response.body, error).ok() &&
      absl::StrContains(response.body, fmt::format("\"{}\"", v1::ErrorCode_Name(error.code()))) &&
      error.code() != v1::ERROR_CODE_UNSPECIFIED) {
    return Status(mapping.status_code, error.message());
  }
  return make_foreign_response_error(fmt::format("HTTP status {}", response.status_code));
}

Status make_foreign_response_error(const std::string& description) {
  return absl::DeadlineExceededError(fmt::format(
      "the response is not a node's, so the request may have been applied: {}", description));
}

}  // namespace subspace
