#pragma once

#include <map>
#include <set>
#include <string>

#include "checker/checker.h"
#include "checker/recorder.h"

namespace subspace::checker {

// Builds a record from messages in protobuf text format. Each frame takes 1 ms of real time.
class RecordBuilder {
 public:
  static constexpr uint64_t kOperator = 0;

  // Opens a new connection of the player's one client.
  void log_in(uint64_t player_id, int64_t time);
  // Returns the request id, which is new unless `request` has one.
  uint64_t send(uint64_t player_id, const std::string& request);
  // Without a universe_time, `frame` repeats the previous one.
  void receive(uint64_t player_id, const std::string& frame);
  void call(uint64_t player_id, const std::string& request, const std::string& reply);
  void advance_real_time(Duration duration) { now_ += duration; }

  // Adds a v1::OperatorResult to the read-back.
  void read_back(const std::string& result, const std::string& request = "list_versions {}");
  // Ends the read-back with a v1::UniverseStatus.
  Record finish_record(const std::string& status);
  std::set<std::string> find_violated_promises(const std::string& status = "");

  // A v1::Settings.
  std::string settings;
  bool accepts_degraded_views = true;
  CheckOptions options;

 private:
  struct Client {
    ClientObserver* observer = nullptr;
    uint64_t connection_number = 0;
    int64_t time = 0;
  };

  MonotonicTime now_;
  Recorder recorder_{[this] { return now_ += 1ms; }};
  std::map<uint64_t, Client> clients_;
  uint64_t last_request_id_ = 0;
  std::set<uint64_t> live_vessel_ids_;
};

}  // namespace subspace::checker
