#pragma once

#include "gateway/client_connection.h"

namespace subspace {

// An operator's connection. It has no clock and no view, and accepts only operator requests.
class OperatorSession final : public Session {
 public:
  OperatorSession(GatewayContext& context, ClientConnection& connection, uint64_t client_id)
      : context_(context), connection_(connection), client_id_(client_id), tasks_(context.loop) {}

  void handle_frame(const v1::ClientFrame& frame) override;
  size_t get_unanswered_count() const override { return unanswered_count_; }

 private:
  void send_reply(uint64_t request_id, const v1::Reply& reply);

  GatewayContext& context_;
  ClientConnection& connection_;
  const uint64_t client_id_;
  size_t unanswered_count_ = 0;
  TaskScope tasks_;
};

}  // namespace subspace
