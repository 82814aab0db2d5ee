#include <openssl/ssl.h>

#include "common/bytes.h"
#include "fuzz_script.h"
#include "fuzz_target.h"
#include "net/tls_session.h"

// Random bytes never pass authentication, so the input is a script for a peer that has the keys:
//
//   u8 role and cipher suite | u8 fragment size | script

namespace subspace {
namespace {

using namespace std::string_literals;

enum class Operation : uint8_t {
  kData,         // the bytes, repeated `argument` times
  kKeyUpdate,    // with a request if `argument` is odd, and split into two records
  kReply,        // the session encrypts the bytes, repeated `argument` times
  kAnyContent,   // an authentic record of content type `argument`; type 0 is padding
  kFlippedBit,   // a data record with bit `argument` inverted
  kReplay,       // the previous record again
  kUnprotected,  // the bytes as they are
  kCount,
};

std::shared_ptr<TlsContext> create_context() {
  const CertifiedKey authority = generate_certificate_authority("fuzzer CA").value();
  const std::vector<std::string> hosts = {"localhost"};
  return TlsContext::create(
             {issue_certificate(authority, "fuzzer", hosts).value(), authority.certificate_pem})
      .value();
}

const TlsContext& select_cipher_suite(size_t index) {
  constexpr std::array kSuites{"TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384",
                               "TLS_CHACHA20_POLY1305_SHA256"};
  static const std::shared_ptr<TlsContext> kContext = create_context();
  SUBSPACE_CHECK(SSL_CTX_set_ciphersuites(kContext->get_native_context().get(),
                                          kSuites[index % kSuites.size()]) == 1);
  return *kContext;
}

class ScriptedPeer {
 public:
  ScriptedPeer(const TlsContext& context, bool is_session_server, size_t fragment_bytes)
      : session_(context, is_session_server ? "" : "localhost", workspace_, meter_),
        fragment_bytes_(fragment_bytes) {
    TlsHandshake handshake(context, is_session_server ? "localhost" : "", undelivered_);
    for (int flight = 0; flight < 3; ++flight) {
      const std::string records = std::exchange(workspace_.output, {});
      std::string_view input = records;
      SUBSPACE_CHECK(handshake.advance(input).ok());
      deliver_records();
    }
    SUBSPACE_CHECK(session_.is_established());
    writer_.emplace(handshake.get_cipher_suite(), handshake.get_write_secret(), workspace_);
    reader_.emplace(handshake.get_cipher_suite(), handshake.get_read_secret(), workspace_);
  }

  void run_operation(Operation operation, uint8_t argument, std::string_view bytes) {
    std::string repeated;
    for (int count = 0; count < argument; ++count) repeated.append(bytes);
    switch (operation) {
      case Operation::kData:
        // A little above the limit, to reach the check for oversized records.
        repeated.resize(std::min(repeated.size(), kMaxTlsContentBytes + argument % 2));
        is_stream_corrupt_ |= repeated.size() > kMaxTlsContentBytes;
        return seal_record(TlsContentType::kApplicationData, repeated);
      case Operation::kKeyUpdate:
        return send_key_update(argument);
      case Operation::kReply:
        deliver_records();
        if (!session_.get_status().ok()) return;
        expected_reply_ += repeated;
        return session_.encrypt(repeated);
      case Operation::kAnyContent:
        may_fail_ = true;
        return seal_record(static_cast<TlsContentType>(argument), bytes);
      case Operation::kFlippedBit:
        is_stream_corrupt_ = true;
        seal_record(TlsContentType::kApplicationData, bytes);
        return flip_bit(argument);
      case Operation::kReplay:
        is_stream_corrupt_ |= !previous_record_.empty();
        undelivered_ += previous_record_;
        return;
      default:
        is_stream_corrupt_ |= !bytes.empty();
        undelivered_ += bytes;
    }
  }

  void check_outcome() {
    deliver_records();
    const bool has_failed = !session_.get_status().ok();
    SUBSPACE_CHECK(!has_failed || may_fail_ || is_stream_corrupt_ || is_refused_for_overhead());
    SUBSPACE_CHECK(has_failed ? expected_data_.starts_with(received_data_)
                              : expected_data_ == received_data_);
    SUBSPACE_CHECK(open_session_records() == expected_reply_);
  }

 private:
  bool is_refused_for_overhead() const {
    return empty_record_count_ > OverheadMeter::kEmptyRecordBurst &&
           absl::IsResourceExhausted(session_.get_status());
  }

  void seal_record(TlsContentType type, std::string_view content) {
    previous_record_.clear();
    writer_->seal_record({type, content}, previous_record_);
    undelivered_ += previous_record_;
    for (; type == TlsContentType::kInvalid && !content.empty(); content.remove_suffix(1)) {
      type = static_cast<TlsContentType>(content.back());
    }
    if (type == TlsContentType::kApplicationData && !is_stream_corrupt_) expected_data_ += content;
    const size_t data_bytes = type == TlsContentType::kApplicationData ? content.size() : 0;
    // No frame is ever delivered here, so all short records are one run.
    if (data_bytes == 0 || (data_bytes < OverheadMeter::kShortRecordBytes &&
                            ++short_record_count_ % OverheadMeter::kShortRecordsPerToken == 0)) {
      ++empty_record_count_;
    }
  }

  void send_key_update(uint8_t argument) {
    const std::string message = "\x18\0\0\x01"s + static_cast<char>(argument % 2);
    const size_t split_index = argument / 2 % message.size();
    if (split_index > 0) seal_record(TlsContentType::kHandshake, message.substr(0, split_index));
    seal_record(TlsContentType::kHandshake, message.substr(split_index));
    writer_->update_key();
  }

  void flip_bit(size_t bit_index) {
    const size_t record_size = previous_record_.size();
    char& byte = undelivered_[undelivered_.size() - record_size + bit_index / 8 % record_size];
    byte = static_cast<char>(byte ^ (1 << bit_index % 8));
  }

  void deliver_records() {
    // An empty fragment makes a client start its handshake.
    for (size_t offset = 0; offset <= undelivered_.size(); offset += fragment_bytes_) {
      const std::string fragment = undelivered_.substr(offset, fragment_bytes_);
      // Of the smallest allowed size, so that the sanitizer sees an overrun.
      std::vector<char> buffer(fragment.size() + kMaxTlsRecordBytes);
      received_data_ += session_.decrypt(fragment, buffer);
    }
    undelivered_.clear();
  }

  // Every record of the session must be authentic, and an alert must be its last.
  std::string open_session_records() {
    std::string data;
    std::vector<char> buffer(kMaxTlsRecordBytes);
    for (std::string_view records = workspace_.output; !records.empty();) {
      const size_t size =
          kTlsHeaderBytes + ByteReader(records.substr(3)).read_big_endian<uint16_t>();
      const auto content = reader_->open_record(records.substr(0, size), buffer.data());
      records.remove_prefix(size);
      SUBSPACE_CHECK(content && (content->type != TlsContentType::kAlert || records.empty()));
      if (content->type == TlsContentType::kApplicationData) data += content->bytes;
      if (content->type == TlsContentType::kHandshake) reader_->update_key();
    }
    return data;
  }

  TlsWorkspace workspace_;
  OverheadMeter meter_;
  TlsSession session_;
  const size_t fragment_bytes_;
  std::optional<TlsRecordCipher> writer_;
  std::optional<TlsRecordCipher> reader_;
  std::string undelivered_;
  std::string previous_record_;
  // The session must return no data from the first corrupt byte on.
  bool is_stream_corrupt_ = false;
  bool may_fail_ = false;
  int empty_record_count_ = 0;
  uint32_t short_record_count_ = 0;
  std::string expected_data_;
  std::string received_data_;
  std::string expected_reply_;
};

}  // namespace

std::vector<std::string> make_seed_inputs() {
  const std::string exchange = encode_operation(Operation::kData, 2, "request") +
                               encode_operation(Operation::kReply, 2, "reply");
  std::vector<std::string> inputs;
  for (const std::string& operation :
       {encode_operation(Operation::kData, 200, std::string(100, 'x')),
        encode_operation(Operation::kKeyUpdate, 3),
        encode_operation(Operation::kAnyContent, 22, "\x04\0\0\x06ticket"s),
        encode_operation(Operation::kAnyContent, 21, "\x01\0"s),
        encode_operation(Operation::kAnyContent, 0, "padded\x17\0"s),
        encode_operation(Operation::kFlippedBit, 50, "data"),
        encode_operation(Operation::kReplay, 0),
        encode_operation(Operation::kUnprotected, 0, "\x15\x03\x03\0\x02\x01\0"s)}) {
    inputs.push_back(
        std::string{static_cast<char>(inputs.size()), 20}.append(exchange).append(operation).append(
            exchange));
  }
  return inputs;
}

void check_input(std::string_view input) {
  ByteReader reader(input);
  const auto mode = reader.read_big_endian<uint8_t>();
  const size_t fragment_root = reader.read_big_endian<uint8_t>();
  ScriptedPeer peer(select_cipher_suite(mode / 2), mode % 2 == 1,
                    1 + fragment_root * fragment_root);
  run_script<Operation>(reader, peer);
}

}  // namespace subspace
