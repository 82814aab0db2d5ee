#include "shard/pair_writes.h"

#include "common/path_counter.h"
#include "shard/pair_rules.h"
#include "shard/replies.h"
#include "shard/request_kinds.h"

namespace subspace {

PairWrites::PairWrites(const ShardContext& context, RecordSet& records, VesselTable& vessels,
                       Mailboxes& mailboxes)
    : context_(context),
      vessels_(vessels),
      mailboxes_(mailboxes),
      intents_(records, RecordKind::kIntent) {}

void PairWrites::rebuild_index() {
  intents_.visit_records(
      [&](VesselId, const Intent& intent) { prepare_times_.insert(intent.prepare_time); });
}

void PairWrites::prepare_write(VesselRequest message) {
  const NamedVessels named = get_named_vessels(message.request);
  const ShardId host_shard = context_.get_shard(get_slot(named.host.id));
  const WriteContext write = vessels_.begin_write(message.actor);
  VesselSnapshot visitor = vessels_.read_vessel(named.vessel.id, message.actor.player);
  Refusal refusal = check_paradox(write, visitor);
  if (!refusal) refusal = mailboxes_.check_capacity(host_shard);
  if (refusal) {
    mailboxes_.send_answer(message.get_reply_address(), make_error_reply(*refusal));
    return;
  }
  refusal = check_visitor(write, visitor, message.request);
  if (refusal) {
    visitor = {};
  } else {
    intents_.get_mutable(visitor.id) = {context_.now, message.get_reply_address()};
    prepare_times_.insert(context_.now);
  }
  mailboxes_.send(host_shard,
                  DecisionRequest{std::move(message), std::move(visitor), std::move(refusal)});
}

void PairWrites::decide_write(const DecisionRequest& message) {
  Decision decision = make_decision(message);
  if (message.visitor_refusal) {
    mailboxes_.send_answer(message.write.get_reply_address(), std::move(decision.reply));
  } else {
    mailboxes_.send(context_.get_shard(get_slot(message.visitor.id)), std::move(decision));
  }
}

Decision PairWrites::make_decision(const DecisionRequest& message) {
  const Actor& actor = message.write.actor;
  const VesselId host = get_named_vessels(message.write.request).host.id;
  // Waiting for the host's own write could close a cycle of intents.
  if (has_intent(host) && !message.visitor_refusal) {
    SUBSPACE_COUNT_PATH("pair_write_retried");
    return {message.visitor.id};
  }
  PairDecision decision;
  if (Refusal refusal = decide_pair_write(vessels_.begin_write(actor), message,
                                          vessels_.read_vessel(host, actor.player), decision)) {
    return {message.visitor.id, nullptr, make_error_reply(*std::move(refusal))};
  }
  vessels_.append_draft(std::move(decision.host));
  const VersionPtr visitor_version = std::move(decision.visitor).make_version();
  return {message.visitor.id, visitor_version, make_write_reply(*visitor_version)};
}

std::vector<VesselRequest> PairWrites::resolve_write(Decision decision) {
  if (!has_intent(decision.visitor)) return {};
  Intent intent = std::move(intents_.get_mutable(decision.visitor));
  intents_.erase(decision.visitor);
  prepare_times_.erase(prepare_times_.find(intent.prepare_time));
  if (decision.visitor_version != nullptr) vessels_.append_version(decision.visitor_version);
  mailboxes_.send_answer(intent.address, std::move(decision.reply));
  return std::move(intent.held_requests);
}

bool PairWrites::has_intent(VesselId vessel) const {
  // Most shards have none, and need not load a slot.
  return intents_.get_size() > 0 && intents_.find(vessel) != nullptr;
}

void PairWrites::hold_request(VesselId vessel, VesselRequest message) {
  SUBSPACE_COUNT_PATH("request_held_by_intent");
  std::vector<VesselRequest>& held_requests = intents_.get_mutable(vessel).held_requests;
  if (held_requests.size() < kMaxHeldRequestCount) {
    held_requests.push_back(std::move(message));
    return;
  }
  const Refusal refusal =
      refuse_vessel(vessel, v1::UNAVAILABLE, "the limit of {} requests await a two-vessel write",
                    kMaxHeldRequestCount);
  mailboxes_.send_answer(message.get_reply_address(), make_error_reply(*refusal));
}

}  // namespace subspace
