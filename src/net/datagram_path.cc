#include "net/datagram_path.h"

#include <algorithm>
#include <atomic>

#include "common/bytes.h"
#include "common/check.h"

namespace subspace {
namespace {

constexpr uint16_t kAes128GcmSuite = 0x1301;
constexpr Duration kMinProbeDelay = 1s;
constexpr Duration kMaxProbeDelay = 32s;
// A probe may have met a stalled peer, and the repair timeout grows with the round trip.
constexpr Duration kMaxRoundTripTime = 1s;

std::atomic<uint64_t> total_authentication_failures = 0;

// Returns the end of the varint.
char* write_varint(char* output, uint64_t value) {
  for (; value >= 0x80; value >>= 7) *output++ = static_cast<char>(value | 0x80);
  *output = static_cast<char>(value);
  return output + 1;
}

std::span<const uint8_t> to_unsigned_bytes(std::string_view bytes) {
  return {reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size()};
}

}  // namespace

DatagramPath::DatagramPath(Parameters parameters, TlsWorkspace& workspace)
    : sender_(std::move(parameters.sender)),
      peer_connection_id_(parameters.peer_connection_id),
      peer_address_(parameters.peer_address),
      writer_(kAes128GcmSuite, to_unsigned_bytes(parameters.write_secret), workspace),
      reader_(kAes128GcmSuite, to_unsigned_bytes(parameters.read_secret), workspace) {
  writer_.store_key_schedule();
  reader_.store_key_schedule();
}

uint64_t DatagramPath::get_total_authentication_failures() { return total_authentication_failures; }

void DatagramPath::send_packet(const Packet& packet) {
  // An exhausted key looks like a blocked path, and the connection goes on over its stream.
  if (!peer_address_ || writer_.get_record_count() >= kMaxTlsRecordsPerKey) return;
  SUBSPACE_CHECK(packet.frame.size() <= kMaxFrameBytes);
  std::array<char, kMaxDatagramBytes> bytes;
  auto* const header = reinterpret_cast<uint8_t*>(bytes.data());
  boost::endian::store_big_u32(header, peer_connection_id_);
  boost::endian::store_big_u32(header + sizeof(uint32_t), writer_.get_record_count());
  char* const record = bytes.data() + 2 * sizeof(uint32_t);
  char* end = record + kTlsHeaderBytes;
  *end++ = static_cast<char>(packet.type);
  end = write_varint(write_varint(end, packet.received_count), packet.number);
  end += packet.frame.copy(end, kMaxFrameBytes) + kTlsTrailerBytes;
  writer_.seal_in_place(TlsContentType::kApplicationData, {record, end});
  sender_->send_datagram({*peer_address_, {bytes.data(), end}});
}

std::optional<Packet> DatagramPath::open_packet(const Datagram& datagram,
                                                std::span<char, kMaxDatagramBytes> buffer) {
  ByteReader header(datagram.bytes.substr(0, kMaxDatagramBytes));
  header.read_bytes(sizeof(peer_connection_id_));
  const auto sequence = header.read_big_endian<uint32_t>();
  if (replay_window_.contains(sequence) ||
      authentication_failure_count_ >= kMaxAuthenticationFailures) {
    return std::nullopt;
  }
  const auto content = reader_.open_record_at(sequence, header.get_remainder(), buffer.data());
  if (!content) {
    ++authentication_failure_count_;
    ++total_authentication_failures;
    return std::nullopt;
  }
  const bool is_newest = replay_window_.is_ahead(sequence);
  has_seen_reordering_ |= !is_newest;
  replay_window_.insert(sequence);

  ByteReader reader(content->bytes);
  const Packet packet{.type = static_cast<Packet::Type>(reader.read_big_endian<uint8_t>()),
                      .received_count = reader.read_varint(),
                      .number = reader.read_varint(),
                      .frame = reader.get_remainder()};
  if (reader.has_failed()) return std::nullopt;
  if (is_newest && peer_address_ != datagram.address) {
    peer_address_ = datagram.address;
    is_validated_ = false;
    probe_token_.reset();
  }
  return packet;
}

void DatagramPath::send_probe_if_due(MonotonicTime now, const EntropySource& entropy) {
  if (is_validated_ || !peer_address_ || now < next_probe_time_) return;
  const uint64_t token = entropy();
  probe_token_ = token;
  probe_time_ = now;
  probe_sequence_ = writer_.get_record_count();
  delay_next_probe(now);
  send_packet({.type = Packet::Type::kProbe, .number = token});
}

void DatagramPath::accept_echo(uint64_t token, MonotonicTime now) {
  if (probe_token_ != token) return;
  probe_token_.reset();
  is_validated_ = true;
  round_trip_time_ = std::min(now - probe_time_, kMaxRoundTripTime);
}

void DatagramPath::record_failure(MonotonicTime now) {
  is_validated_ = false;
  if (writer_.get_record_count() - probe_sequence_ > kMinDatagramsPerGap) probe_delay_ = {};
  delay_next_probe(now);
}

void DatagramPath::record_gap(MonotonicTime now) {
  const auto sent_count = static_cast<int64_t>(writer_.get_record_count());
  gap_budget_.consume_tokens(1, sent_count);
  if (!gap_budget_.is_exhausted(sent_count)) return;
  record_failure(now);
  // The probe delay remembers a lossy period. A debt would outlast it.
  gap_budget_.consume_tokens(-1, sent_count);
}

void DatagramPath::delay_next_probe(MonotonicTime now) {
  probe_delay_ = std::clamp(2 * probe_delay_, kMinProbeDelay, kMaxProbeDelay);
  next_probe_time_ = now + probe_delay_;
}

}  // namespace subspace
