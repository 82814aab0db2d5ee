#include "shard/vessels/pair_writes.h"

#include <algorithm>

#include "common/path_counter.h"
#include "shard/clocks/lead_limit.h"
#include "shard/requests/replies.h"
#include "shard/requests/request_kinds.h"
#include "shard/vessels/pair_rules.h"

namespace subspace {
namespace {

// One for each vessel. A trade that needs more, because its host docked elsewhere meanwhile, is
// retried.
constexpr size_t kMaxCarrierCount = 2;

// A carrier without a lock may have moved since its read, so the trade takes effect then.
std::optional<UniverseTime> find_carrier_read_stamp(const ShardContext& context,
                                                    const DecisionRequest& message) {
  if (!context.rules.stamps_trades_at_carrier_read || !message.carrier_read_time ||
      message.locked_carriers.size() == message.carriers.size()) {
    return std::nullopt;
  }
  return message.write.actor.clock.get_time(std::min(*message.carrier_read_time, context.now));
}

// A write in the actor's future does not count, because it makes the trade a PARADOX.
bool has_write_after_carrier_read(const ShardContext& context, const DecisionRequest& message,
                                  const VesselSnapshot& host) {
  const std::optional<UniverseTime> stamp = find_carrier_read_stamp(context, message);
  const auto is_written_since = [&](const VesselSnapshot& vessel) {
    return stamp && vessel.head != nullptr && vessel.head->stamp > *stamp &&
           vessel.head->stamp <= message.write.actor.clock.get_time(context.now);
  };
  return is_written_since(host) || is_written_since(message.visitor) ||
         std::ranges::any_of(message.carriers, is_written_since);
}

}  // namespace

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
    locks_.lock_exclusive(visitor.id, message.get_reply_address());
  }
  mailboxes_.send(host_shard,
                  DecisionRequest{std::move(message), std::move(visitor), std::move(refusal)});
}

void PairWrites::decide_write(const DecisionRequest& message) {
  const VesselSnapshot host = vessels_.read_vessel(get_named_vessels(message.write.request).host.id,
                                                   message.write.actor.player);
  const std::optional<VesselId> carrier = find_missing_carrier(message, host);
  if (carrier && message.carriers.size() < kMaxCarrierCount) {
    SUBSPACE_COUNT_PATH("trade_awaited_carrier");
    mailboxes_.send(context_.get_shard(get_slot(*carrier)), CarrierQuery{*carrier, message});
    return;
  }
  const bool is_read_outdated = has_write_after_carrier_read(context_, message, host);
  if (is_read_outdated && !message.locks_carriers) {
    DecisionRequest repeated = message;
    repeated.carriers.clear();
    repeated.locks_carriers = true;
    return decide_write(repeated);
  }
  Decision decision = make_decision(message, host, carrier.has_value() || is_read_outdated);
  if (query_owner_clock(message, host, decision)) return;
  for (const VesselId locked : message.locked_carriers)
    mailboxes_.send(context_.get_shard(get_slot(locked)), Decision{locked});
  if (message.visitor_refusal) {
    mailboxes_.send_answer(message.write.get_reply_address(), std::move(decision.reply));
  } else {
    mailboxes_.send(context_.get_shard(get_slot(message.visitor.id)), std::move(decision));
  }
}

bool PairWrites::query_owner_clock(const DecisionRequest& message, const VesselSnapshot& host,
                                   const Decision& decision) {
  if (!decision.reply || !decision.reply->has_error()) return false;
  const v1::Error& refusal = decision.reply->error();
  const VesselSnapshot& vessel = refusal.vessel_id() == host.id.value ? host : message.visitor;
  const std::optional<PlayerId> owner =
      find_unread_owner(vessels_.begin_write(message.write.actor), vessel, refusal);
  if (!owner) return false;
  SUBSPACE_COUNT_PATH("pair_write_awaited_owner_clock");
  mailboxes_.send(context_.get_shard(get_slot(*owner)),
                  OwnerClockQuery{vessel.id, *owner, context_.shard, message});
  return true;
}

void PairWrites::read_carrier(CarrierQuery query) {
  if (query.request.locks_carriers) {
    if (locks_.try_lock_shared(query.carrier)) {
      query.request.locked_carriers.push_back(query.carrier);
    } else if (locks_.try_enqueue_query(query)) {
      return;
    }
  }
  const VesselRequest& write = query.request.write;
  const ShardId host_shard = context_.get_shard(get_slot(get_named_vessels(write.request).host.id));
  if (context_.rules.stamps_trades_at_carrier_read && query.request.carriers.empty())
    query.request.carrier_read_time = context_.now;
  query.request.carriers.push_back(vessels_.read_vessel(query.carrier, write.actor.player));
  mailboxes_.send(host_shard, std::move(query.request));
}

Decision PairWrites::make_decision(const DecisionRequest& message, const VesselSnapshot& host,
                                   bool lacks_carrier) {
  // Waiting for the host's own write could close a cycle of locks.
  if (lacks_carrier || (!locks_.admits_host_write(host.id, message.write.actor.player) &&
                        !message.visitor_refusal)) {
    SUBSPACE_COUNT_PATH("pair_write_retried");
    return {message.visitor.id};
  }
  WriteContext write = vessels_.begin_write(message.write.actor);
  if (write.actor.is_operator() && message.visitor.head != nullptr && host.head != nullptr) {
    write.stamp = std::max(message.visitor.head->stamp, host.head->stamp);
  }
  // A stamp before the host's removal would turn NOT_FOUND into STALE.
  if (host.head != nullptr)
    write.stamp = find_carrier_read_stamp(context_, message).value_or(write.stamp);
  PairDecision decision;
  if (Refusal refusal = decide_pair_write(write, message, host, decision)) {
    return {message.visitor.id, nullptr, make_error_reply(*std::move(refusal))};
  }
  vessels_.append_draft(std::move(decision.host));
  const VersionPtr visitor_version = std::move(decision.visitor).make_version();
  return {message.visitor.id, visitor_version, make_write_reply(*visitor_version)};
}

std::vector<VesselRequest> PairWrites::resolve_write(Decision decision) {
  std::optional<LockTable::Lock> lock = locks_.unlock_vessel(decision.visitor);
  if (!lock) return {};
  if (lock->mode == LockMode::kExclusive) {
    if (const VersionPtr& version = decision.visitor_version) {
      if (version->is_removal()) {
        controls_.release_control(version->vessel);
        mailboxes_.send_refund(
            {PlayerId(version->attributes->decode().launcher_id()), version->stamp});
      }
      vessels_.append_version(version);
    }
    mailboxes_.send_answer(lock->address, std::move(decision.reply));
  }
  return std::move(lock->queued_requests);
}

}  // namespace subspace
