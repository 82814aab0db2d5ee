#pragma once

#include "checker/view_scan.h"

namespace subspace::checker {

// Selects evenly spaced views of one stream, so that all streams together fit the scan budget.
class ViewSampler {
 public:
  explicit ViewSampler(const Run& run);

  bool select_landing() { return landing_count_++ % landing_stride_ == landing_stride_ / 2; }
  bool select_frame() { return frame_count_++ % frame_stride_ == frame_stride_ / 2; }
  void add_sample(const ViewSample& sample) { samples_.push_back(sample); }
  const std::vector<ViewSample>& get_samples() const { return samples_; }

 private:
  uint64_t landing_stride_;
  uint64_t frame_stride_;
  uint64_t landing_count_ = 0;
  uint64_t frame_count_ = 0;
  std::vector<ViewSample> samples_;
};

// Mirrors and checks the view and the tracked vessels of one connection.
class ViewCheck {
 public:
  ViewCheck(const Run& run, const Connection& connection, ViewSampler& sampler, Findings& findings)
      : run_(run), connection_(connection), sampler_(sampler), findings_(findings) {}

  void on_frame(MonotonicTime received_at, const RecordedFrame& frame);

 private:
  Read make_read(std::string_view kind) const;
  MonotonicTime find_landing_barrier(const RecordedFrame& frame) const;
  void apply_update(const RecordedView& update);
  // Returns the sequence that `seen` replaces, or zero.
  uint64_t store_version(VersionDigest seen, const Read& read,
                         HashMap<uint64_t, VersionDigest>& versions);
  void check_pairs(const VersionDigest& seen, uint64_t previous_sequence);
  void check_whole_view(const Read& read, bool is_sampled);

  const Run& run_;
  const Connection& connection_;
  ViewSampler& sampler_;
  Findings& findings_;
  MonotonicTime received_at_;
  int64_t time_ = 0;
  ViewSample view_;
  HashMap<uint64_t, VersionDigest> tracked_versions_;
};

}  // namespace subspace::checker
