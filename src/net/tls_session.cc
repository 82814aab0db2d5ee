#include "net/tls_session.h"

#include <fmt/core.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include "common/bytes.h"
#include "common/check.h"

namespace subspace {
namespace {

using namespace std::string_view_literals;

// Above the longest session ticket message.
constexpr size_t kMaxHandshakeMessageBytes = size_t{132} << 10;

// TLS 1.2 has no content type within a record, but an explicit nonce.
constexpr size_t kMaxTls12RecordBytes = kMaxTlsRecordBytes - 1 + 8;

constexpr std::string_view kKeyUpdateHeader = "\x18\0\0\x01"sv;
constexpr std::string_view kKeyUpdate = "\x18\0\0\x01\0"sv;
constexpr std::string_view kKeyUpdateWithRequest = "\x18\0\0\x01\x01"sv;
constexpr std::string_view kCloseNotify = "\x01\0"sv;

Status make_alert_error(std::string_view direction, int description) {
  const char* reason =
      ERR_reason_error_string(ERR_PACK(ERR_LIB_SSL, 0, SSL_AD_REASON_OFFSET + description));
  return absl::FailedPreconditionError(fmt::format("TLS failure: {} alert {} ({})", direction,
                                                   description,
                                                   reason == nullptr ? "unknown" : reason));
}

}  // namespace

TlsSession::TlsSession(const TlsContext& context, const std::string& server_host,
                       TlsWorkspace& workspace, OverheadMeter& meter)
    : workspace_(&workspace), meter_(meter), is_server_(server_host.empty()) {
  if (const TlsHandshakeFactory make_handshake = context.get_handshake_factory();
      make_handshake != nullptr && !is_server_) {
    custom_handshake_ = make_handshake();
  } else {
    handshake_ = std::make_unique<TlsHandshake>(context, server_host, workspace.output);
  }
}

std::string_view TlsSession::decrypt(std::string_view ciphertext, std::span<char> plaintext) {
  SUBSPACE_CHECK(plaintext.size() >= ciphertext.size() + kMaxTlsRecordBytes);
  if (!is_established() && status_.ok()) advance_handshake(ciphertext);
  if (!is_established() || !status_.ok()) return {};

  std::string joined;
  if (!partial_record_.empty()) {
    joined.swap(partial_record_);
    ciphertext = joined.append(ciphertext);
  }
  size_t size = 0;
  while (status_.ok() && ciphertext.size() >= kTlsHeaderBytes) {
    const size_t record_size =
        kTlsHeaderBytes + ByteReader(ciphertext.substr(3)).read_big_endian<uint16_t>();
    if (record_size > (is_tls12_ ? kMaxTls12RecordBytes : kMaxTlsRecordBytes)) {
      send_fatal_alert(SSL_AD_RECORD_OVERFLOW);
    }
    if (!status_.ok() || record_size > ciphertext.size()) break;
    const size_t data_size = receive_record(ciphertext.substr(0, record_size), &plaintext[size]);
    status_.Update(meter_.count_record(data_size));
    size += data_size;
    ciphertext.remove_prefix(record_size);
  }
  if (status_.ok() && !ciphertext.empty()) partial_record_ = ciphertext;
  return {plaintext.data(), size};
}

void TlsSession::encrypt(std::string_view plaintext) {
  if (is_tls12_) return handshake_->seal_records(plaintext, workspace_->output);
  while (!plaintext.empty()) {
    if (std::exchange(is_key_update_requested_, false) ||
        writer_->get_record_count() >= kMaxTlsRecordsPerKey) {
      send_record(TlsContentType::kHandshake, kKeyUpdate);
      writer_->update_key();
    }
    const std::string_view content = plaintext.substr(0, max_content_bytes_);
    send_record(TlsContentType::kApplicationData, content);
    plaintext.remove_prefix(content.size());
  }
}

void TlsSession::send_close_notify() {
  if (is_tls12_) return handshake_->send_close_notify(workspace_->output);
  send_record(TlsContentType::kAlert, kCloseNotify);
}

void TlsSession::set_workspace(TlsWorkspace& workspace) {
  workspace_ = &workspace;
  if (handshake_) handshake_->set_output(workspace.output);
  if (writer_) writer_->set_workspace(workspace);
  if (reader_) reader_->set_workspace(workspace);
}

void TlsSession::advance_custom_handshake(std::string_view& input) {
  const auto progress = custom_handshake_->advance(input, *workspace_);
  status_ = progress.status();
  const std::optional<CustomTlsHandshake::Result> result = progress.value_or(std::nullopt);
  if (!result) return;
  reader_.emplace(result->cipher_suite, result->read_secret, *workspace_);
  writer_.emplace(result->cipher_suite, result->write_secret, *workspace_);
  custom_handshake_.reset();
}

void TlsSession::advance_handshake(std::string_view& input) {
  if (custom_handshake_) return advance_custom_handshake(input);
  const StatusOr<bool> is_complete = handshake_->advance(input);
  status_ = is_complete.status();
  if (!is_complete.value_or(false)) return;
  is_tls12_ = handshake_->is_tls12();
  if (is_tls12_) return;
  reader_.emplace(handshake_->get_cipher_suite(), handshake_->get_read_secret(), *workspace_);
  writer_.emplace(handshake_->get_cipher_suite(), handshake_->get_write_secret(), *workspace_);
  max_content_bytes_ = handshake_->get_max_content_bytes();
  handshake_.reset();
}

size_t TlsSession::receive_record(std::string_view record, char* plaintext) {
  if (is_tls12_) {
    const StatusOr<size_t> size = handshake_->open_record(record, plaintext, workspace_->output);
    status_ = size.status();
    return size.value_or(0);
  }
  if (static_cast<TlsContentType>(record.front()) != TlsContentType::kApplicationData) {
    send_fatal_alert(SSL_AD_UNEXPECTED_MESSAGE);
    return 0;
  }
  const auto content = reader_->open_record(record, plaintext);
  const bool is_between_messages = partial_handshake_message_.empty();
  if (!content) {
    send_fatal_alert(SSL_AD_BAD_RECORD_MAC);
  } else if (content->bytes.size() > max_content_bytes_) {
    send_fatal_alert(SSL_AD_RECORD_OVERFLOW);
  } else if (content->type == TlsContentType::kApplicationData && is_between_messages) {
    return content->bytes.size();
  } else if (content->type == TlsContentType::kHandshake && !content->bytes.empty()) {
    receive_handshake_messages(content->bytes);
  } else if (content->type == TlsContentType::kAlert && !content->bytes.empty() &&
             is_between_messages) {
    receive_alert(content->bytes);
  } else {
    send_fatal_alert(SSL_AD_UNEXPECTED_MESSAGE);
  }
  return 0;
}

void TlsSession::receive_alert(std::string_view alert) {
  if (alert.size() != kCloseNotify.size()) return send_fatal_alert(SSL_AD_DECODE_ERROR);
  const auto description = static_cast<uint8_t>(alert[1]);
  // Not an error: close_notify follows it (RFC 8446, section 6.1).
  if (description == SSL_AD_USER_CANCELLED) return;
  status_ = description == SSL_AD_CLOSE_NOTIFY
                ? absl::UnavailableError("connection closed by the peer")
                : make_alert_error("received", description);
}

// Two kinds may follow the handshake: a key update, and a session ticket from a TLS proxy, which
// a client ignores.
void TlsSession::receive_handshake_messages(std::string_view bytes) {
  std::string_view messages = partial_handshake_message_.append(bytes);
  while (messages.size() >= sizeof(uint32_t)) {
    if (messages.front() == SSL3_MT_KEY_UPDATE) {
      if (messages == kKeyUpdateHeader) break;
      receive_key_update(messages);
      return partial_handshake_message_.clear();
    }
    ByteReader reader(messages);
    const size_t size = reader.read_big_endian<uint32_t>() & 0xff'ffffU;
    if (is_server_ || messages.front() != SSL3_MT_NEWSESSION_TICKET ||
        size > kMaxHandshakeMessageBytes) {
      return send_fatal_alert(SSL_AD_UNEXPECTED_MESSAGE);
    }
    reader.read_bytes(size);
    if (reader.has_failed()) break;
    messages = reader.get_remainder();
  }
  partial_handshake_message_.erase(0, partial_handshake_message_.size() - messages.size());
}

// `message` extends to the end of its record.
void TlsSession::receive_key_update(std::string_view message) {
  if (!message.starts_with(kKeyUpdateHeader)) return send_fatal_alert(SSL_AD_DECODE_ERROR);
  // Nothing may follow a key update under the old key.
  if (message.size() > kKeyUpdate.size()) return send_fatal_alert(SSL_AD_UNEXPECTED_MESSAGE);
  if (message != kKeyUpdate && message != kKeyUpdateWithRequest) {
    return send_fatal_alert(SSL_AD_ILLEGAL_PARAMETER);
  }
  is_key_update_requested_ |= message == kKeyUpdateWithRequest;
  reader_->update_key();
}

void TlsSession::send_record(TlsContentType type, std::string_view content) {
  // A peer that has closed its direction or exceeded a limit may still read, but nothing follows
  // an alert.
  if (status_.ok() || absl::IsUnavailable(status_) || absl::IsResourceExhausted(status_))
    writer_->seal_record({type, content}, workspace_->output);
}

void TlsSession::send_fatal_alert(int description) {
  // OpenSSL has no call that sends an alert.
  if (!is_tls12_)
    send_record(TlsContentType::kAlert, std::string{SSL3_AL_FATAL, static_cast<char>(description)});
  status_ = make_alert_error("sent", description);
}

}  // namespace subspace
