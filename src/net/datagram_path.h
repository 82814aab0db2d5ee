#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <span>

#include "common/time.h"
#include "net/datagram.h"
#include "net/tls_record_cipher.h"

namespace subspace {

// The content of one datagram. docs/datagrams.md has the format.
struct Packet {
  enum class Type : uint8_t {
    kFrame = 1,
    kAcknowledgement,
    kGap,
    kProbe,
    kEcho,
    kAnnouncement,
    kReset
  };

  Type type;
  // The number of frames that its sender has received, by either route.
  uint64_t received_count = 0;
  // The index of a frame, or the token of a probe or echo.
  uint64_t number = 0;
  std::string_view frame;
};

// The datagram route of one connection: its keys, the peer's address, and whether that address is
// known to answer. Frames go only to an address that has echoed a probe, so a client that forges
// its source address cannot direct them at a third party.
class DatagramPath {
 public:
  static constexpr size_t kSecretBytes = 32;
  // A datagram's header, record and packet fields.
  static constexpr size_t kMaxOverheadBytes = 51;
  static constexpr size_t kMaxFrameBytes = kMaxDatagramBytes - kMaxOverheadBytes;

  struct Parameters {
    std::shared_ptr<DatagramSender> sender;
    // A server learns it from the client's datagrams.
    std::optional<DatagramAddress> peer_address;
    uint32_t peer_connection_id;
    std::string write_secret;
    std::string read_secret;
  };

  DatagramPath(Parameters parameters, TlsWorkspace& workspace);

  void send_packet(const Packet& packet);
  // Returns nothing unless the datagram is authentic and newer than all before it. The frame points
  // into `buffer`. A new source address replaces the peer's, and needs validation.
  std::optional<Packet> open_packet(const Datagram& datagram,
                                    std::span<char, kMaxDatagramBytes> buffer);

  bool is_validated() const { return is_validated_; }
  Duration get_round_trip_time() const { return round_trip_time_; }
  // A probe that met a stalled peer has measured too much.
  void limit_round_trip_time(Duration sample) {
    round_trip_time_ = std::clamp(sample, Duration(), round_trip_time_);
  }

  // Does nothing if the path is validated, or during the delay that follows a probe or a failure.
  void send_probe_if_due(MonotonicTime now, const EntropySource& entropy);
  void accept_echo(uint64_t token, MonotonicTime now);
  // Ends the validation. The delay until the next probe doubles with each recent failure, so a
  // congested path is left to TCP.
  void record_failure(MonotonicTime now);

 private:
  void delay_next_probe(MonotonicTime now);

  const std::shared_ptr<DatagramSender> sender_;
  TlsWorkspace& workspace_;
  const uint32_t peer_connection_id_;
  bool is_validated_ = false;
  std::optional<DatagramAddress> peer_address_;
  Duration round_trip_time_{};
  TlsRecordCipher writer_;
  TlsRecordCipher reader_;

  std::optional<uint64_t> probe_token_;
  MonotonicTime probe_time_;
  MonotonicTime next_probe_time_;
  Duration probe_delay_{};
};

}  // namespace subspace
