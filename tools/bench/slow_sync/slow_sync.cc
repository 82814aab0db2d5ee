// A library for LD_PRELOAD. Each line "<milliseconds> <text>" of the file that SLOW_SYNC_FILE names
// delays each sync of a path that contains the text. The file may change at any time.
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>
#include <thread>

namespace {

int delay_sync(long system_call, int descriptor) {
  const std::string path =
      std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor));
  std::ifstream delays(secure_getenv("SLOW_SYNC_FILE"));
  double delay_ms = 0;
  for (std::string text; std::getline(delays >> delay_ms >> std::ws, text);) {
    if (path.find(text) != std::string::npos)
      std::this_thread::sleep_for(std::chrono::duration<double, std::milli>(delay_ms));
  }
  return static_cast<int>(syscall(system_call, descriptor));
}

}  // namespace

extern "C" int fsync(int fd) { return delay_sync(SYS_fsync, fd); }
extern "C" int fdatasync(int fildes) { return delay_sync(SYS_fdatasync, fildes); }
