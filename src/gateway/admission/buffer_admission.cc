#include "gateway/admission/buffer_admission.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "common/check.h"
#include "gateway/admission/read_reservation.h"
#include "net/network.h"

namespace subspace {
namespace {

using enum BufferPool;

// No event reports a fall of the unanswered bytes.
constexpr Duration kGrantInterval = 2ms;
constexpr Duration kStallCheckInterval = 100ms;
constexpr Duration kMinStalledReadAge = kStallCheckInterval / 2;
// Longer than an election.
constexpr Milliseconds kMaxShardStall = 2s;
// For the pending request and the mailbox message that hold a request.
constexpr size_t kRequestOverheadBytes = 1024;

}  // namespace

BufferAdmission::BufferAdmission(const BufferLimits& limits,
                                 Callback<size_t()> count_unanswered_bytes,
                                 Callback<void(Duration)> request_poll)
    : count_unanswered_bytes_(std::move(count_unanswered_bytes)),
      request_poll_(std::move(request_poll)) {
  get_pool(kInput).capacity_bytes = limits.input_bytes;
  get_pool(kOutput).capacity_bytes = limits.output_bytes;
  get_pool(kSpeculativeInput).capacity_bytes = limits.input_bytes / 3;
  get_pool(kStalledRequests).capacity_bytes = limits.input_bytes / 12;
  get_pool(kStalledReads).capacity_bytes = limits.stalled_read_bytes;
}

BufferAdmission::~BufferAdmission() {
  for (const auto& [shard, charge] : shard_charges_)
    change_bytes(kStalledRequests, charge.byte_count, 0);
  for (const Pool& pool : pools_) SUBSPACE_CHECK(pool.reserved_bytes == 0 && pool.waiters.empty());
  SUBSPACE_CHECK(reads_by_sequence_.empty());
}

// Any request is granted while half of the capacity is free, so that none waits for ever.
bool BufferAdmission::can_grant(BufferPool pool, size_t byte_count) const {
  return fits(pool, std::min(2 * byte_count, get_capacity_bytes(pool) / 2));
}

void BufferAdmission::change_bytes(BufferPool pool, size_t old_bytes, size_t new_bytes) {
  size_t& reserved_bytes = get_pool(pool).reserved_bytes;
  SUBSPACE_CHECK(old_bytes <= reserved_bytes);
  reserved_bytes += new_bytes - old_bytes;
  const bool is_strict = pool == kStalledRequests || pool == kStalledReads;
  SUBSPACE_CHECK(!is_strict || reserved_bytes <= get_capacity_bytes(pool));
}

void BufferAdmission::poll(MonotonicTime now) {
  sample_unanswered_bytes();
  if (stall_check_time_ && now >= *stall_check_time_) move_stalled_reads(now);
  grant_waiters(kInput, now);
  grant_waiters(kOutput, now);
  poll_time_.reset();
  schedule_poll(now);
}

void BufferAdmission::schedule_poll(MonotonicTime now) {
  if (!stall_check_time_ && !reads_by_sequence_.empty()) {
    stall_check_time_ = now + kStallCheckInterval;
    min_succeeded_sequence_ = UINT64_MAX;
  }
  MonotonicTime time = stall_check_time_.value_or(MonotonicTime::max());
  if (!get_pool(kInput).waiters.empty() || !get_pool(kOutput).waiters.empty())
    time = std::min(time, now + kGrantInterval);
  if (time >= poll_time_.value_or(MonotonicTime::max())) return;
  poll_time_ = time;
  request_poll_(std::max(time - now, Duration::zero()));
}

void BufferAdmission::grant_waiters(BufferPool pool, MonotonicTime now) {
  const Waiters& waiters = get_pool(pool).waiters;
  while (!waiters.empty() && can_grant(pool, waiters.begin()->second.byte_count)) {
    Waiter waiter = std::move(get_pool(pool).waiters.begin()->second);
    waiter.reservation->set_bytes(waiter.byte_count);
    SUBSPACE_CHECK(fits(pool, 0) || waiter.byte_count > get_capacity_bytes(pool) / 2);
    waiter.on_granted(now);
  }
}

uint64_t BufferAdmission::add_read(ReadReservation& read, MonotonicTime now) {
  reads_by_sequence_[++last_read_sequence_] = &read;
  schedule_poll(now);
  return last_read_sequence_;
}

// A read is only queued, and not stalled, while reads that started before it succeed, so kOutput
// still bounds the reads of an overload.
void BufferAdmission::move_stalled_reads(MonotonicTime now) {
  stall_check_time_.reset();
  while (is_contended(kOutput) && !reads_by_sequence_.empty()) {
    const auto [sequence, read] = *reads_by_sequence_.begin();
    const size_t byte_count = read->output_.get_bytes();
    if (sequence > min_succeeded_sequence_ || now < read->start_time_ + kMinStalledReadAge ||
        !fits(kStalledReads, byte_count)) {
      return;
    }
    reads_by_sequence_.erase(sequence);
    read->stalled_.set_bytes(byte_count);
    read->output_.set_bytes(0);
  }
}

Refusal BufferAdmission::admit_shard_request(
    ShardId shard, size_t request_bytes, MonotonicTime now,
    absl::FunctionRef<Duration(ShardId)> get_time_since_progress) {
  if (get_time_since_progress(shard) <= kMaxShardStall) return {};
  std::erase_if(shard_charges_, [&](const auto& entry) {
    const bool has_progressed = now - get_time_since_progress(entry.first) > entry.second.time;
    if (has_progressed) change_bytes(kStalledRequests, entry.second.byte_count, 0);
    return has_progressed;
  });
  const size_t byte_count = kRequestOverheadBytes + request_bytes;
  if (request_bytes > kLongFrameBytes || !fits(kStalledRequests, byte_count)) {
    return make_error(v1::UNAVAILABLE,
                      "shard {} has made no progress for {} ms, and the request of {} bytes cannot "
                      "wait for it; the limits are {} bytes each and {} per node",
                      shard, kMaxShardStall.count(), request_bytes, kLongFrameBytes,
                      get_capacity_bytes(kStalledRequests));
  }
  ShardCharge& charge = shard_charges_[shard];
  charge = {now, charge.byte_count + byte_count};
  change_bytes(kStalledRequests, 0, byte_count);
  return {};
}

void BufferAdmission::Reservation::run_when_granted(size_t byte_count, MonotonicTime now,
                                                    Callback<void(MonotonicTime)> on_granted) {
  SUBSPACE_CHECK(pool_ == kInput || pool_ == kOutput);
  set_bytes(0);
  if (pool_ == kInput) admission_.sample_unanswered_bytes();
  const size_t size_class = std::bit_width(byte_count);
  Pool& pool = admission_.get_pool(pool_);
  if ((pool.waiters.empty() || size_class < pool.waiters.begin()->first) &&
      admission_.can_grant(pool_, byte_count)) {
    set_bytes(byte_count);
    return on_granted(now);
  }
  ++pool.wait_count;
  waiter_ = pool.waiters.emplace(size_class, Waiter{this, byte_count, std::move(on_granted)});
  admission_.schedule_poll(now);
}

void BufferAdmission::Reservation::set_bytes(size_t byte_count) {
  if (waiter_) admission_.get_pool(pool_).waiters.erase(*std::exchange(waiter_, std::nullopt));
  admission_.change_bytes(pool_, std::exchange(byte_count_, byte_count), byte_count);
}

}  // namespace subspace
