#pragma once

#include "checker/view_scan.h"

namespace subspace::checker {

// Whether `frame`, one of `population_size` like it, is among about max_scan_count that are
// scanned.
bool is_sampled(const CheckOptions& options, const Read& frame, uint64_t population_size);

// Mirrors and checks the view and the tracked vessels of one connection.
class ViewCheck {
 public:
  // Adds the views to scan to `samples`.
  ViewCheck(const Run& run, const Connection& connection, const StatedClock& clock,
            std::vector<ViewSample>& samples, Findings& findings)
      : run_(run), connection_(connection), clock_(clock), samples_(samples), findings_(findings) {}

  void on_track_sent(uint64_t request_id, MonotonicTime sent_at);
  void on_focus_sent(const v1::Focus& focus, MonotonicTime sent_at);
  void on_frame(MonotonicTime received_at, const RecordedFrame& frame);
  // Checks that the view is up to date after the last frame, and with CheckOptions::checks_lag, the
  // tracked vessels too.
  void check_lag();

  const ViewSample& get_view() const { return view_; }

 private:
  Read make_read(std::string_view kind) const;
  MonotonicTime find_landing_barrier(const RecordedFrame& frame) const;
  MonotonicTime find_request_barrier(const v1::Focus& focus) const;
  void check_inferred_removal(const VersionDigest& seen);
  void check_tracking_lag();
  void apply_degradation(const RecordedView& update, const Read& read);
  void apply_update(const RecordedView& update);
  // Returns the sequence that `seen` replaces, or zero.
  uint64_t store_version(VersionDigest seen, const Read& read,
                         HashMap<uint64_t, VersionDigest>& versions);
  void check_pairs(const VersionDigest& seen, uint64_t previous_sequence);
  void check_whole_view(const Read& read, bool needs_scan);

  const Run& run_;
  const Connection& connection_;
  const StatedClock& clock_;
  std::vector<ViewSample>& samples_;
  Findings& findings_;
  MonotonicTime received_at_;
  int64_t time_ = 0;
  ViewSample view_;
  HashMap<uint64_t, VersionDigest> tracked_versions_;
  // When this connection first asked for each focus, by its encoding.
  std::map<std::string, MonotonicTime> focus_send_times_;
  // The last Track request of this connection.
  const SentRequest* track_ = nullptr;
  MonotonicTime track_sent_at_;
};

}  // namespace subspace::checker
