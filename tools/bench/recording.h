#pragma once

#include "bench/cluster_access.h"
#include "checker/checker.h"
#include "checker/recorder.h"

namespace subspace::bench {

// A checker::Recorder that may be turned off.
class Recording {
 public:
  // With an empty `directory`, nothing is recorded.
  static StatusOr<Recording> open(const std::filesystem::path& directory, const std::string& name);

  ClientObserver* add_observer() { return recorder_ ? recorder_->add_observer() : nullptr; }
  Status flush() { return recorder_ ? recorder_->flush() : absl::OkStatus(); }

 private:
  std::unique_ptr<checker::Recorder> recorder_;
};

Status read_back_universe(const std::filesystem::path& directory, const ClusterAccess& access);
// `is_record_complete` is false if the universe may have had contents before the record began.
StatusOr<checker::CheckResult> check_recording(const std::filesystem::path& directory,
                                               bool is_record_complete,
                                               std::vector<uint64_t> scanned_player_ids);

}  // namespace subspace::bench
