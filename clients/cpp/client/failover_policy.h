#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "client/client_options.h"
#include "subspace/v1/frame.pb.h"

namespace subspace {

// Decides where and when a client connects next, and how long it waits for a silent node.
class FailoverPolicy {
 public:
  explicit FailoverPolicy(const ClientOptions& options)
      : options_(options), was_advertised_(options.addresses.size()) {}

  void record_addresses(const v1::ServerFrame& frame);
  void record_standby_address(const std::string& address) {
    if (options_.uses_advertised_addresses) standby_address_ = address;
  }
  void record_welcome(const std::string& address);
  void record_failure(const std::string& address);
  void record_timeout() { ++timeout_count_; }
  // A frame has arrived `delay` after the silence timeout began to run.
  void record_frame_delay(Duration delay, MonotonicTime now);
  // Call once a connection has proved stable.
  void forget_failures();

  const std::vector<std::string>& get_advertised_addresses() const { return advertised_addresses_; }
  // A lower bound on the number of known nodes.
  size_t count_addresses() const {
    return std::max(advertised_addresses_.size(), options_.addresses.size());
  }
  bool has_recent_failure() const { return failure_count_ > 0; }
  // The standby node after the first failure. Otherwise a random node, preferably one that has not
  // failed and shares no host with one that has. Among those, advertised nodes come first, until
  // three of them have failed. After many failures, every second attempt is at the former node.
  const std::string& choose_address(uint64_t random) const;
  // `connection_age` is the time since the failed connection's Welcome, or zero if it had none.
  Duration choose_backoff(const v1::Error& reason, Duration connection_age, uint64_t random);
  Duration choose_idle_delay(uint64_t random) const;
  Duration get_silence_timeout() const;

 private:
  // Whether an attempt after this many failures since the last Welcome goes to its node.
  bool is_former_node_due(int failure_count) const;
  bool is_advertised(const std::string& address) const;
  size_t get_penalty(const std::string& address, size_t origin_penalty) const;

  const ClientOptions& options_;
  std::vector<std::string> advertised_addresses_;
  std::string standby_address_;
  // Of the last Welcome.
  std::string former_address_;
  // Indexed like ClientOptions::addresses.
  std::vector<bool> was_advertised_;
  // Oldest failure first.
  std::vector<std::string> failed_addresses_;
  int failure_count_ = 0;
  int failure_count_since_welcome_ = 0;
  int timeout_count_ = 0;
  int overload_count_ = 0;
  // Set while a frame has recently been late.
  std::optional<MonotonicTime> late_frame_time_;
};

}  // namespace subspace
