#include "bench/recording.h"

#include <thread>

#include "checker/read_back.h"

namespace subspace::bench {
namespace {

checker::RecorderClock make_recorder_clock(const PartClock& clock) {
  return {[offset = clock.offset] { return std::chrono::steady_clock::now() + offset; },
          clock.uncertainty};
}

}  // namespace

StatusOr<Recording> Recording::open(const RecordOptions& options, const std::string& name) {
  Recording recording;
  if (!options.directory.empty()) {
    SUBSPACE_ASSIGN_OR_RETURN(
        recording.recorder_,
        checker::Recorder::open(options.directory,
                                fmt::format("part{}-{}", options.part.number, name),
                                make_recorder_clock(options.clock)));
  }
  return recording;
}

Status read_back_universe(const RecordOptions& record, const ClusterAccess& access,
                          std::function<Status()> wait_for_other_parts) {
  const auto make_connection = [&]() -> StatusOr<checker::OperatorConnection> {
    SUBSPACE_ASSIGN_OR_RETURN(ClientRuntime runtime, access.make_runtime());
    SUBSPACE_ASSIGN_OR_RETURN(ClientOptions options, access.make_operator_options());
    return checker::OperatorConnection{std::move(runtime), std::move(options)};
  };
  const auto make_player_options = [&](PlayerId player) {
    return access.make_client_options({player});
  };
  // The nodes may need the other half of the cores.
  return checker::read_back(record.directory, make_connection, make_player_options,
                            std::max(std::thread::hardware_concurrency() / 2, 1U),
                            {.part_index = record.part.number - 1,
                             .part_count = record.part.count,
                             .clock = make_recorder_clock(record.clock),
                             .wait_for_other_parts = std::move(wait_for_other_parts)});
}

StatusOr<checker::CheckResult> check_recording(const std::vector<std::string>& directories,
                                               bool is_record_complete,
                                               std::vector<uint64_t> scanned_player_ids) {
  SUBSPACE_ASSIGN_OR_RETURN(const checker::Record record, checker::open_records(directories));
  return checker::check_record(record,
                               {.is_record_complete = is_record_complete,
                                .thread_count = std::max(std::thread::hardware_concurrency(), 1U),
                                .scanned_player_ids = std::move(scanned_player_ids)});
}

}  // namespace subspace::bench
