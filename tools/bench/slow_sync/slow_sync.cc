// A library for LD_PRELOAD. Each line "<milliseconds> <text>" of the file that SLOW_SYNC_FILE names
// delays each sync of a path that contains the text. The file that SLOW_READ_FILE names, if any,
// does the same for a share of the calls of pread(). Both files may change at any time.
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>
#include <thread>

namespace {

// One read in this many counts as a miss of the page cache.
constexpr unsigned kReadsPerDiskAccess = 10;

void delay_access(const char* variable, int descriptor) {
  const char* delay_file = secure_getenv(variable);
  if (delay_file == nullptr) return;
  std::error_code ignored_error;
  const std::string path =
      std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor), ignored_error);
  std::ifstream delays(delay_file);
  double delay_ms = 0;
  for (std::string text; std::getline(delays >> delay_ms >> std::ws, text);) {
    if (path.find(text) != std::string::npos)
      std::this_thread::sleep_for(std::chrono::duration<double, std::milli>(delay_ms));
  }
}

int delay_sync(long system_call, int descriptor) {
  delay_access("SLOW_SYNC_FILE", descriptor);
  return static_cast<int>(syscall(system_call, descriptor));
}

}  // namespace

extern "C" int fsync(int fd) { return delay_sync(SYS_fsync, fd); }
extern "C" int fdatasync(int fildes) { return delay_sync(SYS_fdatasync, fildes); }

extern "C" ssize_t pread(int fd, void* buf, size_t nbytes, off_t offset) {
  static std::atomic<unsigned> read_count;
  if (++read_count % kReadsPerDiskAccess == 0) delay_access("SLOW_READ_FILE", fd);
  return syscall(SYS_pread64, fd, buf, nbytes, offset);
}
