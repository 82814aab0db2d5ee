#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/status.h"
#include "common/time.h"
#include "net/unique_descriptor.h"

namespace subspace {

// A child in a process group of its own, which the destructor kills. Its standard input is a pipe
// that closes when this process dies; unlike PR_SET_PDEATHSIG, that outlasts the spawning thread.
class ChildProcess {
 public:
  // arguments[0] is the program's path. Both output streams are appended to `log_file`.
  static StatusOr<std::unique_ptr<ChildProcess>> spawn(std::vector<std::string> arguments,
                                                       const std::filesystem::path& log_file);
  ~ChildProcess();

  pid_t get_pid() const { return pid_; }
  void send_signal(int signal_number);
  // The exit code, or 128 plus the fatal signal. Empty if the child outlasts `timeout`.
  std::optional<int> wait_for_exit(Duration timeout);

 private:
  ChildProcess(pid_t pid, UniqueDescriptor input) : pid_(pid), input_(std::move(input)) {}

  pid_t pid_;
  UniqueDescriptor input_;
  std::optional<int> exit_code_;
};

}  // namespace subspace
