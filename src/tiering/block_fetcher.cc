#include "tiering/block_fetcher.h"

#include <algorithm>

#include <fmt/format.h>

#include "common/path_counter.h"
#include "model/store_outage.h"

namespace subspace {
namespace {

// 2,000 blocks a second from a store that answers in 30 ms.
constexpr size_t kMaxRunningFetchCount = 64;
constexpr size_t kMaxRunningFetchBytes = size_t{16} << 20;
constexpr size_t kMaxFetchWaiterCount = 4096;
constexpr Duration kFetchQueueTimeout = 1s;
// Below the 2 s by which a gateway reads ahead of its viewers.
constexpr Duration kHedgeDelay = 1s;
constexpr Duration kHedgeDelayPerByte = 250ns;
constexpr Duration kPeerPreferenceDuration = 10s;
// Leaves a peer 2 s to read the largest block.
constexpr Duration kOutageDelay = 4s;
// After this time without a fetch, earlier failures no longer count towards an outage.
constexpr Duration kOutageIdleTimeout = 4s;

}  // namespace

void BlockFetcher::fetch_block(const BlockLocation& location, BlockCallback on_done) {
  if (SharedBytes payload = cache_.find_block(location.range)) return on_done(std::move(payload));
  if (waiter_count_ >= kMaxFetchWaiterCount) {
    return on_done(absl::UnavailableError(
        fmt::format("{} reads already wait for the object store", kMaxFetchWaiterCount)));
  }
  if (running_count_ == 0) {
    idle_end_time_ = loop_.get_time();
    if (!outage_timer_.is_running()) outage_time_ = MonotonicTime::max();
    outage_timer_.stop();
  }
  const bool is_hanging = loop_.get_time() >= get_wait_deadline();
  // A fetch without a waiter can still end the outage, and fill the cache for the next attempt.
  if (!(is_hanging && is_busy()) && waiters_.try_emplace(location.range).second)
    queue_.push_back({location, loop_.get_time() + kFetchQueueTimeout});
  if (is_hanging) {
    on_done(make_store_outage_error());
  } else {
    ++waiter_count_;
    waiters_[location.range].push_back(std::move(on_done));
  }
  start_queued_fetches();
}

bool BlockFetcher::is_busy() const {
  return running_count_ >= kMaxRunningFetchCount || running_bytes_ >= kMaxRunningFetchBytes;
}

// The store may have returned while no fetch was running.
MonotonicTime BlockFetcher::get_wait_deadline() const {
  if (running_count_ == 0) return MonotonicTime::max();
  return std::max(outage_time_, idle_end_time_ + kHedgeDelay);
}

void BlockFetcher::fail_waiters_if_hanging() {
  const MonotonicTime deadline = get_wait_deadline();
  if (deadline == MonotonicTime::max()) return;
  if (loop_.get_time() < deadline) return outage_timer_.start(deadline - loop_.get_time());
  std::vector<BlockCallback> failed_waiters;
  for (auto& [range, waiters] : waiters_)
    std::ranges::move(std::exchange(waiters, {}), std::back_inserter(failed_waiters));
  waiter_count_ = 0;
  for (BlockCallback& on_done : failed_waiters) on_done(make_store_outage_error());
}

void BlockFetcher::start_queued_fetches() {
  while (!queue_.empty()) {
    const bool has_timed_out = loop_.get_time() > queue_.front().deadline;
    if (is_busy() && !has_timed_out) break;
    const BlockLocation location = std::move(queue_.front().location);
    queue_.pop_front();
    if (has_timed_out) {
      finish_fetch(location, absl::UnavailableError("the read timed out behind others that wait "
                                                    "for the object store"));
      continue;
    }
    ++request_count_;
    ++running_count_;
    running_bytes_ += location.range.size;
    const auto fetch = std::make_shared<RunningFetch>(
        RunningFetch{location, /*is_peer_first=*/loop_.get_time() < peer_preference_end_time_});
    start_next_read(fetch);
    loop_.start_timer(kHedgeDelay + kHedgeDelayPerByte * static_cast<int64_t>(location.range.size),
                      scope_.guard([this, fetch] { start_next_read(fetch); }));
  }
  if (running_count_ == 0) return;
  outage_time_ = std::min(outage_time_, loop_.get_time() + kOutageDelay);
  if (!outage_timer_.is_running()) outage_timer_.start(kHedgeDelay);
}

void BlockFetcher::start_next_read(const std::shared_ptr<RunningFetch>& fetch) {
  if (fetch->is_finished || fetch->started_read_count == (read_remote_range_ ? 2 : 1)) return;
  const bool is_from_peer = fetch->is_peer_first == (++fetch->started_read_count == 1);
  auto on_response = scope_.guard([this, fetch, is_from_peer](const StatusOr<std::string>& block) {
    finish_read(fetch, is_from_peer, block);
  });
  if (is_from_peer) return read_remote_range_(fetch->location.range, std::move(on_response));
  bucket_.read_range(fetch->location.range, std::move(on_response));
}

void BlockFetcher::finish_read(const std::shared_ptr<RunningFetch>& fetch, bool is_from_peer,
                               const StatusOr<std::string>& block) {
  if (fetch->is_finished) return;
  const StatusOr<SharedBytes> payload = accept_block(fetch->location, block);
  if (!payload.ok()) {
    start_next_read(fetch);
    if (++fetch->failed_read_count < fetch->started_read_count) return;
  } else if (is_from_peer && !fetch->is_peer_first) {
    peer_preference_end_time_ = loop_.get_time() + kPeerPreferenceDuration;
  }
  fetch->is_finished = true;
  if (--running_count_ == 0) outage_timer_.start(kOutageIdleTimeout);
  running_bytes_ -= fetch->location.range.size;
  if (payload.ok()) outage_time_ = MonotonicTime::max();
  finish_fetch(fetch->location,
               loop_.get_time() < outage_time_ ? payload : make_store_outage_error());
  start_queued_fetches();
}

StatusOr<SharedBytes> BlockFetcher::accept_block(const BlockLocation& location,
                                                 const StatusOr<std::string>& block) {
  // The bucket has logged the cause, which names the store's URL and is not for players.
  if (!block.ok()) return absl::UnavailableError("the object store is unavailable");
  const StatusOr<std::string_view> bytes = verify_block(*block, location.shard, location.reference);
  bucket_.record_failure(bytes.status());
  SUBSPACE_RETURN_IF_ERROR(bytes.status());
  SUBSPACE_COUNT_PATH("cold_block_fetched");
  const auto payload = std::make_shared<const std::string>(*bytes);
  cache_.insert_block(location.range, payload);
  return payload;
}

void BlockFetcher::finish_fetch(const BlockLocation& location,
                                const StatusOr<SharedBytes>& payload) {
  std::vector<BlockCallback> waiters = std::move(waiters_.extract(location.range).mapped());
  waiter_count_ -= waiters.size();
  for (BlockCallback& on_done : waiters) on_done(payload);
}

}  // namespace subspace
