#include "gateway/operator_session.h"

#include "model/reply.h"

namespace subspace {

OperatorSession::OperatorSession(GatewayContext& context, ClientConnection& connection,
                                 const v1::Login& login, const VerifiedToken& token)
    : context_(context),
      connection_(connection),
      client_id_(login.client_id()),
      caller_(token),
      token_(login.token()),
      expiry_timer_(
          context.loop,
          [this] {
            connection_.disconnect(make_error(v1::UNAUTHENTICATED, "the token has expired"));
          }),
      tasks_(context.loop) {
  expiry_timer_.start(token.remaining_lifetime);
}

void OperatorSession::handle_frame(const v1::ClientFrame& frame) {
  if (frame.requests().empty()) return;
  if (const StatusOr<VerifiedToken> token = context_.tokens.verify_token(token_); !token.ok()) {
    return connection_.disconnect(
        make_error(v1::UNAUTHENTICATED, "{}", std::string(token.status().message())));
  }
  for (const v1::Request& request : frame.requests()) {
    const uint64_t request_id = request.request_id();
    ++unanswered_count_;
    if (request_id == 0 || !request.has_operator_request()) {
      send_reply(request_id, make_error_reply(make_error(
                                 v1::INVALID_ARGUMENT,
                                 "an operator's request needs request_id and operator_request")));
      continue;
    }
    context_.operations.execute_request(caller_, client_id_, request_id, request.operator_request(),
                                        tasks_.guard([this, request_id](const v1::Reply& reply) {
                                          send_reply(request_id, reply);
                                        }));
  }
}

void OperatorSession::send_reply(uint64_t request_id, const v1::Reply& reply) {
  --unanswered_count_;
  connection_.send_reply(request_id, reply);
}

}  // namespace subspace
