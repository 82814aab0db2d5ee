#include "bench/impaired_connection.h"

#include "bench/delay_queue.h"

namespace subspace::bench {
namespace {

class ImpairedConnection final : public Connection, private ConnectionHandler {
 public:
  ImpairedConnection(std::unique_ptr<Connection> connection, Impairment& impairment, uint16_t port)
      : connection_(std::move(connection)), impairment_(impairment), port_(port) {}

  void set_handler(ConnectionHandler& handler, size_t max_frame_bytes) override {
    handler_ = &handler;
    connection_->set_handler(*this, max_frame_bytes);
  }
  void send(std::string_view frame) override {
    const Duration delay = impairment_.conditions.draw_delay(frame.size(), impairment_.random);
    if (delay == 0s && outbound_.is_empty()) return connection_->send(frame);
    outbound_.push(frame, delay);
  }
  size_t get_queued_bytes() const override { return connection_->get_queued_bytes(); }
  uint64_t get_received_bytes() const override { return connection_->get_received_bytes(); }
  bool is_connecting() const override { return connection_->is_connecting(); }
  void set_reading_paused(bool is_paused) override { connection_->set_reading_paused(is_paused); }

 private:
  void on_frame(std::string_view frame) override {
    const Duration delay =
        impairment_.get_inbound_conditions(port_).draw_delay(frame.size(), impairment_.random);
    if (delay == 0s && inbound_.is_empty()) return handler_->on_frame(frame);
    inbound_.push(frame, delay);
  }
  void on_established() override { handler_->on_established(); }
  void on_stall() override { handler_->on_stall(); }
  void on_close(const Status& reason) override {
    if (inbound_.is_empty()) return handler_->on_close(reason);
    close_reason_ = reason;
    inbound_.push({}, 0s);
  }

  // The handler may destroy this connection, so each call delivers one frame.
  void deliver_frame() {
    const std::optional<std::string> frame = inbound_.pop_due();
    if (!frame) return;
    if (close_reason_ && inbound_.is_empty()) return handler_->on_close(Status(*close_reason_));
    handler_->on_frame(*frame);
  }
  void send_due_frames() {
    while (const std::optional<std::string> frame = outbound_.pop_due()) connection_->send(*frame);
  }

  std::unique_ptr<Connection> connection_;
  Impairment& impairment_;
  uint16_t port_;
  ConnectionHandler* handler_ = nullptr;
  // Once it is set, the last entry of `inbound_` stands for the close.
  std::optional<Status> close_reason_;
  DelayQueue inbound_{impairment_.loop, [this] { deliver_frame(); }};
  DelayQueue outbound_{impairment_.loop, [this] { send_due_frames(); }};
};

}  // namespace

LinkConditions Impairment::get_inbound_conditions(uint16_t port) const {
  const auto link = std::ranges::find(node_links, port,
                                      [](const NodeLink& node) { return node.client_port.load(); });
  if (link == node_links.end()) return conditions;
  return conditions + LinkConditions{link->delay_ms, link->loss_percent};
}

std::unique_ptr<Connection> impair_connection(std::unique_ptr<Connection> connection,
                                              Impairment& impairment, uint16_t port) {
  return std::make_unique<ImpairedConnection>(std::move(connection), impairment, port);
}

}  // namespace subspace::bench
