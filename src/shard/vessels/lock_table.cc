#include "shard/vessels/lock_table.h"

#include <algorithm>

#include "common/path_counter.h"
#include "shard/requests/replies.h"

namespace subspace {
namespace {

// Once a request waits for a shared lock, further trades share it only until this age.
constexpr Milliseconds kMaxSharedLockAge = 200ms;
// Later trades wait for its end until this age. An older one may await a shard without a quorum.
constexpr Milliseconds kMaxAwaitedLockAge = 1s;
// The sender's gateway cannot tell that a request would wait for a shard without a quorum.
constexpr Milliseconds kMinStalledLockAge = 2s;
constexpr size_t kMaxStalledRequestBytes = 2048;

LockMode infer_mode(const LockTable::Lock& lock) {
  if (lock.address.correlation_id != 0) return LockMode::kExclusive;
  return lock.holder_count > 0 ? LockMode::kShared : LockMode::kOrdering;
}

bool has_request_of(const LockTable::Lock& lock, PlayerId player) {
  return std::ranges::any_of(lock.queued_requests, [&](const VesselRequest& queued) {
    return queued.actor.player == player;
  });
}

}  // namespace

LockTable::LockTable(const ShardContext& context, RecordSet& records, Mailboxes& mailboxes)
    : context_(context), mailboxes_(mailboxes), locks_(records, RecordKind::kLock) {}

void LockTable::rebuild_index() {
  const auto lacks_mode = [](VesselId, const Lock& lock) {
    return lock.mode == LockMode::kUnspecified;
  };
  for (const VesselId vessel : locks_.select_keys(lacks_mode))
    locks_.get_mutable(vessel).mode = infer_mode(locks_.get(vessel));
  locks_.visit_records([&](VesselId vessel, const Lock& lock) {
    lock_times_.insert(lock.lock_time);
    if (!lock.queued_queries.empty()) vessels_with_queries_.insert(vessel);
  });
}

std::vector<VesselIntent> LockTable::list_intents() const {
  std::vector<VesselIntent> intents;
  locks_.visit_records(
      [&](VesselId vessel, const Lock& lock) { intents.push_back({vessel, lock.lock_time}); });
  return intents;
}

bool LockTable::admits_operator_write(VesselId vessel) const {
  const Lock* lock = find_lock(vessel);
  return lock == nullptr || lock->mode == LockMode::kShared;
}

// A pilot renews an ordering lock at once, so a write that did not pass it could starve.
bool LockTable::admits_host_write(VesselId host, PlayerId actor) const {
  const Lock* lock = find_lock(host);
  return lock == nullptr || (context_.rules.decides_past_undecided_locks &&
                             lock->mode != LockMode::kExclusive && !has_request_of(*lock, actor));
}

void LockTable::lock_exclusive(VesselId vessel, const ReplyAddress& address) {
  insert_lock(vessel, LockMode::kExclusive).address = address;
}

void LockTable::lock_ordering(VesselId vessel, VesselRequest first_request) {
  insert_lock(vessel, LockMode::kOrdering);
  enqueue_request(vessel, std::move(first_request));
}

bool LockTable::try_lock_shared(VesselId vessel) {
  if (const Lock* lock = find_lock(vessel); lock == nullptr) {
    insert_lock(vessel, LockMode::kShared);
  } else if (lock->mode != LockMode::kShared) {
    return false;
  } else if (lock->queued_requests.empty()) {
    // A new lock_time, because the oldest one delays views.
    const uint32_t holder_count = extract_lock(vessel).holder_count;
    insert_lock(vessel, LockMode::kShared).holder_count = holder_count;
  } else if (context_.now - lock->lock_time > kMaxSharedLockAge) {
    return false;
  }
  ++locks_.get_mutable(vessel).holder_count;
  return true;
}

std::optional<LockTable::Lock> LockTable::unlock_vessel(VesselId vessel) {
  Lock* lock = locks_.find_mutable(vessel);
  if (lock == nullptr || (lock->mode == LockMode::kShared && --lock->holder_count > 0))
    return std::nullopt;
  return extract_lock(vessel);
}

void LockTable::enqueue_request(VesselId vessel, VesselRequest message) {
  SUBSPACE_COUNT_PATH("request_held_by_intent");
  SUBSPACE_CHECK(is_locked(vessel));
  Lock& lock = locks_.get_mutable(vessel);
  Refusal refusal;
  if (context_.rules.refuses_large_requests_behind_stalled_locks &&
      context_.now - lock.lock_time > kMinStalledLockAge &&
      message.request.ByteSizeLong() > kMaxStalledRequestBytes) {
    refusal = refuse_vessel(
        vessel, v1::UNAVAILABLE,
        "an earlier write has awaited another shard for {} ms, and a request of over {} bytes "
        "cannot wait for it",
        kMinStalledLockAge.count(), kMaxStalledRequestBytes);
  } else if (lock.queued_requests.size() >= kMaxQueueLength) {
    refusal = refuse_vessel(vessel, v1::UNAVAILABLE,
                            "the limit of {} requests await a two-vessel write", kMaxQueueLength);
  }
  if (refusal)
    return mailboxes_.send_answer(message.get_reply_address(), make_error_reply(*refusal));
  lock.queued_requests.push_back(std::move(message));
  if (context_.rules.reads_owner_clocks && context_.now == lock.lock_time)
    ++lock.initial_request_count;
}

// A trade waits only for other readers of a carrier, and those only for a carrier with a higher id,
// so the waits form no cycle.
bool LockTable::try_enqueue_query(CarrierQuery& query) {
  const VesselId carrier = query.carrier;
  const Lock& lock = locks_.get(carrier);
  const std::vector<VesselId>& locked = query.request.locked_carriers;
  const bool can_wait =
      lock.mode == LockMode::kShared && context_.now - lock.lock_time <= kMaxAwaitedLockAge &&
      lock.queued_queries.size() < kMaxQueueLength &&
      locked.size() == query.request.carriers.size() &&
      std::ranges::all_of(locked, [&](VesselId other) { return other < carrier; });
  if (!can_wait) return false;
  SUBSPACE_COUNT_PATH("carrier_query_held_by_intent");
  vessels_with_queries_.insert(carrier);
  locks_.get_mutable(carrier).queued_queries.push_back(std::move(query));
  return true;
}

void LockTable::resend_expired_queries() {
  for (auto next = vessels_with_queries_.begin(); next != vessels_with_queries_.end();) {
    const VesselId vessel = *next++;
    if (context_.now - locks_.get(vessel).lock_time > kMaxAwaitedLockAge) resend_queries(vessel);
  }
}

void LockTable::set_queued_groups(PlayerId player, const std::vector<GroupId>& groups) {
  const auto has_request = [&](VesselId, const Lock& lock) { return has_request_of(lock, player); };
  for (const VesselId vessel : locks_.select_keys(has_request)) {
    for (VesselRequest& queued : locks_.get_mutable(vessel).queued_requests) {
      if (queued.actor.player == player) queued.actor.groups = groups;
    }
  }
}

LockTable::Lock& LockTable::insert_lock(VesselId vessel, LockMode mode) {
  SUBSPACE_CHECK(!is_locked(vessel));
  lock_times_.insert(context_.now);
  return locks_.get_mutable(vessel) = {.lock_time = context_.now, .mode = mode};
}

LockTable::Lock LockTable::extract_lock(VesselId vessel) {
  resend_queries(vessel);
  Lock lock = std::move(locks_.get_mutable(vessel));
  locks_.erase(vessel);
  lock_times_.erase(lock_times_.find(lock.lock_time));
  return lock;
}

void LockTable::resend_queries(VesselId vessel) {
  if (vessels_with_queries_.erase(vessel) == 0) return;
  for (CarrierQuery& query : std::exchange(locks_.get_mutable(vessel).queued_queries, {}))
    mailboxes_.send(context_.shard, std::move(query));
}

}  // namespace subspace
