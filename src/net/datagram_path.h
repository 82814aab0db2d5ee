#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <span>

#include "common/time.h"
#include "common/token_bucket.h"
#include "net/datagram.h"
#include "net/replay_window.h"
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
    kReset,
    kStall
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
  // After this many forgeries no datagram is opened, so the connection goes on over its stream.
  // RFC 9147, section 4.5.3, allows 2^36.
  static constexpr uint32_t kMaxAuthenticationFailures = 1 << 16;

  // These cover what send_packet() and open_packet() read of the path itself.
  static constexpr size_t kSendBytes = 116;
  static constexpr size_t kReceiveBytes = 260;

  struct Parameters {
    std::shared_ptr<DatagramSender> sender;
    // A server learns it from the client's datagrams.
    std::optional<DatagramAddress> peer_address;
    uint32_t peer_connection_id;
    std::string write_secret;
    std::string read_secret;
  };

  DatagramPath(Parameters parameters, TlsWorkspace& workspace);

  // Over all paths of the process.
  static uint64_t get_total_authentication_failures();

  void send_packet(const Packet& packet);
  // Returns nothing unless the datagram is authentic and no replay. The frame points into `buffer`.
  // The source of the newest datagram is the peer's address, and a new one needs validation.
  std::optional<Packet> open_packet(const Datagram& datagram,
                                    std::span<char, kMaxDatagramBytes> buffer);

  // Both require that the path itself is in the cache.
  void prefetch_write_key(size_t size) const { writer_.prefetch_key_schedule(size); }
  void prefetch_read_key(size_t size) const { reader_.prefetch_key_schedule(size); }

  bool is_validated() const { return is_validated_; }
  bool has_seen_reordering() const { return has_seen_reordering_; }
  Duration get_round_trip_time() const { return round_trip_time_; }
  // A probe that met a stalled peer has measured too much.
  void limit_round_trip_time(Duration sample) {
    round_trip_time_ = std::clamp(sample, Duration(), round_trip_time_);
  }

  // Does nothing if the path is validated, or during the delay that follows a probe or a failure.
  void send_probe_if_due(MonotonicTime now, const EntropySource& entropy);
  void accept_echo(uint64_t token, MonotonicTime now);
  // Ends the validation. The delay until the next probe doubles while few datagrams pass between
  // failures, so a congested path is left to TCP.
  void record_failure(MonotonicTime now);
  // The peer has reported a gap, so the path works. Only frequent gaps are a failure.
  void record_gap(MonotonicTime now);

 private:
  static constexpr int64_t kMinDatagramsPerGap = 16;
  static constexpr int64_t kGapBurst = 3;

  void delay_next_probe(MonotonicTime now);

  const std::shared_ptr<DatagramSender> sender_;
  const uint32_t peer_connection_id_;
  bool is_validated_ = false;
  bool has_seen_reordering_ = false;
  std::optional<DatagramAddress> peer_address_;
  Duration round_trip_time_{};
  TlsRecordCipher writer_;
  ReplayWindow replay_window_;
  uint32_t authentication_failure_count_ = 0;
  TlsRecordCipher reader_;

  std::optional<uint64_t> probe_token_;
  MonotonicTime probe_time_;
  uint64_t probe_sequence_ = 0;
  MonotonicTime next_probe_time_;
  Duration probe_delay_{};
  // Its time is the count of datagrams sent.
  TokenBucket<int64_t> gap_budget_{kMinDatagramsPerGap, kGapBurst* kMinDatagramsPerGap};
};

}  // namespace subspace
