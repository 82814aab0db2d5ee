#include "shard/vessels/pair_writes.h"

#include <algorithm>
#include <span>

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
// Once a write waits for a carrier's intent, further trades share it only until this age.
constexpr Milliseconds kMaxSharedIntentAge = 200ms;
// Later trades wait for its end until this age. An older one may await a shard without a quorum.
constexpr Milliseconds kMaxAwaitedIntentAge = 1s;

// A carrier without an intent may have moved since its read, so the trade takes effect then.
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

PairWrites::PairWrites(const ShardContext& context, RecordSet& records, VesselTable& vessels,
                       Mailboxes& mailboxes)
    : context_(context),
      vessels_(vessels),
      mailboxes_(mailboxes),
      intents_(records, RecordKind::kIntent) {}

void PairWrites::rebuild_index() {
  intents_.visit_records([&](VesselId vessel, const Intent& intent) {
    prepare_times_.insert(intent.prepare_time);
    if (!intent.held_queries.empty()) carriers_with_held_queries_.insert(vessel);
  });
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
    add_intent(visitor.id, message.get_reply_address());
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
    if (try_lock_carrier(query.carrier)) {
      query.request.locked_carriers.push_back(query.carrier);
    } else if (can_hold_query(query)) {
      SUBSPACE_COUNT_PATH("carrier_query_held_by_intent");
      carriers_with_held_queries_.insert(query.carrier);
      Intent& intent = intents_.get_mutable(query.carrier);
      return intent.held_queries.push_back(std::move(query));
    }
  }
  const VesselRequest& write = query.request.write;
  const ShardId host_shard = context_.get_shard(get_slot(get_named_vessels(write.request).host.id));
  if (context_.rules.stamps_trades_at_carrier_read && query.request.carriers.empty())
    query.request.carrier_read_time = context_.now;
  query.request.carriers.push_back(vessels_.read_vessel(query.carrier, write.actor.player));
  mailboxes_.send(host_shard, std::move(query.request));
}

bool PairWrites::try_lock_carrier(VesselId carrier) {
  if (has_write_intent(carrier)) return false;
  if (const Intent* intent = intents_.find(carrier); intent == nullptr) {
    add_intent(carrier, {});
  } else if (intent->held_requests.empty()) {
    // A new prepare_time, because the oldest one delays views.
    const uint32_t reader_count = take_intent(carrier).reader_count;
    add_intent(carrier, {});
    intents_.get_mutable(carrier).reader_count = reader_count;
  } else if (context_.now - intent->prepare_time > kMaxSharedIntentAge) {
    return false;
  }
  ++intents_.get_mutable(carrier).reader_count;
  return true;
}

// A trade waits only for other readers of a carrier, and those only for a carrier with a higher id,
// so the waits form no cycle.
bool PairWrites::can_hold_query(const CarrierQuery& query) const {
  const Intent& intent = intents_.get(query.carrier);
  const std::vector<VesselId>& locked = query.request.locked_carriers;
  return intent.reader_count > 0 && context_.now - intent.prepare_time <= kMaxAwaitedIntentAge &&
         intent.held_queries.size() < kMaxHeldRequestCount &&
         locked.size() == query.request.carriers.size() &&
         std::ranges::all_of(locked, [&](VesselId other) { return other < query.carrier; });
}

void PairWrites::release_queries(VesselId carrier) {
  if (carriers_with_held_queries_.erase(carrier) == 0) return;
  for (CarrierQuery& query : std::exchange(intents_.get_mutable(carrier).held_queries, {}))
    mailboxes_.send(context_.shard, std::move(query));
}

void PairWrites::release_expired_queries() {
  for (auto next = carriers_with_held_queries_.begin();
       next != carriers_with_held_queries_.end();) {
    const VesselId carrier = *next++;
    if (context_.now - intents_.get(carrier).prepare_time > kMaxAwaitedIntentAge)
      release_queries(carrier);
  }
}

Decision PairWrites::make_decision(const DecisionRequest& message, const VesselSnapshot& host,
                                   bool lacks_carrier) {
  const Intent* intent = has_intent(host.id) ? intents_.find(host.id) : nullptr;
  const auto is_from_actor = [&](const VesselRequest& held) {
    return held.actor.player == message.write.actor.player;
  };
  // An intent that awaits the owner's clock has decided nothing, and a pilot renews it at once.
  const bool can_pass_intent =
      intent == nullptr ||
      (context_.rules.decides_past_undecided_locks && intent->address.correlation_id == 0 &&
       std::ranges::none_of(intent->held_requests, is_from_actor));
  // Waiting for the host's own write could close a cycle of intents.
  if (lacks_carrier || (!can_pass_intent && !message.visitor_refusal)) {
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
  if (!has_intent(decision.visitor)) return {};
  if (uint32_t& reader_count = intents_.get_mutable(decision.visitor).reader_count;
      reader_count > 1) {
    --reader_count;
    return {};
  }
  Intent intent = take_intent(decision.visitor);
  if (decision.visitor_version != nullptr) vessels_.append_version(decision.visitor_version);
  // A carrier's intent has no address.
  if (intent.address.correlation_id != 0)
    mailboxes_.send_answer(intent.address, std::move(decision.reply));
  return std::move(intent.held_requests);
}

void PairWrites::await_owner_clock(VesselId vessel, PlayerId owner, VesselRequest message) {
  SUBSPACE_COUNT_PATH("write_awaited_owner_clock");
  add_intent(vessel, {});
  hold_request(vessel, std::move(message));
  mailboxes_.send(context_.get_shard(get_slot(owner)),
                  OwnerClockQuery{vessel, owner, context_.shard});
}

std::vector<VesselRequest> PairWrites::resume_requests(VesselId vessel,
                                                       const OwnerClock& owner_clock) {
  if (!has_intent(vessel)) return {};
  Intent intent = take_intent(vessel);
  for (VesselRequest& held : std::span(intent.held_requests).first(intent.initial_request_count)) {
    held.actor.owner_clocks = {owner_clock};
  }
  return std::move(intent.held_requests);
}

void PairWrites::add_intent(VesselId vessel, const ReplyAddress& address) {
  intents_.get_mutable(vessel) = {context_.now, address};
  prepare_times_.insert(context_.now);
}

PairWrites::Intent PairWrites::take_intent(VesselId vessel) {
  release_queries(vessel);
  Intent intent = std::move(intents_.get_mutable(vessel));
  intents_.erase(vessel);
  prepare_times_.erase(prepare_times_.find(intent.prepare_time));
  return intent;
}

bool PairWrites::has_intent(VesselId vessel) const {
  // Most shards have none, and need not load a slot.
  return intents_.get_size() > 0 && intents_.find(vessel) != nullptr;
}

bool PairWrites::has_write_intent(VesselId vessel) const {
  return has_intent(vessel) && intents_.find(vessel)->reader_count == 0;
}

void PairWrites::hold_request(VesselId vessel, VesselRequest message) {
  SUBSPACE_COUNT_PATH("request_held_by_intent");
  Intent& intent = intents_.get_mutable(vessel);
  // The sender's gateway cannot tell that this request would wait for a shard without a quorum.
  constexpr Milliseconds kMinStalledIntentAge = 2s;
  constexpr size_t kMaxStalledRequestBytes = 2048;
  if (context_.rules.refuses_large_requests_behind_stalled_locks &&
      context_.now - intent.prepare_time > kMinStalledIntentAge &&
      message.request.ByteSizeLong() > kMaxStalledRequestBytes) {
    const Refusal refusal = refuse_vessel(
        vessel, v1::UNAVAILABLE,
        "an earlier write has awaited another shard for {} ms, and a request of over {} bytes "
        "cannot wait for it",
        kMinStalledIntentAge.count(), kMaxStalledRequestBytes);
    return mailboxes_.send_answer(message.get_reply_address(), make_error_reply(*refusal));
  }
  if (intent.held_requests.size() < kMaxHeldRequestCount) {
    intent.held_requests.push_back(std::move(message));
    if (context_.rules.reads_owner_clocks && context_.now == intent.prepare_time)
      ++intent.initial_request_count;
    return;
  }
  const Refusal refusal =
      refuse_vessel(vessel, v1::UNAVAILABLE, "the limit of {} requests await a two-vessel write",
                    kMaxHeldRequestCount);
  mailboxes_.send_answer(message.get_reply_address(), make_error_reply(*refusal));
}

void PairWrites::set_held_groups(PlayerId player, const std::vector<GroupId>& groups) {
  const auto is_from_player = [&](const VesselRequest& held) {
    return held.actor.player == player;
  };
  const auto holds_request = [&](VesselId, const Intent& intent) {
    return std::ranges::any_of(intent.held_requests, is_from_player);
  };
  for (const VesselId vessel : intents_.select_keys(holds_request)) {
    for (VesselRequest& held : intents_.get_mutable(vessel).held_requests) {
      if (is_from_player(held)) held.actor.groups = groups;
    }
  }
}

}  // namespace subspace
