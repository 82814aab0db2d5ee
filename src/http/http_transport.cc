#include "http/http_transport.h"

#include <optional>
#include <sstream>
#include <utility>

#include <absl/strings/match.h>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/connect.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

#include "net/socket.h"

namespace subspace {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::awaitable;
using asio::use_awaitable;
using asio::ip::tcp;

constexpr size_t kReadBytes = size_t{64} << 10;
constexpr size_t kMaxHeaderBytes = size_t{8} << 10;
constexpr size_t kMaxResponseBodyBytes = size_t{1} << 30;
constexpr size_t kMaxRestoreBodyBytes = kMaxResponseBodyBytes + 1024;
// A longer body is read only once the handler has accepted the headers.
constexpr size_t kMaxUnconfirmedBodyBytes = size_t{64} << 10;
constexpr Duration kHeaderTimeout = 10s;
constexpr Duration kExchangeTimeout = 120s;
constexpr Duration kAcceptRetryDelay = 100ms;
constexpr char kBearerPrefix[] = "Bearer ";
constexpr char kIdempotencyKeyHeader[] = "Idempotency-Key";

// One connection, with or without TLS. Failures are thrown as boost::system::system_error.
class HttpStream : public std::enable_shared_from_this<HttpStream> {
 public:
  HttpStream(tcp::socket socket, const TlsContext* tls)
      : socket_(std::move(socket)), deadline_(socket_.get_executor()) {
    if (tls != nullptr) tls_.emplace(socket_, SSL_new(tls->get_native_context().get()));
  }

  // Closes the connection after `timeout`, which fails any pending operation.
  void set_timeout(Duration timeout) {
    deadline_.expires_after(timeout);
    deadline_.async_wait([weak_stream = weak_from_this()](boost::system::error_code error) {
      if (const auto stream = weak_stream.lock(); stream && !error) stream->socket_.close(error);
    });
  }

  awaitable<void> accept_handshake() {
    if (tls_) co_await tls_->async_handshake(asio::ssl::stream_base::server, use_awaitable);
  }

  awaitable<void> start_handshake(std::string host) {
    if (!tls_) co_return;
    tls_->set_verify_mode(asio::ssl::verify_peer);
    tls_->set_verify_callback(asio::ssl::host_name_verification(host));
    if (!is_ip_address(host)) SSL_set_tlsext_host_name(tls_->native_handle(), host.c_str());
    co_await tls_->async_handshake(asio::ssl::stream_base::client, use_awaitable);
  }

  awaitable<void> write_text(std::string text) {
    if (tls_) {
      co_await asio::async_write(*tls_, asio::buffer(text), use_awaitable);
    } else {
      co_await asio::async_write(socket_, asio::buffer(text), use_awaitable);
    }
  }

  // The first call reads the header, and the second the body. A parse error is returned.
  template <bool IsRequest>
  awaitable<boost::system::error_code> read_part(http::basic_parser<IsRequest>& parser) {
    const bool is_body = parser.is_header_done();
    size_t parsed_bytes = 0;
    while (!(is_body ? parser.is_done() : parser.is_header_done())) {
      boost::system::error_code error = http::error::need_more;
      const size_t size = input_.size() == 0 ? 0 : parser.put(input_.data(), error);
      input_.consume(size);
      parsed_bytes += size;
      // Beast 1.81 limits a header per call of put(), and a chunk header or trailer not at all.
      const size_t pending_bytes = error == http::error::need_more ? input_.size() : 0;
      if (pending_bytes + (is_body ? 0 : parsed_bytes) > kMaxHeaderBytes) {
        co_return http::error::header_limit;
      }
      if (error == http::error::need_more) {
        co_await read_input();
      } else if (error) {
        co_return error;
      }
    }
    co_return boost::system::error_code();
  }

  // Closing with unread input would reset the connection before the peer has read the response.
  awaitable<void> discard_input() {
    for (set_timeout(1s);; input_.clear()) co_await read_input();
  }

 private:
  awaitable<void> read_input() {
    const asio::mutable_buffer space = input_.prepare(kReadBytes);
    if (tls_) {
      input_.commit(co_await tls_->async_read_some(space, use_awaitable));
    } else {
      input_.commit(co_await socket_.async_read_some(space, use_awaitable));
    }
  }

  tcp::socket socket_;
  std::optional<asio::ssl::stream<tcp::socket&>> tls_;
  asio::steady_timer deadline_;
  boost::beast::flat_buffer input_;
};

template <typename Message>
std::string serialize_header(Message& message) {
  message.prepare_payload();
  std::ostringstream output;
  output << message.base();
  return std::move(output).str();
}

std::string encode_response(HttpResponse response, http::verb method, bool is_keep_alive) {
  http::response<http::string_body> message;
  message.result(response.status_code);
  message.set(http::field::content_type, response.content_type);
  message.set(http::field::cache_control, "no-store");
  message.set("X-Content-Type-Options", "nosniff");
  message.set("Content-Security-Policy",
              "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
              "object-src 'none'; require-trusted-types-for 'script'");
  if (message.result() == http::status::unauthorized) {
    message.set(http::field::www_authenticate, "Bearer");
  }
  message.keep_alive(is_keep_alive);
  message.body() = std::move(response.body);
  std::string header = serialize_header(message);
  if (method == http::verb::head) return header;
  // Reuses the body's buffer: a stream would allocate up to four times its size while it grows.
  return std::move(message.body().insert(0, header));
}

std::string encode_request(const Address& server, const HttpRequest& request) {
  http::request<http::string_body> message;
  message.method_string(request.method);
  message.target(request.path);
  message.set(http::field::host, format_address(server));
  message.set(http::field::authorization, kBearerPrefix + request.bearer_token);
  if (!request.idempotency_key.empty()) message.set(kIdempotencyKeyHeader, request.idempotency_key);
  message.body() = request.body;
  return serialize_header(message) + request.body;
}

HttpRequest convert_header(const http::request<http::string_body>& message) {
  const std::string target(message.target());
  HttpRequest request{std::string(message.method_string()), target.substr(0, target.find('?'))};
  if (message.method() == http::verb::head) request.method = "GET";
  request.idempotency_key = std::string(message[kIdempotencyKeyHeader]);
  const std::string authorization(message[http::field::authorization]);
  if (absl::StartsWithIgnoreCase(authorization, kBearerPrefix)) {
    request.bearer_token = authorization.substr(sizeof(kBearerPrefix) - 1);
  }
  return request;
}

size_t get_max_body_bytes(const HttpRequest& request) {
  return request.path == kRestorePath ? kMaxRestoreBodyBytes : kMaxHttpBodyBytes;
}

HttpResponse make_parse_error_response(const boost::system::error_code& error,
                                       size_t max_body_bytes) {
  if (error == http::error::body_limit) {
    return make_error_response(absl::ResourceExhaustedError(
        fmt::format("the request body exceeds the limit of {} bytes", max_body_bytes)));
  }
  return make_error_response(absl::InvalidArgumentError("malformed request: " + error.message()));
}

awaitable<void> run_client(const Address& server, tcp::resolver::results_type endpoints,
                           const TlsContext* tls, const HttpRequest& request,
                           StatusOr<HttpResponse>& result) {
  const auto executor = co_await asio::this_coro::executor;
  tcp::socket socket(executor);
  co_await asio::async_connect(socket, endpoints, use_awaitable);
  socket.set_option(tcp::no_delay(true));
  HttpStream stream(std::move(socket), tls);
  co_await stream.start_handshake(server.host);
  co_await stream.write_text(encode_request(server, request));

  http::response_parser<http::string_body> parser;
  parser.body_limit(kMaxResponseBodyBytes);
  while (!parser.is_done()) {
    const boost::system::error_code error = co_await stream.read_part(parser);
    if (error) throw boost::system::system_error(error);
  }
  result = HttpResponse{static_cast<int>(parser.get().result_int()), std::move(parser.get().body()),
                        std::string(parser.get()[http::field::content_type])};
}

}  // namespace

struct HttpServer::State : std::enable_shared_from_this<State> {
  using RequestParser = http::request_parser<http::string_body>;

  struct PendingResponse {
    asio::steady_timer signal;
    HttpResponse response;
  };

  awaitable<void> accept_connections() {
    asio::steady_timer delay(context);
    while (true) {
      boost::system::error_code error;
      tcp::socket socket(context);
      co_await acceptor.async_accept(socket, asio::redirect_error(use_awaitable, error));
      if (error) {
        delay.expires_after(kAcceptRetryDelay);
        co_await delay.async_wait(use_awaitable);
      } else if (connection_count < kMaxConnections) {
        ++connection_count;
        asio::co_spawn(context, serve_connection(std::move(socket)),
                       [this](const std::exception_ptr& /*failure*/) { --connection_count; });
      }
    }
  }

  awaitable<void> serve_connection(tcp::socket socket) {
    const auto stream = std::make_shared<HttpStream>(std::move(socket), tls.get());
    stream->set_timeout(kHeaderTimeout);
    co_await stream->accept_handshake();
    for (bool is_keep_alive = true; is_keep_alive; stream->set_timeout(kHeaderTimeout)) {
      RequestParser parser;
      parser.body_limit(kMaxRestoreBodyBytes);
      HttpResponse response = co_await serve_request(*stream, parser);
      is_keep_alive = parser.is_done() && parser.keep_alive();
      co_await stream->write_text(
          encode_response(std::move(response), parser.get().method(), is_keep_alive));
      if (!parser.is_done()) co_await stream->discard_input();
    }
  }

  awaitable<HttpResponse> serve_request(HttpStream& stream, RequestParser& parser) {
    boost::system::error_code error = co_await stream.read_part(parser);
    HttpRequest request = convert_header(parser.get());
    // The parser has checked Content-Length already, so its new limit applies only to chunks.
    const size_t max_body_bytes = get_max_body_bytes(request);
    parser.body_limit(max_body_bytes);
    if (!error && parser.content_length().value_or(0) > max_body_bytes)
      error = http::error::body_limit;
    if (error) co_return make_parse_error_response(error, max_body_bytes);
    stream.set_timeout(kExchangeTimeout);
    if (parser.chunked() || parser.content_length().value_or(0) > kMaxUnconfirmedBodyBytes) {
      request.is_body_pending = true;
      HttpResponse response = co_await call_handler(request);
      if (response.status_code != kHttpContinue) co_return response;
      request.is_body_pending = false;
    }
    if (parser.get().count(http::field::expect) != 0) {
      co_await stream.write_text("HTTP/1.1 100 Continue\r\n\r\n");
    }
    error = co_await stream.read_part(parser);
    if (error) co_return make_parse_error_response(error, max_body_bytes);
    request.body = std::move(parser.get().body());
    co_return co_await call_handler(std::move(request));
  }

  awaitable<HttpResponse> call_handler(HttpRequest request) {
    const auto pending = std::make_shared<PendingResponse>(
        asio::steady_timer(context, kExchangeTimeout / 2),
        make_error_response(absl::DeadlineExceededError("the node did not answer in time")));
    handler(std::move(request), [state = shared_from_this(),
                                 weak_pending = std::weak_ptr(pending)](HttpResponse response) {
      asio::post(state->context, [weak_pending, response = std::move(response)]() mutable {
        const auto target = weak_pending.lock();
        if (!target) return;
        target->response = std::move(response);
        target->signal.cancel();
      });
    });
    boost::system::error_code ignored;
    co_await pending->signal.async_wait(asio::redirect_error(use_awaitable, ignored));
    co_return std::move(pending->response);
  }

  std::shared_ptr<TlsContext> tls;
  HttpHandler handler;
  size_t connection_count = 0;
  asio::io_context context;
  tcp::acceptor acceptor{context};
};

StatusOr<std::unique_ptr<HttpServer>> HttpServer::start(std::string_view address,
                                                        std::shared_ptr<TlsContext> tls,
                                                        HttpHandler handler) {
  SUBSPACE_ASSIGN_OR_RETURN(const Address parsed, parse_address(address));
  SUBSPACE_ASSIGN_OR_RETURN(const UniqueDescriptor socket, open_listening_socket(parsed));
  auto state = std::make_shared<State>();
  state->tls = std::move(tls);
  state->handler = std::move(handler);
  state->acceptor.assign(absl::StrContains(parsed.host, ':') ? tcp::v6() : tcp::v4(),
                         ::fcntl(socket.get(), F_DUPFD_CLOEXEC, 0));
  asio::co_spawn(state->context, state->accept_connections(), asio::detached);
  return std::unique_ptr<HttpServer>(
      new HttpServer(std::move(state), get_local_port(socket.get())));
}

HttpServer::HttpServer(std::shared_ptr<State> state, uint16_t port)
    : state_(std::move(state)), port_(port), thread_([this] { state_->context.run(); }) {}

HttpServer::~HttpServer() {
  state_->context.stop();
  thread_.join();
}

StatusOr<HttpResponse> send_http_request(const Address& server, const TlsContext* tls,
                                         const HttpRequest& request, Duration timeout) {
  const auto make_failure = [&](const std::string& cause) {
    return absl::UnavailableError(
        fmt::format("no response from {}: {}", format_address(server), cause));
  };
  StatusOr<HttpResponse> result = make_failure(fmt::format("timeout after {} ms", timeout / 1ms));
  try {
    asio::io_context context;
    // A slow name server does not use up `timeout`.
    auto endpoints = tcp::resolver(context).resolve(server.host, std::to_string(server.port));
    asio::co_spawn(context, run_client(server, std::move(endpoints), tls, request, result),
                   [](const std::exception_ptr& failure) {
                     if (failure) std::rethrow_exception(failure);
                   });
    context.run_for(timeout);
  } catch (const boost::system::system_error& error) {
    return make_failure(error.code().message());
  }
  return result;
}

}  // namespace subspace
