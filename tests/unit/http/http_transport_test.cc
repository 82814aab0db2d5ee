#include "http/http_transport.h"

#include "support/status_matchers.h"

namespace subspace {
namespace {

constexpr Duration kTimeout = 60s;

void echo_request(HttpRequest request, const HttpResponder& respond) {
  if (request.bearer_token != "valid") {
    return respond(make_error_response(absl::UnauthenticatedError("bad \"token\"")));
  }
  if (request.is_body_pending) return respond({.status_code = kHttpContinue});
  respond({.body = request.method + " " + request.path + " " + request.body});
}

class HttpTransport : public testing::Test {
 protected:
  StatusOr<HttpResponse> send_request(const HttpRequest& request, const TlsContext* tls = nullptr) {
    return send_http_request({"127.0.0.1", server_->get_port()}, tls, request, kTimeout);
  }

  void restart_with_certificate(const CertifiedKey& authority, const std::string& host) {
    const CertifiedKey identity = issue_certificate(authority, "node", {&host, 1}).value();
    const auto tls = TlsContext::create({.identity = identity}).value();
    server_ = HttpServer::start("127.0.0.1:0", tls, echo_request).value();
  }

  std::unique_ptr<HttpServer> server_ =
      HttpServer::start("127.0.0.1:0", nullptr, echo_request).value();
};

TEST_F(HttpTransport, PassesMethodPathAndBody) {
  EXPECT_EQ(send_request({"POST", "/a?b=c", "valid", "text"}).value().body, "POST /a text");
}

TEST_F(HttpTransport, ErrorSurvivesTheRoundTrip) {
  EXPECT_EQ(get_response_status(send_request({"GET", "/"}).value()),
            absl::UnauthenticatedError("bad \"token\""));
}

TEST_F(HttpTransport, LimitsTheBody) {
  HttpRequest request{"POST", "/", "valid", std::string(kMaxHttpBodyBytes, 'x')};
  EXPECT_EQ(send_request(request).value().status_code, kHttpOk);
  request.body += 'x';
  EXPECT_THAT(get_response_status(send_request(request).value()), FailsWith("33554432 bytes"));
}

TEST_F(HttpTransport, AcceptsALongerBodyForAnAuthorizedRestore) {
  HttpRequest request{"POST", "/v1/backup/restore", "valid",
                      std::string(kMaxHttpBodyBytes + 1, 'x')};
  EXPECT_EQ(send_request(request).value().status_code, kHttpOk);
}

TEST_F(HttpTransport, RefusesLongBodyFromItsHeaders) {
  EXPECT_EQ(send_request({"POST", "/", "", std::string(1 << 20, 'x')}).value().status_code, 401);
}

TEST_F(HttpTransport, RefusesMalformedRequest) {
  EXPECT_THAT(get_response_status(send_request({"GET", "/a b", "valid"}).value()),
              FailsWith("malformed request"));
}

TEST_F(HttpTransport, VerifiesAuthorityAndHost) {
  const CertifiedKey authority = generate_certificate_authority("trusted").value();
  const auto tls = TlsContext::create({.trusted_certificates_pem = authority.certificate_pem});
  const HttpRequest request{"GET", "/", "valid"};
  restart_with_certificate(authority, "127.0.0.1");
  SUBSPACE_EXPECT_OK(send_request(request, tls->get()).status());
  restart_with_certificate(authority, "127.0.0.2");
  EXPECT_THAT(send_request(request, tls->get()).status(), FailsWith("certificate verify failed"));
  restart_with_certificate(generate_certificate_authority("other").value(), "127.0.0.1");
  EXPECT_THAT(send_request(request, tls->get()).status(), FailsWith("certificate verify failed"));
}

}  // namespace
}  // namespace subspace
