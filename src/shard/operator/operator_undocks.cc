#include "shard/operator/operator_undocks.h"

#include "model/history_errors.h"
#include "shard/operator/vessel_operations.h"
#include "shard/requests/replies.h"

namespace subspace {

OperatorUndocks::OperatorUndocks(const ShardContext& context, RecordSet& records,
                                 OutcomeTable& outcomes, Mailboxes& mailboxes)
    : context_(context),
      outcomes_(outcomes),
      mailboxes_(mailboxes),
      state_(records, RecordKind::kOperatorUndocks) {}

void OperatorUndocks::start_undock(const Origin& origin, const RequestKey& key,
                                   const v1::UndockVessel& request) {
  State& state = state_.get_mutable();
  for (auto& [correlation_id, pending] : state.pending_by_correlation_id) {
    if (pending.key != key) continue;
    if (pending.origin != origin) request_retry(pending.origin, "a later attempt is waiting");
    pending.origin = origin;
    return;
  }
  const ShardId shard = context_.get_shard(get_slot(VesselId(request.visitor_id())));
  if (const Refusal refusal = mailboxes_.check_capacity(shard)) {
    return request_retry(origin, refusal->message());
  }
  if (state.pending_by_correlation_id.size() >= kMaxPendingCount) {
    return request_retry(origin, fmt::format("{} undocks are in progress", kMaxPendingCount));
  }
  state.pending_by_correlation_id[++state.last_correlation_id] = {key, origin};
  // No write is in the future of this clock.
  const Actor actor{.clock = {.start_time = kEndOfTime, .rate = 0}};
  VesselRequest message{actor, state.last_correlation_id};
  message.request.mutable_undock()->set_visitor_id(request.visitor_id());
  message.request.mutable_undock()->set_host_id(request.host_id());
  mailboxes_.send(shard, std::move(message));
}

void OperatorUndocks::accept_answer(const Answer& answer) {
  const auto entry =
      state_.get_mutable().pending_by_correlation_id.extract(answer.address.correlation_id);
  // Only a forced recovery can have discarded the entry.
  if (!entry) return;
  const auto& [key, origin] = entry.mapped();
  if (!answer.reply) return request_retry(origin, "the host is in another two-vessel write");
  v1::Reply reply = *answer.reply;
  if (!reply.has_error()) {
    reply.mutable_operator_result();
  } else if (is_provisional_error(reply.error())) {
    reply = make_error_reply(make_missing_vessel_error(VesselId(reply.error().vessel_id())));
  }
  outcomes_.record_outcome(key, reply);
  context_.send_reply(origin, reply);
}

void OperatorUndocks::request_retry(const Origin& origin, const std::string& reason) const {
  context_.send_reply(origin, make_error_reply(make_error(v1::OUTCOME_UNKNOWN, "{}", reason)));
}

}  // namespace subspace
