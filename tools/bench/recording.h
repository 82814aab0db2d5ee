#pragma once

#include "bench/cluster_access.h"
#include "checker/checker.h"
#include "checker/recorder.h"

namespace subspace::bench {

struct RecordOptions {
  // If it is empty, nothing is recorded.
  std::filesystem::path directory;
  RunPart part;
  PartClock clock;
};

// A checker::Recorder that may be turned off.
class Recording {
 public:
  static StatusOr<Recording> open(const RecordOptions& options, const std::string& name);

  ClientObserver* add_observer(const checker::ViewDigests* view_digests = nullptr) {
    return recorder_ ? recorder_->add_observer(view_digests) : nullptr;
  }
  Status flush() { return recorder_ ? recorder_->flush() : absl::OkStatus(); }

 private:
  std::unique_ptr<checker::Recorder> recorder_;
};

Status read_back_universe(const RecordOptions& record, const ClusterAccess& access,
                          std::function<Status()> wait_for_other_parts);
// Uses all CPUs, whatever `options.thread_count` is.
StatusOr<checker::CheckResult> check_recording(const std::vector<std::string>& directories,
                                               checker::CheckOptions options);

}  // namespace subspace::bench
