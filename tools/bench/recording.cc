#include "bench/recording.h"

#include <thread>

#include "checker/read_back.h"

namespace subspace::bench {

StatusOr<Recording> Recording::open(const std::filesystem::path& directory,
                                    const std::string& name) {
  Recording recording;
  if (!directory.empty()) {
    SUBSPACE_ASSIGN_OR_RETURN(recording.recorder_, checker::Recorder::open(directory, name));
  }
  return recording;
}

Status read_back_universe(const std::filesystem::path& directory, const ClusterAccess& access) {
  const auto make_connection = [&]() -> StatusOr<checker::OperatorConnection> {
    SUBSPACE_ASSIGN_OR_RETURN(ClientRuntime runtime, access.make_runtime());
    SUBSPACE_ASSIGN_OR_RETURN(ClientOptions options, access.make_operator_options());
    return checker::OperatorConnection{std::move(runtime), std::move(options)};
  };
  const auto make_player_options = [&](PlayerId player) {
    return access.make_client_options({player});
  };
  // The nodes may need the other half of the cores.
  return checker::read_back(directory, make_connection, make_player_options,
                            std::max(std::thread::hardware_concurrency() / 2, 1U));
}

StatusOr<checker::CheckResult> check_recording(const std::filesystem::path& directory,
                                               bool is_record_complete,
                                               std::vector<uint64_t> scanned_player_ids) {
  SUBSPACE_ASSIGN_OR_RETURN(const checker::Record record, checker::open_record(directory));
  return checker::check_record(record,
                               {.is_record_complete = is_record_complete,
                                .thread_count = std::max(std::thread::hardware_concurrency(), 1U),
                                .scanned_player_ids = std::move(scanned_player_ids)});
}

}  // namespace subspace::bench
