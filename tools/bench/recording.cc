#include "bench/recording.h"

namespace subspace::bench {
namespace {

Status make_missing_checker_error() {
  return absl::UnimplementedError("this build has no record checker; pass --no-check");
}

}  // namespace

StatusOr<std::unique_ptr<Recording>> Recording::open(const std::filesystem::path& directory,
                                                     const std::string&) {
  if (!directory.empty()) return make_missing_checker_error();
  return std::make_unique<Recording>();
}
ClientObserver* Recording::add_observer() { return nullptr; }
Status Recording::finish() { return {}; }
Status read_back_universe(const std::filesystem::path&, const ClusterAccess&) {
  return make_missing_checker_error();
}
StatusOr<CheckSummary> check_recording(const std::filesystem::path&) {
  return make_missing_checker_error();
}

}  // namespace subspace::bench
