#include "gateway/session/operator_session.h"

#include "model/reply.h"

namespace subspace {
namespace {

// Leaves room for the node's other operators.
constexpr size_t kMaxRunningPageCount = PageReadQueue::kMaxRunningCount / 2;

}  // namespace

OperatorSession::OperatorSession(GatewayContext& context, ClientConnection& connection,
                                 const v1::Login& login, const VerifiedToken& token)
    : context_(context),
      connection_(connection),
      client_id_(login.client_id()),
      caller_(token),
      token_(login.token()),
      page_reads_(kMaxRunningPageCount),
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
    if (OperatorReads::is_page_read(request.operator_request())) {
      page_reads_.add_item(request, context_.loop.get_time());
      start_page_reads();
    } else {
      execute_request(request, std::nullopt);
    }
  }
}

// Each reply causes a frame, and so does the end of congestion. No read may finish inside a frame.
void OperatorSession::append_stream_fields(std::string& /*frame*/) {
  if (page_reads_.has_waiting_items()) tasks_.post([this] { start_page_reads(); });
}

void OperatorSession::start_page_reads() {
  const MonotonicTime now = context_.loop.get_time();
  while (page_reads_.count_startable_items(now) > 0 && !connection_.is_congested()) {
    const auto [request, permit] = page_reads_.start_item(now);
    execute_request(request, permit);
  }
}

void OperatorSession::execute_request(const v1::Request& request,
                                      std::optional<PageReads::Queue::Permit> page_permit) {
  const uint64_t request_id = request.request_id();
  context_.operations.execute_request(
      caller_, client_id_, request_id, request.operator_request(),
      tasks_.guard([this, request_id, page_permit](const v1::Reply& reply) {
        if (page_permit) page_reads_.finish_item(*page_permit, reply);
        if (reply.error().code() == v1::UNAVAILABLE) refuse_expired_page_reads();
        send_reply(request_id, reply);
      }));
}

// A long queue of reads that succeed may take any time, but one of reads that time out may not.
void OperatorSession::refuse_expired_page_reads() {
  const Milliseconds timeout(context_.settings.request_timeout_ms());
  while (const auto request = page_reads_.take_expired_item(context_.loop.get_time(), timeout)) {
    send_reply(
        request->request_id(),
        make_error_reply(make_error(
            v1::UNAVAILABLE, "the read waited behind failing reads for request_timeout_ms {}",
            timeout.count())));
  }
}

void OperatorSession::send_reply(uint64_t request_id, const v1::Reply& reply) {
  --unanswered_count_;
  connection_.send_reply(request_id, reply);
}

}  // namespace subspace
