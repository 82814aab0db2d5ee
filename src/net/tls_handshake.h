#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "net/tls_context.h"

struct bio_method_st;
struct ssl_st;

namespace subspace {

// OpenSSL's handshake for one connection, as a filter without I/O. With TLS 1.2, it also protects
// the records that follow.
class TlsHandshake {
 public:
  // An empty `server_host` selects the server side. Records to send are appended to `output`.
  TlsHandshake(const TlsContext& context, const std::string& server_host, std::string& output);
  TlsHandshake(const TlsHandshake&) = delete;
  TlsHandshake& operator=(const TlsHandshake&) = delete;
  ~TlsHandshake();

  void set_output(std::string& output) { output_ = &output; }

  // Removes the handshake's records from the front of `input`. Returns whether it is complete.
  StatusOr<bool> advance(std::string_view& input);

  // What a complete handshake has negotiated. Neither secret has protected a record yet.
  bool is_tls12() const;
  uint16_t get_cipher_suite() const;
  size_t get_max_content_bytes() const;
  std::span<const uint8_t> get_read_secret() const { return read_secret_; }
  std::span<const uint8_t> get_write_secret() const { return write_secret_; }

  // TLS 1.2 only. Returns the size of the application data of one whole `record`, which it writes
  // to `plaintext`, a buffer at least as long.
  StatusOr<size_t> open_record(std::string_view record, char* plaintext, std::string& output);
  void seal_records(std::string_view plaintext, std::string& output);
  void send_close_notify(std::string& output);

  // The key log callback, which is the only way in which OpenSSL reveals traffic secrets.
  static void capture_secret(const ssl_st* ssl, const char* line);

 private:
  static const bio_method_st* get_bio_method();
  void verify_server(const std::string& host);

  ssl_st* ssl_;
  std::string_view input_;
  std::string* output_;
  std::vector<uint8_t> read_secret_;
  std::vector<uint8_t> write_secret_;
};

}  // namespace subspace
