#include "net/websocket/websocket_network.h"

#include <array>

#include <fmt/core.h>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/websocket/stream.hpp>

#include "net/framed_network.h"
#include "net/websocket/beast_adapter.h"

namespace subspace {
namespace {

namespace http = boost::beast::http;
namespace websocket = boost::beast::websocket;

// A browser includes all cookies of the domain.
constexpr size_t kMaxUpgradeRequestBytes = size_t{16} << 10;
// Of a client's frame, with its mask.
constexpr int64_t kMinHeaderBytes = 6;
constexpr int64_t kMaxHeaderBytes = 14;

// A read fills its loop's buffer and completes in one step.
using ReadBuffer = std::array<char, size_t{64} << 10>;

// Shared by the connections of one network.
struct WebSocketContext {
  CompletionQueue completions;
  std::vector<ReadBuffer> read_buffers;
};

class WebSocketCodec final : public FrameCodec {
 public:
  WebSocketCodec(std::shared_ptr<WebSocketContext> context, SocketStream& stream)
      : context_(std::move(context)), stream_(stream), websocket_(context_->completions, stream) {
    websocket_.binary(true);
    websocket_.auto_fragment(false);
    // Beast's own limit would close the connection before the owner can state the reason.
    websocket_.read_message_max(0);
    websocket_.control_callback([this](websocket::frame_type, boost::beast::string_view payload) {
      overhead_bytes_ -= std::ssize(payload);
    });
  }

  // Beast would read the request through a buffer of 1,536 bytes, too small for one long field, and
  // would not bound its total size.
  StatusOr<bool> advance_handshake(std::string_view& input) override {
    while (!is_open_ && status_.ok() && !input.empty()) {
      if (message_.size() == kMaxUpgradeRequestBytes) {
        return absl::UnavailableError(
            fmt::format("the WebSocket upgrade request exceeds {} bytes", kMaxUpgradeRequestBytes));
      }
      message_.push_back(input.front());
      input.remove_prefix(1);
      if (message_.ends_with("\r\n\r\n")) accept_upgrade(std::exchange(message_, {}));
    }
    SUBSPACE_RETURN_IF_ERROR(status_);
    return is_open_;
  }

  DecodeResult decode_frame(std::string_view& input, size_t max_frame_bytes,
                            std::string& storage) override {
    if (!is_open_) return {};
    max_frame_bytes_ = max_frame_bytes;
    while (status_.ok() && !is_message_complete_) {
      if (!is_reading_) {
        start_read();
      } else if (!supply_input(input)) {
        break;
      }
    }
    if (!std::exchange(is_message_complete_, false)) {
      return {.status = status_, .long_frame_bytes = get_long_frame_bytes()};
    }
    ++message_count_;
    storage = std::string(std::move(message_));
    message_.clear();
    return {.frame = storage};
  }

  void send_frame(std::string_view frame) override {
    if (!websocket_.is_open()) return;
    websocket_.async_write(asio::buffer(frame), [](BoostError, size_t) {});
    CompletionQueue::run_tasks();
  }

  void send_ping() override {
    if (!websocket_.is_open()) return;
    websocket_.async_ping({}, [](BoostError) {});
    CompletionQueue::run_tasks();
  }

  void send_close() override {
    if (!websocket_.is_open()) return;
    websocket_.async_close(absl::IsResourceExhausted(status_) ? websocket::close_code::too_big
                                                              : websocket::close_code::normal,
                           [](BoostError) {});
    CompletionQueue::run_tasks();
  }

  bool can_change_loop() const override { return !is_reading_ || uses_own_buffer_; }

 private:
  asio::mutable_buffer get_read_buffer() {
    if (uses_own_buffer_) return asio::buffer(own_buffer_);
    return asio::buffer(context_->read_buffers[stream_.get_context().loop_index]);
  }

  // In a message's last fragment, read_size_hint() returns the bytes that remain. In any other, it
  // returns at least its argument. While a control frame lacks its payload, it returns 0.
  size_t get_long_frame_bytes() const {
    if (!status_.ok() || message_.size() <= kLongFrameBytes) return 0;
    const size_t remaining_bytes =
        std::min(websocket_.read_size_hint(size_t{max_frame_bytes_}), max_frame_bytes_);
    if (remaining_bytes == 0) return max_frame_bytes_;
    return std::min(message_.size() + remaining_bytes, max_frame_bytes_);
  }

  void accept_upgrade(const std::string& request) {
    http::request_parser<http::empty_body> parser;
    parser.header_limit(kMaxUpgradeRequestBytes);
    BoostError parse_error;
    parser.put(asio::buffer(request), parse_error);
    if (!check_error(parse_error)) return;
    websocket_.async_accept(parser.get(),
                            [this](BoostError error) { is_open_ = check_error(error); });
    CompletionQueue::run_tasks();
  }

  bool supply_input(std::string_view& input) {
    count_empty_frames();
    const int64_t input_size = std::ssize(input);
    if (!status_.ok() || !websocket_.next_layer().supply_input(input)) return false;
    overhead_bytes_ += input_size - std::ssize(input);
    CompletionQueue::run_tasks();
    return true;
  }

  void start_read() {
    is_reading_ = true;
    uses_own_buffer_ = message_count_ == 1 && message_.empty();
    websocket_.async_read_some(get_read_buffer(),
                               [this](BoostError error, size_t size) { on_read(error, size); });
    CompletionQueue::run_tasks();
  }

  void on_read(BoostError error, size_t size) {
    is_reading_ = false;
    if (!check_error(error)) return;
    if (message_.size() + size > max_frame_bytes_) {
      status_ = absl::ResourceExhaustedError(
          fmt::format("frame of at least {} bytes exceeds max_frame_bytes {}",
                      message_.size() + size, max_frame_bytes_));
      return;
    }
    message_.append(static_cast<const char*>(get_read_buffer().data()), size);
    is_message_complete_ = websocket_.is_message_done();
    overhead_bytes_ -= static_cast<int64_t>(size) + kMaxHeaderBytes;
    if (!is_message_complete_) status_ = stream_.get_overhead_meter().count_record(size);
  }

  // Beast skips empty fragments without a callback. So they, and control frames, are counted from
  // the bytes that no data frame accounts for. Call it when Beast has parsed all of its input.
  void count_empty_frames() {
    overhead_bytes_ = std::max<int64_t>(overhead_bytes_, 0);
    // The remainder may be the header of a data frame whose payload has not arrived.
    for (; status_.ok() && overhead_bytes_ > kMaxHeaderBytes; overhead_bytes_ -= kMinHeaderBytes) {
      status_ = stream_.get_overhead_meter().count_record(0);
    }
  }

  bool check_error(BoostError error) {
    if (error) status_.Update(absl::UnavailableError("WebSocket: " + error.message()));
    return !error;
  }

  const std::shared_ptr<WebSocketContext> context_;
  SocketStream& stream_;
  websocket::stream<BeastAdapter, /*deflateSupported=*/false> websocket_;
  bool is_open_ = false;
  bool is_reading_ = false;
  bool is_message_complete_ = false;
  size_t max_frame_bytes_ = 0;
  int64_t overhead_bytes_ = 0;
  std::string message_;
  uint64_t message_count_ = 0;
  // The read that follows the first message may complete on another loop.
  bool uses_own_buffer_ = false;
  std::array<char, OverheadMeter::kShortRecordBytes> own_buffer_;
  Status status_;
};

class WebSocketNetwork final : public FramedNetwork {
 public:
  using FramedNetwork::FramedNetwork;

  std::unique_ptr<Connection> connect(std::string_view /*address*/) override {
    return open_connection(absl::UnimplementedError("the WebSocket transport only listens"));
  }
};

}  // namespace

std::unique_ptr<Network> make_websocket_network(const NetworkLoops& loops,
                                                const TcpOptions& options) {
  const auto context = std::make_shared<WebSocketContext>();
  context->read_buffers.resize(loops.size());
  return std::make_unique<WebSocketNetwork>(loops, options, [context](SocketStream& stream) {
    return std::make_unique<WebSocketCodec>(context, stream);
  });
}

}  // namespace subspace
