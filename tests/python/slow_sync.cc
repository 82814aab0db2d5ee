// A library for LD_PRELOAD. While the file that SLOW_SYNC_FILE names holds "<milliseconds> <text>",
// each sync of a path that contains the text takes that long.
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>
#include <thread>

namespace {

int delay_sync(long system_call, int descriptor) {
  int64_t delay_ms = 0;
  std::string text;
  std::ifstream(secure_getenv("SLOW_SYNC_FILE")) >> delay_ms >> text;
  const std::string path =
      std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor));
  if (path.find(text) != std::string::npos) {
    std::this_thread::sleep_for(std::chrono::milliseconds(delay_ms));
  }
  return static_cast<int>(syscall(system_call, descriptor));
}

}  // namespace

extern "C" int fsync(int fd) { return delay_sync(SYS_fsync, fd); }
extern "C" int fdatasync(int fildes) { return delay_sync(SYS_fdatasync, fildes); }
