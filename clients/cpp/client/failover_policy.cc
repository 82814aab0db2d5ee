#include "client/failover_policy.h"

#include <algorithm>
#include <limits>
#include <string_view>

#include "model/protocol.h"

namespace subspace {
namespace {

// Linear, because doubling would sleep through the end of a one-second election.
constexpr Duration kBackoffStep = 50ms;
constexpr Duration kMaxBackoff = 1s;
// Each attempt costs an overloaded node a TLS handshake.
constexpr Duration kOverloadBackoffStep = 3s;
constexpr Duration kMaxOverloadBackoff = 24s;
constexpr int kMaxTimeoutFactor = 4;
// Only large clusters name a standby. The players of one of their machines take seconds to log in
// again, and a client that gets a request meanwhile should not find a queue of handshakes.
constexpr int kPoolIdleDelayFactor = 5;
constexpr Duration kLateFrameRetention = 5s;
// These take about a second. The whole cluster or the client's own network is then probably down.
constexpr int kMinOutageFailureCount = 8;
constexpr size_t kMaxFailedAddresses = 16;
// After this many advertised nodes have failed, the whole list may be out of date.
constexpr ptrdiff_t kMaxAdvertisedFailures = 3;

std::string_view get_host(std::string_view address) {
  return address.substr(0, address.rfind(':'));
}

}  // namespace

void FailoverPolicy::record_addresses(const v1::ServerFrame& frame) {
  if (!options_.uses_advertised_addresses) return;
  advertised_addresses_.assign(frame.addresses().begin(), frame.addresses().end());
  for (size_t index = 0; index < options_.addresses.size(); ++index) {
    if (is_advertised(options_.addresses[index])) was_advertised_[index] = true;
  }
}

void FailoverPolicy::record_welcome(const std::string& address) {
  former_address_ = address;
  failure_count_since_welcome_ = 0;
}

void FailoverPolicy::record_failure(const std::string& address) {
  ++failure_count_;
  ++failure_count_since_welcome_;
  std::erase(failed_addresses_, address);
  // Each removed node costs a timeout, so the advertised ones get another turn after each.
  if (!is_advertised(address)) {
    std::erase_if(failed_addresses_,
                  [this](const std::string& failed) { return is_advertised(failed); });
  }
  if (failed_addresses_.size() == kMaxFailedAddresses) {
    failed_addresses_.erase(failed_addresses_.begin());
  }
  failed_addresses_.push_back(address);
}

void FailoverPolicy::record_frame_delay(Duration delay, MonotonicTime now) {
  if (delay > (kPendingKeepaliveInterval + options_.silence_timeout) / 2) {
    late_frame_time_ = now;
  } else if (late_frame_time_ && now - *late_frame_time_ > kLateFrameRetention) {
    late_frame_time_.reset();
  }
}

void FailoverPolicy::forget_failures() {
  failure_count_ = 0;
  timeout_count_ = 0;
  overload_count_ = 0;
  failed_addresses_.clear();
}

const std::string& FailoverPolicy::choose_address(uint64_t random) const {
  if (failure_count_ == 1 && !standby_address_.empty() &&
      standby_address_ != failed_addresses_.back())
    return standby_address_;
  // Players who return to their nodes keep their crews together and the nodes evenly loaded.
  if (is_former_node_due(failure_count_since_welcome_)) return former_address_;
  std::vector<const std::string*> candidates;
  size_t lowest_penalty = std::numeric_limits<size_t>::max();
  const auto add_candidate = [&](const std::string& address, size_t origin_penalty) {
    const size_t penalty = get_penalty(address, origin_penalty);
    if (penalty > lowest_penalty) return;
    if (penalty < lowest_penalty) candidates.clear();
    lowest_penalty = penalty;
    candidates.push_back(&address);
  };
  // A configured address that is no longer advertised may belong to a removed node. One that never
  // was is probably a DNS name or a load balancer.
  for (size_t index = 0; index < options_.addresses.size(); ++index) {
    const std::string& address = options_.addresses[index];
    if (!is_advertised(address)) add_candidate(address, was_advertised_[index] ? 2 : 1);
  }
  const ptrdiff_t advertised_failure_count = std::ranges::count_if(
      failed_addresses_, [this](const std::string& address) { return is_advertised(address); });
  if (candidates.empty() || advertised_failure_count < kMaxAdvertisedFailures) {
    for (const std::string& address : advertised_addresses_) add_candidate(address, 0);
  }
  return *candidates[random % candidates.size()];
}

bool FailoverPolicy::is_former_node_due(int failure_count) const {
  return !former_address_.empty() && failure_count >= kMinOutageFailureCount &&
         failure_count % 2 == 0;
}

bool FailoverPolicy::is_advertised(const std::string& address) const {
  return std::ranges::count(advertised_addresses_, address) != 0;
}

size_t FailoverPolicy::get_penalty(const std::string& address, size_t origin_penalty) const {
  size_t penalty = 0;
  for (size_t index = 0; index < failed_addresses_.size(); ++index) {
    if (failed_addresses_[index] == address) return 6 + index;
    if (get_host(failed_addresses_[index]) == get_host(address)) penalty = 3;
  }
  return penalty + origin_penalty;
}

Duration FailoverPolicy::choose_backoff(const v1::Error& reason, Duration connection_age,
                                        uint64_t random) {
  if (reason.retry_after_ms() != 0) return Milliseconds(reason.retry_after_ms());
  const bool is_overloaded = reason.code() == v1::OVERLOADED;
  // The cluster would otherwise return just as often before the attempt at another node.
  if (!is_overloaded && is_former_node_due(failure_count_since_welcome_ - 1)) return 0s;
  const Duration limit =
      is_overloaded ? std::min(kMaxOverloadBackoff, kOverloadBackoffStep * ++overload_count_)
                    : std::min(kMaxBackoff, kBackoffStep * (failure_count_ - 1));
  const Duration backoff = limit - Duration(random % (limit.count() / 2 + 1));
  // The backoff limits the rate of logins, so the time since the last one counts toward it.
  return is_overloaded ? backoff : backoff - std::min(backoff, connection_age);
}

Duration FailoverPolicy::choose_idle_delay(uint64_t random) const {
  const Duration min_delay = options_.idle_reconnection_delay / 3;
  Duration limit = options_.idle_reconnection_delay;
  // The view has been gone throughout a timeout, so that counts toward the delay.
  if (!standby_address_.empty()) {
    limit = std::max(
        limit, limit * kPoolIdleDelayFactor - (timeout_count_ > 0 ? get_silence_timeout() : 0s));
  }
  return limit - Duration(random % ((limit - min_delay).count() + 1));
}

// One timeout suggests a dead node. Several, or a late frame, suggest overload, which reconnecting
// makes worse.
Duration FailoverPolicy::get_silence_timeout() const {
  if (late_frame_time_) return options_.silence_timeout * kMaxTimeoutFactor;
  return options_.silence_timeout * std::clamp(timeout_count_, 1, kMaxTimeoutFactor);
}

}  // namespace subspace
