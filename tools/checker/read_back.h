#pragma once

#include "checker/definition_check.h"
#include "checker/recorder.h"
#include "client/client_options.h"
#include "client/client_runtime.h"

namespace subspace::checker {

struct ReadBackOptions {
  // How long to wait for intents and unconfirmed messages to drain. The check reports any left.
  Duration idle_timeout = 30s;
  // Also waits until no vessel has a pilot. See CheckOptions::expects_no_pilots.
  bool waits_for_no_pilots = false;
  size_t max_pending_requests = 256;

  // The rest applies to a record in a directory. If that is one of several parts of a run, only the
  // vessels that it mentions are read.
  size_t part_index = 0;
  size_t part_count = 1;
  RecorderClock clock;
  // Runs before the definitions are verified, which creates accounts and so ends the idle state.
  std::function<Status()> wait_for_other_parts = absl::OkStatus;
};

// Reads the final state of every vessel and chat channel of `record` into `recorder`, through a new
// client with `operator_options`. Call it once, after the last write has been answered or abandoned
// and all faults have ended. It runs the loop of `runtime`, and ends with verify_definitions().
Status read_back(const Record& record, Recorder& recorder, const ClientRuntime& runtime,
                 ClientOptions operator_options, const PlayerOptionsFactory& make_player_options,
                 const ReadBackOptions& options = {});

struct OperatorConnection {
  ClientRuntime runtime;
  ClientOptions options;
};

// Called from several threads at once. Each result needs a runtime of its own.
using ConnectionFactory = std::function<StatusOr<OperatorConnection>()>;

// The same for the flushed record in `directory`, with `thread_count` clients in parallel. Each
// adds a stream to the record.
Status read_back(const std::filesystem::path& directory, const ConnectionFactory& make_connection,
                 const PlayerOptionsFactory& make_player_options, size_t thread_count,
                 const ReadBackOptions& options = {});

}  // namespace subspace::checker
