#include "bench/unverified_handshake.h"

#include <fmt/core.h>
#include <openssl/rand.h>
#include <openssl/sha.h>
#include <openssl/ssl.h>

#include "common/bytes.h"
#include "common/check.h"
#include "net/hmac.h"
#include "net/openssl.h"

// Section numbers are those of RFC 8446.

namespace subspace::bench {
namespace {

using namespace std::string_view_literals;

// A SHA-256 digest, or an X25519 value.
using Secret = std::array<uint8_t, 32>;

constexpr uint16_t kAes128GcmSuite = 0x1301;
constexpr size_t kMessageHeaderBytes = 4;
constexpr size_t kMaxTranscriptBytes = size_t{64} << 10;
constexpr std::string_view kChangeCipherSpecRecord = "\x14\3\3\0\1\1"sv;
constexpr std::string_view kX25519ShareHeader = "\0\x1d\0\x20"sv;

std::string_view to_text(const Secret& secret) {
  return {reinterpret_cast<const char*>(secret.data()), secret.size()};
}

const uint8_t* to_bytes(std::string_view text) {
  return reinterpret_cast<const uint8_t*>(text.data());
}

Secret compute_hash(std::string_view text) {
  Secret digest;
  SUBSPACE_CHECK(SHA256(to_bytes(text), text.size(), digest.data()) != nullptr);
  return digest;
}

Secret compute_hmac(const Secret& key, std::string_view text) {
  Secret digest;
  subspace::compute_hmac(EVP_sha256(), key, text, digest);
  return digest;
}

// HKDF-Expand-Label (7.1), for one digest of output.
Secret expand_label(const Secret& secret, std::string_view label, std::string_view context) {
  std::string input;
  append_big_endian(input, uint16_t{sizeof(Secret)});
  append_length_prefixed(input, std::string("tls13 ").append(label));
  append_length_prefixed(input, context);
  return compute_hmac(secret, input + '\1');
}

Secret derive_next_stage(const Secret& secret, const Secret& key_material) {
  return compute_hmac(expand_label(secret, "derived", to_text(compute_hash(""))),
                      to_text(key_material));
}

std::string prefix_length(std::string_view bytes) {
  std::string result;
  append_big_endian(result, static_cast<uint16_t>(bytes.size()));
  return result.append(bytes);
}

std::string make_message(char type, std::string_view body) {
  return std::string{type, '\0'} + prefix_length(body);
}

std::string make_extension(char type, std::string_view body) {
  return std::string{'\0', type} + prefix_length(body);
}

std::string make_finished(const Secret& traffic_secret, const Secret& transcript_hash) {
  const Secret key = expand_label(traffic_secret, "finished", "");
  return make_message(SSL3_MT_FINISHED, to_text(compute_hmac(key, to_text(transcript_hash))));
}

EVP_PKEY* get_private_key() {
  static const KeyPointer kKey(EVP_PKEY_Q_keygen(nullptr, nullptr, "X25519"));
  SUBSPACE_CHECK(kKey != nullptr);
  return kKey.get();
}

// 4.1.2. Like OpenSSL's, it has a session id, which asks for the compatibility mode of D.4.
std::string make_client_hello() {
  Secret random;
  Secret share;
  size_t share_size = share.size();
  SUBSPACE_CHECK(RAND_bytes(random.data(), random.size()) == 1);
  SUBSPACE_CHECK(EVP_PKEY_get_raw_public_key(get_private_key(), share.data(), &share_size) == 1);
  const std::string extensions =
      make_extension(TLSEXT_TYPE_supported_versions, "\2\3\4") +
      make_extension(TLSEXT_TYPE_supported_groups, prefix_length("\0\x1d"sv)) +
      // ECDSA with P-256 and P-384, Ed25519, and RSA-PSS.
      make_extension(TLSEXT_TYPE_signature_algorithms, prefix_length("\4\3\5\3\10\7\10\4")) +
      make_extension(TLSEXT_TYPE_key_share,
                     prefix_length(std::string(kX25519ShareHeader).append(to_text(share))));
  std::string body = std::string("\3\3").append(to_text(random));
  append_length_prefixed(body, to_text(random));
  body.append(prefix_length("\x13\1")).append("\1\0"sv).append(prefix_length(extensions));
  return make_message(SSL3_MT_CLIENT_HELLO, body);
}

// 4.1.3. Empty unless the server has accepted the cipher suite and the key share.
std::optional<Secret> derive_shared_secret(std::string_view server_hello) {
  ByteReader reader(server_hello);
  const auto read_vector = [&] { return reader.read_bytes(reader.read_big_endian<uint16_t>()); };
  reader.read_bytes(kMessageHeaderBytes + 2 + sizeof(Secret));
  reader.read_bytes(reader.read_big_endian<uint8_t>());
  if (reader.read_big_endian<uint16_t>() != kAes128GcmSuite) return std::nullopt;
  // The compression method, and the length of the extensions.
  reader.read_bytes(3);
  while (!reader.is_empty() && !reader.has_failed()) {
    const auto type = reader.read_big_endian<uint16_t>();
    std::string_view share = read_vector();
    if (type != TLSEXT_TYPE_key_share || !share.starts_with(kX25519ShareHeader)) continue;
    share.remove_prefix(kX25519ShareHeader.size());
    const KeyPointer peer(
        EVP_PKEY_new_raw_public_key(EVP_PKEY_X25519, nullptr, to_bytes(share), share.size()));
    const std::unique_ptr<EVP_PKEY_CTX, OpenSslDeleter<EVP_PKEY_CTX_free>> context(
        EVP_PKEY_CTX_new(get_private_key(), nullptr));
    Secret secret;
    size_t size = secret.size();
    if (peer != nullptr && EVP_PKEY_derive_init(context.get()) == 1 &&
        EVP_PKEY_derive_set_peer(context.get(), peer.get()) == 1 &&
        EVP_PKEY_derive(context.get(), secret.data(), &size) == 1) {
      return secret;
    }
  }
  return std::nullopt;
}

Status make_failure(std::string_view cause) {
  return absl::FailedPreconditionError(fmt::format("TLS failure: {}", cause));
}

class UnverifiedHandshake final : public CustomTlsHandshake {
 public:
  StatusOr<std::optional<Result>> advance(std::string_view& input,
                                          TlsWorkspace& workspace) override {
    if (transcript_.empty()) {
      transcript_ = make_client_hello();
      parsed_size_ = transcript_.size();
      workspace.output.append("\x16\3\1").append(prefix_length(transcript_));
    }
    while (!result_ && take_record(input)) {
      SUBSPACE_RETURN_IF_ERROR(receive_record(std::exchange(record_, {}), workspace));
    }
    return result_;
  }

 private:
  // Moves bytes from `input` until `record_` is whole.
  bool take_record(std::string_view& input) {
    const auto fill_record = [&](size_t size) {
      const std::string_view bytes = input.substr(0, size - std::min(size, record_.size()));
      input.remove_prefix(bytes.size());
      return record_.append(bytes).size() >= size;
    };
    return fill_record(kTlsHeaderBytes) &&
           fill_record(kTlsHeaderBytes +
                       ByteReader(std::string_view(record_).substr(3)).read_big_endian<uint16_t>());
  }

  Status receive_record(std::string_view record, TlsWorkspace& workspace) {
    if (record == kChangeCipherSpecRecord) return absl::OkStatus();
    std::string buffer(record.size(), '\0');
    std::optional<TlsRecordCipher::Content> content{
        {static_cast<TlsContentType>(record.front()), record.substr(kTlsHeaderBytes)}};
    if (reader_) content = reader_->open_record(record, buffer.data());
    if (!content || content->type != TlsContentType::kHandshake)
      return make_failure("a record is not an authentic part of the handshake");
    if (transcript_.append(content->bytes).size() > kMaxTranscriptBytes)
      return make_failure(fmt::format("the handshake exceeds {} bytes", kMaxTranscriptBytes));
    while (!result_ && transcript_.size() >= parsed_size_ + kMessageHeaderBytes) {
      const std::string_view rest = std::string_view(transcript_).substr(parsed_size_);
      const size_t size =
          kMessageHeaderBytes + (ByteReader(rest).read_big_endian<uint32_t>() & 0xffffff);
      if (size > rest.size()) break;
      SUBSPACE_RETURN_IF_ERROR(receive_message(rest.substr(0, size), workspace));
      parsed_size_ += size;
    }
    return absl::OkStatus();
  }

  Secret hash_transcript(size_t size) const {
    return compute_hash(std::string_view(transcript_).substr(0, size));
  }

  // `message` starts at `parsed_size_` of the transcript.
  Status receive_message(std::string_view message, TlsWorkspace& workspace) {
    if (!reader_) return receive_server_hello(message, workspace);
    if (message.front() != SSL3_MT_FINISHED) return absl::OkStatus();
    if (message != make_finished(server_secret_, hash_transcript(parsed_size_)))
      return make_failure("the server's Finished message does not match the transcript");
    const Secret hash = hash_transcript(parsed_size_ + message.size());
    workspace.output.append(kChangeCipherSpecRecord);
    TlsRecordCipher(kAes128GcmSuite, client_secret_, workspace)
        .seal_record({TlsContentType::kHandshake, make_finished(client_secret_, hash)},
                     workspace.output);
    const Secret master_secret = derive_next_stage(handshake_secret_, {});
    result_ = {kAes128GcmSuite, expand_label(master_secret, "s ap traffic", to_text(hash)),
               expand_label(master_secret, "c ap traffic", to_text(hash))};
    return absl::OkStatus();
  }

  Status receive_server_hello(std::string_view message, TlsWorkspace& workspace) {
    const std::optional<Secret> shared_secret = derive_shared_secret(message);
    if (message.front() != SSL3_MT_SERVER_HELLO || !shared_secret)
      return make_failure("the server did not accept TLS 1.3 with X25519 and AES-128-GCM");
    handshake_secret_ = derive_next_stage(compute_hmac({}, to_text({})), *shared_secret);
    const Secret hash = hash_transcript(parsed_size_ + message.size());
    client_secret_ = expand_label(handshake_secret_, "c hs traffic", to_text(hash));
    server_secret_ = expand_label(handshake_secret_, "s hs traffic", to_text(hash));
    reader_.emplace(kAes128GcmSuite, server_secret_, workspace);
    return absl::OkStatus();
  }

  std::string record_;
  // All handshake messages so far. The last may be incomplete.
  std::string transcript_;
  size_t parsed_size_ = 0;
  Secret handshake_secret_{};
  Secret client_secret_{};
  Secret server_secret_{};
  // Set by the ServerHello.
  std::optional<TlsRecordCipher> reader_;
  std::optional<Result> result_;
};

}  // namespace

std::unique_ptr<CustomTlsHandshake> make_unverified_handshake() {
  return std::make_unique<UnverifiedHandshake>();
}

}  // namespace subspace::bench
