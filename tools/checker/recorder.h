#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "checker/block_sink.h"
#include "checker/record.h"
#include "client/client_listener.h"
#include "common/time.h"

namespace subspace::checker {

class StreamWriter;
struct SharedDigest;

using ViewDigests = std::vector<const SharedDigest*>;

// Real time. All recorders of one record must read the same clock.
using TimeSource = std::function<MonotonicTime()>;

// For the recorders of several machines. A send is recorded `uncertainty` early and a receipt as
// much late, so the record orders a receipt before a send only if it truly was.
struct RecorderClock {
  TimeSource time_source = std::chrono::steady_clock::now;
  Duration uncertainty{};
};

// Records the traffic of any number of clients, players and operators, that run on one thread.
//
//   Recorder recorder([&] { return simulation.get_time(); });
//   options.observer = recorder.add_observer();  // For each client.
//   ...
//   read_back(recorder.get_record(), recorder, runtime, operator_options);
//   StatusOr<CheckResult> result = check_record(recorder.get_record(), {});
class Recorder {
 public:
  explicit Recorder(TimeSource time_source, std::unique_ptr<BlockSink> sink = make_memory_sink(),
                    Duration clock_uncertainty = {});
  // Records to the new file `directory`/`name`.record, and creates `directory` if necessary.
  // Only flush() and the destructor wait for the disk.
  static StatusOr<std::unique_ptr<Recorder>> open(const std::filesystem::path& directory,
                                                  const std::string& name,
                                                  RecorderClock clock = {});
  ~Recorder();

  // For one Client at a time; a later Client may reuse it. It lives as long as the recorder. If the
  // client's FrameParser takes the versions out of views, `view_digests` has each frame's.
  ClientObserver* add_observer(const ViewDigests* view_digests = nullptr);
  // For read_back(): the replies that this observer sees are the final state of the universe.
  ClientObserver* add_read_back_observer();

  // A copy of what has been recorded to memory so far.
  Record get_record() const;
  // Writes buffered entries to the file, and returns the first write error, if any.
  Status flush();

 private:
  std::unique_ptr<StreamWriter> writer_;
  std::vector<std::unique_ptr<ClientObserver>> observers_;
};

}  // namespace subspace::checker
