#pragma once

#include "checker/visibility.h"

namespace subspace::checker {

// Checks the stamps of the writes that are acknowledged on one connection.
class StampCheck {
 public:
  StampCheck(const Run& run, const Connection& connection, const StatedClock& clock,
             Findings& findings)
      : run_(run), connection_(connection), clock_(clock), findings_(findings) {}

  void on_frame(const Read& read, const RecordedFrame& frame);

 private:
  void check_client_stamp(const Outcome& write, int64_t stamp, const Read& read);
  void check_server_stamp(const SentRequest& write, int64_t stamp);

  const Run& run_;
  const Connection& connection_;
  const StatedClock& clock_;
  Findings& findings_;
  // The last sync that moved the player.
  const SentRequest* sync_ = nullptr;
  // The clock has run at 1x since this time.
  int64_t steady_since_time_ = 0;
};

}  // namespace subspace::checker
