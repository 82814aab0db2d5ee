#include "admin/route_table.h"

#include "common/check.h"
#include "http/json_check.h"
#include "operations/operator_access.h"

namespace subspace {
namespace {

constexpr size_t kMaxLoggedBodyBytes = 1000;

}  // namespace

Status decode_request_body(const HttpRequest& request, google::protobuf::Message& message) {
  if (request.body.empty()) return absl::OkStatus();
  SUBSPACE_RETURN_IF_ERROR(check_json_object(request.body));
  return decode_json(request.body, message);
}

void RouteTable::add_route(std::string path, Route route) {
  SUBSPACE_CHECK(routes_.emplace(std::move(path), std::move(route)).second);
}

void RouteTable::handle_request(HttpRequest request, HttpResponder respond) const {
  const auto entry = routes_.find(request.path);
  if (entry == routes_.end()) {
    return respond(make_error_response(absl::NotFoundError("no such path; see /openapi.json")));
  }
  const auto& [path, route] = *entry;
  const StatusOr<Identity> caller = authorize_caller(route.access, request);
  if (!caller.ok()) return respond(make_error_response(caller.status()));
  if (request.method != route.method) {
    HttpResponse response = make_error_response(
        absl::InvalidArgumentError(fmt::format("{} requires the method {}", path, route.method)));
    response.status_code = kHttpMethodNotAllowed;
    return respond(std::move(response));
  }
  if (request.is_body_pending && route.method == "GET") {
    return respond(make_error_response(absl::InvalidArgumentError("a GET request has no body")));
  }
  if (request.is_body_pending) return respond({.status_code = kHttpContinue});
  route.handler({std::move(request), *caller}, std::move(respond));
}

HttpResponder RouteTable::log_response(const RouteRequest& request,
                                       const google::protobuf::Message& body,
                                       HttpResponder respond) {
  std::string action = fmt::format("{} {{ {} }}", request.path,
                                   body.ShortDebugString().substr(0, kMaxLoggedBodyBytes));
  return [caller = request.caller, action = std::move(action),
          respond = std::move(respond)](HttpResponse response) {
    const int code = response.status_code;
    log_operator_action(caller, action, code == kHttpOk ? "done" : fmt::format("status {}", code));
    respond(std::move(response));
  };
}

StatusOr<Identity> RouteTable::authorize_caller(Access access, const HttpRequest& request) const {
  const std::string& token = request.bearer_token;
  if (access == Access::kPublic) return Identity();
  if (token.empty()) {
    return absl::UnauthenticatedError("the header \"Authorization: Bearer <token>\" is missing");
  }
  const StatusOr<Identity> identity = tokens_.verify_token(token);
  if (!identity.ok()) return absl::UnauthenticatedError(identity.status().message());
  if (identity->is_operator || (access == Access::kMonitor && identity->is_monitor) ||
      (access == Access::kModerator && identity->is_moderator)) {
    return identity;
  }
  if (identity->is_moderator && request.method == "POST") {
    log_operator_action(*identity, request.path, "PERMISSION_DENIED");
  }
  return absl::PermissionDeniedError("the token is not an operator's");
}

}  // namespace subspace
