#pragma once

#include <span>
#include <string>
#include <string_view>

#include "common/status.h"
#include "net/tls_context.h"

struct bio_method_st;
struct ssl_st;

namespace subspace {

// The TLS state of one connection, as a filter without I/O. Each call consumes all of its input,
// and appends the records that must be sent to `output`.
class TlsSession {
 public:
  // An empty `server_host` selects the server side. `output` must outlive the session.
  TlsSession(const TlsContext& context, const std::string& server_host, std::string& output);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession();

  bool is_established() const { return is_established_; }
  // Not OK once the session has failed or the peer has closed it.
  const Status& get_status() const { return status_; }

  // Advances the handshake and returns the decrypted prefix of `plaintext`, which must be longer
  // than `ciphertext` by kMaxRecordBytes.
  std::string_view decrypt(std::string_view ciphertext, std::span<char> plaintext);
  void encrypt(std::string_view plaintext);
  void send_close_notify();

  static constexpr size_t kMaxRecordBytes = size_t{17} << 10;

 private:
  static const bio_method_st* get_bio_method();
  void verify_server(const std::string& host);
  // Records a failure, unless the call that returned `result` only needs more input.
  bool check_result(int result);

  ssl_st* ssl_;
  std::string_view input_;
  std::string& output_;
  bool is_established_ = false;
  Status status_;
};

}  // namespace subspace
