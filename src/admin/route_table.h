#pragma once

#include <functional>
#include <map>
#include <string>
#include <type_traits>

#include <google/protobuf/empty.pb.h>

#include "auth/token.h"
#include "http/http_transport.h"

namespace subspace {

// The token that a route accepts besides an operator's.
enum class Access : uint8_t { kPublic, kMonitor, kModerator, kOperator };

struct RouteRequest : HttpRequest {
  // Empty on a public route.
  Identity caller;
};

struct Route {
  std::string method = "GET";
  // For the OpenAPI description, which omits a route without one.
  std::string summary;
  Access access = Access::kOperator;
  std::function<void(RouteRequest, HttpResponder)> handler;
  // Set if the body is this message in JSON.
  const google::protobuf::Descriptor* request_type = nullptr;
  const google::protobuf::Descriptor* response_type = nullptr;
  bool reads_idempotency_key = false;
};

template <typename Response>
using MessageResponder = std::function<void(const StatusOr<Response>&)>;
using NoBody = google::protobuf::Empty;

// An empty body is an empty message.
Status decode_request_body(const HttpRequest& request, google::protobuf::Message& message);

// The endpoints of a node's HTTP API, and the one place that checks their tokens. It is used on the
// event loop.
class RouteTable {
 public:
  explicit RouteTable(const TokenVerifier& tokens) : tokens_(tokens) {}

  void add_route(std::string path, Route route);

  // A GET route if `Request` is NoBody, and otherwise a POST route, whose requests are logged.
  template <typename Request, typename Response>
  void add_json_route(std::string path, std::string summary,
                      std::function<void(const Request&, MessageResponder<Response>)> handler,
                      Access access = Access::kOperator) {
    constexpr bool kHasBody = !std::is_same_v<Request, NoBody>;
    const auto decode_and_handle = [handler](const RouteRequest& request, HttpResponder respond) {
      Request message;
      if (const Status status = decode_request_body(request, message); !status.ok()) {
        return respond(make_error_response(status));
      }
      if (kHasBody) respond = log_response(request, message, std::move(respond));
      handler(message, [respond](const StatusOr<Response>& response) {
        respond(response.ok() ? HttpResponse{.body = encode_json(*response)}
                              : make_error_response(response.status()));
      });
    };
    add_route(std::move(path), {.method = kHasBody ? "POST" : "GET",
                                .summary = std::move(summary),
                                .access = access,
                                .handler = decode_and_handle,
                                .request_type = kHasBody ? Request::descriptor() : nullptr,
                                .response_type = Response::descriptor()});
  }

  void handle_request(HttpRequest request, HttpResponder respond) const;

  // By path.
  const std::map<std::string, Route>& get_routes() const { return routes_; }

 private:
  static HttpResponder log_response(const RouteRequest& request,
                                    const google::protobuf::Message& body, HttpResponder respond);
  StatusOr<Identity> authorize_caller(Access access, const HttpRequest& request) const;

  const TokenVerifier& tokens_;
  std::map<std::string, Route> routes_;
};

}  // namespace subspace
