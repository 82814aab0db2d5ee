#include "bench/recording.h"

#include <thread>

#include "checker/read_back.h"

namespace subspace::bench {
namespace {

constexpr size_t kPartReaderCount = 24;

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
  // The nodes may need the other half of the cores. Between machines, each client's few running
  // reads mostly wait for the network.
  const size_t cpu_count = std::thread::hardware_concurrency();
  const size_t client_count =
      record.part.count > 1 ? kPartReaderCount : std::max<size_t>(cpu_count / 2, 1);
  return checker::read_back(record.directory, make_connection, make_player_options, client_count,
                            {.part_index = record.part.number - 1,
                             .part_count = record.part.count,
                             .clock = make_recorder_clock(record.clock),
                             .wait_for_other_parts = std::move(wait_for_other_parts)});
}

StatusOr<checker::CheckResult> check_recording(const std::vector<std::string>& directories,
                                               checker::CheckOptions options) {
  SUBSPACE_ASSIGN_OR_RETURN(const checker::Record record, checker::open_records(directories));
  options.thread_count = std::max(std::thread::hardware_concurrency(), 1U);
  return checker::check_record(record, options);
}

}  // namespace subspace::bench
