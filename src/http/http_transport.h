#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <thread>

#include "common/time.h"
#include "http/http_message.h"
#include "net/address.h"
#include "net/tls_context.h"

namespace subspace {

// Its body is a block of a backup, which may be as large as the response that delivered the block.
inline constexpr char kRestorePath[] = "/v1/backup/restore";

// Sends the response. Any thread may call it, even after the server is destroyed.
using HttpResponder = std::function<void(HttpResponse)>;
using HttpHandler = std::function<void(HttpRequest, HttpResponder)>;

// An HTTP/1.1 server on a thread of its own, where it also calls the handler.
class HttpServer {
 public:
  static constexpr size_t kMaxConnections = 256;

  // A null `tls` selects plain HTTP.
  static StatusOr<std::unique_ptr<HttpServer>> start(std::string_view address,
                                                     std::shared_ptr<TlsContext> tls,
                                                     HttpHandler handler);
  ~HttpServer();

  uint16_t get_port() const { return port_; }

 private:
  struct State;

  HttpServer(std::shared_ptr<State> state, uint16_t port);

  std::shared_ptr<State> state_;
  uint16_t port_;
  std::thread thread_;
};

// Blocks for one request on a new connection. Fails with kUnavailable if no response arrives.
StatusOr<HttpResponse> send_http_request(const Address& server, const TlsContext* tls,
                                         const HttpRequest& request, Duration timeout);

}  // namespace subspace
