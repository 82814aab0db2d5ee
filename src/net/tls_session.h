#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "common/status.h"
#include "net/custom_tls_handshake.h"
#include "net/overhead_meter.h"
#include "net/tls_handshake.h"
#include "net/tls_record_cipher.h"

namespace subspace {

// The TLS state of one connection, as a filter without I/O. Each call consumes all of its input,
// and appends the records that must be sent to the workspace. As with kernel TLS, OpenSSL's
// connection object serves only the handshake, except in a TLS 1.2 session.
class TlsSession {
 public:
  // An empty `server_host` selects the server side. `workspace` and `meter` must outlive the
  // session.
  TlsSession(const TlsContext& context, const std::string& server_host, TlsWorkspace& workspace,
             OverheadMeter& meter);

  bool is_established() const { return writer_.has_value() || is_tls12_; }
  // Not OK once the session has failed or the peer has closed it.
  const Status& get_status() const { return status_; }

  // Advances the handshake and returns the decrypted prefix of `plaintext`, which must be longer
  // than `ciphertext` by kMaxTlsRecordBytes.
  std::string_view decrypt(std::string_view ciphertext, std::span<char> plaintext);

  // These require an established session.
  void encrypt(std::string_view plaintext);
  void send_close_notify();
  void set_workspace(TlsWorkspace& workspace);

 private:
  void advance_handshake(std::string_view& input);
  void advance_custom_handshake(std::string_view& input);
  // Returns the size of the application data that it has written to `plaintext`.
  size_t receive_record(std::string_view record, char* plaintext);
  void receive_alert(std::string_view alert);
  void receive_handshake_messages(std::string_view bytes);
  void receive_key_update(std::string_view message);
  void send_record(TlsContentType type, std::string_view content);
  void send_fatal_alert(int description);

  TlsWorkspace* workspace_;
  OverheadMeter& meter_;
  Status status_;
  size_t max_content_bytes_ = kMaxTlsContentBytes;
  const bool is_server_;
  bool is_key_update_requested_ = false;
  // If set, `handshake_` remains, in place of `writer_` and `reader_`.
  bool is_tls12_ = false;
  std::optional<TlsRecordCipher> writer_;
  std::optional<TlsRecordCipher> reader_;
  std::string partial_record_;
  std::string partial_handshake_message_;
  // A new session has one of these two.
  std::unique_ptr<TlsHandshake> handshake_;
  std::unique_ptr<CustomTlsHandshake> custom_handshake_;
};

}  // namespace subspace
