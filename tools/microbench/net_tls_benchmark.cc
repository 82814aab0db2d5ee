#include <malloc.h>

#include <deque>

#include <benchmark/benchmark.h>
#include <openssl/ssl.h>

#include "common/check.h"
#include "net/openssl.h"
#include "net/tls_session.h"
#include "support/seeded_random.h"

namespace subspace {
namespace {

constexpr size_t kConnectionCount = 3750;

// A TlsSession that is connected to OpenSSL's record layer.
struct SessionPair {
  SessionPair(const TlsContext& context, TlsWorkspace& workspace)
      : session(context, "localhost", workspace, meter),
        ssl(SSL_new(context.get_native_context().get())) {
    BIO* input = BIO_new(BIO_s_mem());
    BIO* output = BIO_new(BIO_s_mem());
    SSL_set_bio(ssl.get(), input, output);
    SSL_set_accept_state(ssl.get());
    SSL_set_mode(ssl.get(), SSL_MODE_RELEASE_BUFFERS);
    std::array<char, kMaxTlsRecordBytes> ciphertext;
    std::array<char, 2 * kMaxTlsRecordBytes> plaintext;
    for (int flight = 0; flight < 2; ++flight) {
      size_t size = 0;
      BIO_read_ex(output, ciphertext.data(), ciphertext.size(), &size);
      session.decrypt({ciphertext.data(), size}, plaintext);
      BIO_write_ex(input, workspace.output.data(), workspace.output.size(), &size);
      workspace.output.clear();
      SSL_do_handshake(ssl.get());
    }
    SUBSPACE_CHECK(session.is_established() && SSL_is_init_finished(ssl.get()) == 1);
    SSL_set_bio(ssl.get(), BIO_new(BIO_s_null()), BIO_new(BIO_s_null()));
  }

  OverheadMeter meter;
  TlsSession session;
  std::unique_ptr<SSL, OpenSslDeleter<SSL_free>> ssl;
};

// Seals a frame of 100 bytes for a random one of a node's connections.
template <bool kUsesOpenSsl>
void measure_record(benchmark::State& state) {
  const CertifiedKey authority = generate_certificate_authority("benchmark CA").value();
  const std::vector<std::string> hosts = {"localhost"};
  const TlsOptions options{issue_certificate(authority, "node", hosts).value(),
                           authority.certificate_pem};
  const std::shared_ptr<TlsContext> context = TlsContext::create(options).value();
  TlsWorkspace workspace;
  std::deque<SessionPair> pairs;
  while (pairs.size() < kConnectionCount) pairs.emplace_back(*context, workspace);

  const std::string frame(100, 'x');
  SeededRandom random(1);
  for ([[maybe_unused]] const auto iteration : state) {
    SessionPair& pair = random.choose_element(pairs);
    if (kUsesOpenSsl) {
      SUBSPACE_CHECK(SSL_write(pair.ssl.get(), frame.data(), static_cast<int>(frame.size())) > 0);
    } else {
      pair.session.encrypt(frame);
      workspace.output.clear();
    }
  }
  const size_t heap_bytes = mallinfo2().uordblks;
  for (SessionPair& pair : pairs) pair.ssl.reset();
  const size_t openssl_bytes = (heap_bytes - mallinfo2().uordblks) / kConnectionCount;
  state.counters["state_bytes"] =
      static_cast<double>(kUsesOpenSsl ? openssl_bytes : sizeof(TlsSession));
}

BENCHMARK(measure_record<true>)->Iterations(500'000);
BENCHMARK(measure_record<false>)->Iterations(500'000);

}  // namespace
}  // namespace subspace
