#pragma once

#include <optional>

#include "auth/token.h"
#include "common/timer.h"
#include "gateway/connection/client_connection.h"
#include "operations/page_admission.h"

namespace subspace {

// An operator's or moderator's connection. It has no clock and no view, and accepts only operator
// requests.
class OperatorSession final : public Session {
 public:
  // Disconnects when the token expires, and at a request once its key has been removed.
  OperatorSession(GatewayContext& context, ClientConnection& connection, const v1::Login& login,
                  const VerifiedToken& token);

  void handle_frame(const v1::ClientFrame& frame) override;
  size_t get_unanswered_count() const override { return unanswered_count_; }
  void append_stream_fields(std::string& frame) override;

 private:
  using PageReads = PageAdmission<v1::Request>;

  void execute_request(const v1::Request& request,
                       std::optional<PageReads::Queue::Permit> page_permit);
  // Starts a few, unless the connection is congested.
  void start_page_reads();
  void refuse_expired_page_reads();
  void send_reply(uint64_t request_id, const v1::Reply& reply);

  GatewayContext& context_;
  ClientConnection& connection_;
  const uint64_t client_id_;
  const Identity caller_;
  const std::string token_;
  size_t unanswered_count_ = 0;
  PageReads page_reads_;
  Timer expiry_timer_;
  TaskScope tasks_;
};

}  // namespace subspace
