#include "server/exit_timer.h"

#include <poll.h>
#include <sys/signalfd.h>

#include <csignal>
#include <thread>

#include "common/log.h"

namespace subspace {
namespace {

constexpr Duration kExitTimeout = kShutdownTimeout + 600ms;
constexpr Duration kExitLogTimeout = 100ms;

void exit_after_timeout() {
  std::this_thread::sleep_for(kExitTimeout);
  log_error("exiting although disk work has not finished within {} ms", kExitTimeout / 1ms);
  std::this_thread::sleep_for(kExitLogTimeout);
  std::_Exit(EXIT_FAILURE);
}

}  // namespace

void start_exit_timer() { std::thread(exit_after_timeout).detach(); }

Status start_exit_timer_on_signal() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  pollfd watch{.fd = ::signalfd(-1, &signals, SFD_CLOEXEC), .events = POLLIN, .revents = 0};
  if (watch.fd < 0) return absl::ErrnoToStatus(errno, "signalfd");
  std::thread([watch]() mutable {
    while (watch.revents == 0) ::poll(&watch, 1, -1);
    exit_after_timeout();
  }).detach();
  return absl::OkStatus();
}

}  // namespace subspace
