#include <set>

#include "common/bytes.h"
#include "fuzz_script.h"
#include "fuzz_target.h"
#include "net/datagram_connection.h"
#include "support/simulated_machine.h"

// Random bytes never pass authentication, so the input is a script for a peer that has the keys:
//
//   u8 role | script

namespace subspace {
namespace {

using namespace std::string_literals;

enum class Operation : uint8_t {
  kStreamFrame,  // the bytes on the stream, which may be a control message
  kPacket,       // an authentic packet of type `argument`; the bytes are its fields
  kEcho,         // the answer to the newest probe
  kReplay,       // the previous datagram, with bit `argument` inverted unless it is zero
  kUnprotected,  // the bytes as a datagram
  kMove,         // the peer's address becomes `argument`
  kSend,         // the connection sends a frame of about 8 * `argument` bytes
  kWait,         // for `argument` squared milliseconds
  kPause,        // reading pauses if `argument` is odd, and else resumes
  kCount,
};

class ScriptedPeer final : private ConnectionHandler, public DatagramSender {
 public:
  explicit ScriptedPeer(bool is_server) : is_server_(is_server) {
    connection_.emplace(std::make_unique<Stream>(*this), dispatcher_);
    const std::shared_ptr<DatagramSender> sender(this, [](DatagramSender* /*sender*/) {});
    if (is_server) {
      connection_->start_as_client([this, sender](uint16_t /*port*/) {
        adopt_secrets(stream_input_);
        return DatagramConnection::ClientSocket{sender, address_};
      });
    } else {
      connection_->start_as_server({sender});
    }
    connection_->set_handler(*this, kMaxDatagramBytes);
  }

  void run_operation(Operation operation, uint8_t argument, std::string_view bytes) {
    if (is_closed_) return;
    ByteReader fields(bytes);
    switch (operation) {
      case Operation::kStreamFrame:
        stream_input_ = bytes;
        return stream_handler_->on_frame(bytes);
      case Operation::kPacket:
        return send_packet({static_cast<Packet::Type>(argument), fields.read_varint(),
                            fields.read_varint(), fields.get_remainder()});
      case Operation::kEcho:
        return send_packet({.type = Packet::Type::kEcho, .number = probe_token_});
      case Operation::kReplay: {
        std::string altered = outbox_->bytes;
        if (argument > 0 && !altered.empty())
          altered[argument / 8 % altered.size()] ^= static_cast<char>(1U << argument % 8U);
        return send_invalid_datagram(altered);
      }
      case Operation::kUnprotected:
        return send_invalid_datagram(bytes);
      case Operation::kMove:
        return address_.fill(argument);
      case Operation::kSend:
        sent_frames_.push_back(
            std::to_string(sent_frames_.size()).append(size_t{8} * argument, 'x'));
        return connection_->send(sent_frames_.back());
      case Operation::kWait:
        return simulation_.run_for(Milliseconds(argument * argument));
      default:
        is_paused_ = argument % 2 == 1;
        return connection_->set_reading_paused(is_paused_);
    }
  }

  // Each frame must have been acknowledged, or sent on the stream.
  void check_outcome() {
    connection_.reset();
    SUBSPACE_CHECK(std::max(stream_index_, acknowledged_count_) == sent_frames_.size());
  }

 private:
  struct Stream final : Connection {
    explicit Stream(ScriptedPeer& owner) : peer(owner) {}
    void set_handler(ConnectionHandler& handler, size_t /*max_frame_bytes*/) override {
      peer.stream_handler_ = &handler;
    }
    void send(std::string_view frame) override { peer.check_stream_output(frame); }
    size_t get_queued_bytes() const override { return 0; }
    void set_reading_paused(bool /*is_paused*/) override {}

    ScriptedPeer& peer;
  };

  struct Outbox final : DatagramSender {
    void send_datagram(const Datagram& datagram) override { bytes = datagram.bytes; }

    std::string bytes;
  };

  void on_frame(std::string_view frame) override { delivered_frames_.emplace_back(frame); }
  void on_close(const Status& /*reason*/) override { is_closed_ = true; }

  void adopt_secrets(std::string_view offer) {
    constexpr size_t kOffset = 9;
    constexpr size_t kSize = DatagramPath::kSecretBytes;
    DatagramPath::Parameters parameters{
        .sender = outbox_,
        .peer_address = address_,
        .peer_connection_id = 0,
        .write_secret = std::string(offer.substr(kOffset, kSize)),
        .read_secret = std::string(offer.substr(kOffset + kSize, kSize))};
    if (is_server_) std::swap(parameters.write_secret, parameters.read_secret);
    SUBSPACE_CHECK(!path_);
    path_.emplace(std::move(parameters), workspace_);
  }

  void send_packet(const Packet& packet) {
    if (!path_) return;
    if (packet.received_count <= sent_frames_.size()) {
      acknowledged_count_ = std::max(acknowledged_count_, packet.received_count);
    }
    if (packet.type == Packet::Type::kEcho && packet.number == probe_token_) {
      validated_address_ = probed_address_;
    }
    const size_t count = delivered_frames_.size();
    const bool is_stalled =
        packet.type != Packet::Type::kProbe && track_stall(packet.received_count);
    const bool is_next =
        packet.type == Packet::Type::kFrame && packet.number == count && !is_paused_ && !is_stalled;
    path_->send_packet(packet);
    dispatcher_->dispatch_datagrams({{{address_, outbox_->bytes}}});
    SUBSPACE_CHECK((delivered_frames_.size() > count) == is_next);
    if (packet.type == Packet::Type::kFrame) offered_frames_.emplace(packet.number, packet.frame);
    for (size_t index = count; index < delivered_frames_.size(); ++index) {
      SUBSPACE_CHECK(offered_frames_.contains({index, delivered_frames_[index]}));
    }
    SUBSPACE_CHECK(!is_closed_ || packet.type == Packet::Type::kReset);
    SUBSPACE_CHECK(!is_next || delivered_frames_[count] == packet.frame);
  }

  // Whether this peer has reported for 900 ms that it lacks the same frame of the stream.
  bool track_stall(uint64_t received_count) {
    if (received_count >= std::max(stream_index_, acknowledged_count_)) return false;
    const MonotonicTime now = machine_.get_loop().get_time();
    if (std::exchange(lacked_index_, received_count) != received_count) lacked_since_ = now;
    return now - lacked_since_ >= 900ms;
  }

  void send_invalid_datagram(std::string_view bytes) {
    const size_t event_count = output_count_ + delivered_frames_.size();
    dispatcher_->dispatch_datagrams({{{address_, bytes}}});
    SUBSPACE_CHECK(!is_closed_ && output_count_ + delivered_frames_.size() == event_count);
  }

  void check_stream_output(std::string_view frame) {
    ++output_count_;
    if (frame.starts_with("\0\1"s)) return;
    if (frame.starts_with("\0\2"s)) return adopt_secrets(frame);
    if (frame.starts_with("\0\3"s)) {
      stream_index_ = ByteReader(frame.substr(2)).read_varint();
      SUBSPACE_CHECK(stream_index_ <= acknowledged_count_);
    } else {
      SUBSPACE_CHECK(frame == sent_frames_.at(stream_index_));
      ++stream_index_;
    }
  }

  // Checks a datagram of the connection.
  void send_datagram(const Datagram& datagram) override {
    ++output_count_;
    std::array<char, kMaxDatagramBytes> buffer;
    const Packet packet = path_.value().open_packet(datagram, buffer).value();
    if (packet.type == Packet::Type::kProbe) {
      probe_token_ = packet.number;
      probed_address_ = datagram.address;
    } else if (packet.type == Packet::Type::kFrame) {
      SUBSPACE_CHECK(datagram.address == validated_address_);
      SUBSPACE_CHECK(packet.frame == sent_frames_.at(packet.number));
    }
    SUBSPACE_CHECK(packet.type == Packet::Type::kProbe ||
                   packet.received_count == delivered_frames_.size());
  }

  const bool is_server_;
  Simulation simulation_{1};
  SimulatedMachine machine_{simulation_, "host"};
  const std::shared_ptr<DatagramDispatcher> dispatcher_ =
      std::make_shared<DatagramDispatcher>(machine_.get_loop());
  const std::shared_ptr<Outbox> outbox_ = std::make_shared<Outbox>();
  TlsWorkspace workspace_;
  std::optional<DatagramPath> path_;
  DatagramAddress address_{};
  uint64_t probe_token_ = 0;
  std::optional<DatagramAddress> probed_address_;
  std::optional<DatagramAddress> validated_address_;
  std::string_view stream_input_;
  ConnectionHandler* stream_handler_ = nullptr;

  // From the connection's point of view.
  std::vector<std::string> sent_frames_;
  std::vector<std::string> delivered_frames_;
  std::set<std::pair<uint64_t, std::string>> offered_frames_;
  uint64_t stream_index_ = 0;
  uint64_t acknowledged_count_ = 0;
  std::optional<uint64_t> lacked_index_;
  MonotonicTime lacked_since_;
  size_t output_count_ = 0;
  bool is_paused_ = false;
  bool is_closed_ = false;
  std::optional<DatagramConnection> connection_;
};

}  // namespace

std::vector<std::string> make_seed_inputs() {
  using enum Operation;
  const std::string send = encode_operation(kSend, 10);
  const std::string exchange = encode_operation(kEcho, 0) + send + encode_operation(kWait, 8) +
                               send + send + encode_operation(kPacket, 1, "\2\0frame"s);
  std::vector<std::string> inputs;
  for (const std::string& negotiation :
       {"\0"s + encode_operation(kStreamFrame, 0, DatagramNegotiation::encode_request(0)),
        "\1"s + encode_operation(kStreamFrame, 0,
                                 "\0\2\1"s + std::string(38, 'a') + std::string(32, 'b'))}) {
    for (const std::string& operation :
         {encode_operation(kStreamFrame, 0, "\0\3\1"s), encode_operation(kPacket, 3, "\2\0"s),
          encode_operation(kPacket, 4, "\3\7"), encode_operation(kReplay, 0),
          encode_operation(kUnprotected, 0, std::string(40, '\0')), encode_operation(kMove, 1),
          encode_operation(kSend, 200), encode_operation(kWait, 40), encode_operation(kPause, 1)}) {
      inputs.push_back(
          std::string(negotiation).append(exchange).append(operation).append(exchange));
    }
  }
  return inputs;
}

void check_input(std::string_view input) {
  ByteReader reader(input);
  ScriptedPeer peer(reader.read_big_endian<uint8_t>() % 2 == 1);
  run_script<Operation>(reader, peer);
}

}  // namespace subspace
