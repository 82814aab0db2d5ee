#include "net/datagram_negotiation.h"

#include <algorithm>

namespace subspace {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view kRequestPrefix = "\0\1"sv;
constexpr std::string_view kOfferPrefix = "\0\2"sv;
constexpr uint8_t kMinVersion = 1;
constexpr uint8_t kPostponementVersion = 2;
constexpr uint8_t kMaxVersion = 2;

std::string generate_secret(const EntropySource& entropy) {
  std::string secret;
  while (secret.size() < DatagramPath::kSecretBytes) append_big_endian(secret, entropy());
  return secret;
}

std::string encode_header(std::string_view prefix, uint8_t version, uint32_t connection_id) {
  std::string message(prefix);
  append_big_endian(message, version);
  append_big_endian(message, connection_id);
  return message;
}

}  // namespace

std::string DatagramNegotiation::encode_request(uint32_t connection_id) {
  return encode_header(kRequestPrefix, kMaxVersion, connection_id);
}

std::optional<DatagramNegotiation::Outcome> DatagramNegotiation::accept_message(
    std::string_view message, uint32_t connection_id) {
  ByteReader reader(message);
  const std::string_view prefix = reader.read_bytes(kRequestPrefix.size());
  std::optional<Outcome> outcome;
  if (prefix == kRequestPrefix) outcome = accept_request(reader, connection_id);
  if (prefix == kOfferPrefix) outcome = accept_offer(reader);
  if (outcome) role_ = std::monostate();
  return outcome;
}

std::optional<DatagramNegotiation::Outcome> DatagramNegotiation::accept_request(
    ByteReader reader, uint32_t connection_id) {
  const uint8_t version = std::min(reader.read_big_endian<uint8_t>(), kMaxVersion);
  const auto peer_connection_id = reader.read_big_endian<uint32_t>();
  const auto* socket = std::get_if<ServerSocket>(&role_);
  if (reader.has_failed() || socket == nullptr || version < kMinVersion) return std::nullopt;
  if (socket->sender == nullptr) return Outcome();

  DatagramPath::Parameters path{.sender = socket->sender,
                                .peer_connection_id = peer_connection_id,
                                .write_secret = generate_secret(*entropy_),
                                .read_secret = generate_secret(*entropy_)};
  std::string offer = encode_header(kOfferPrefix, version, connection_id);
  append_big_endian(offer, socket->port);
  offer.append(path.read_secret).append(path.write_secret);
  return Outcome{std::move(path), std::move(offer), version >= kPostponementVersion};
}

std::optional<DatagramNegotiation::Outcome> DatagramNegotiation::accept_offer(ByteReader reader) {
  const auto version = reader.read_big_endian<uint8_t>();
  DatagramPath::Parameters path{.peer_connection_id = reader.read_big_endian<uint32_t>()};
  const auto port = reader.read_big_endian<uint16_t>();
  path.write_secret = reader.read_bytes(DatagramPath::kSecretBytes);
  path.read_secret = reader.read_bytes(DatagramPath::kSecretBytes);
  if (reader.has_failed() || !needs_offer() || version < kMinVersion || version > kMaxVersion)
    return std::nullopt;

  const StatusOr<ClientSocket> socket = std::get<ClientSocketFactory>(role_)(port);
  if (!socket.ok()) return Outcome();
  path.sender = socket->sender;
  path.peer_address = socket->server_address;
  return Outcome{std::move(path), {}, version >= kPostponementVersion};
}

}  // namespace subspace
