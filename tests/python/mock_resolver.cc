// A library for LD_PRELOAD. If the directory MOCK_RESOLVER_DIRECTORY has a file with the name of a
// host, that file holds "<address> <delay in milliseconds>". No query leaves the process.
#include <dlfcn.h>
#include <netdb.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>
#include <thread>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* host, const char* service, const addrinfo* hints,
                           addrinfo** result) {
  std::string address = host;
  int64_t delay_ms = 0;
  std::ifstream(std::filesystem::path(secure_getenv("MOCK_RESOLVER_DIRECTORY")) / host) >>
      address >> delay_ms;
  std::this_thread::sleep_for(std::chrono::milliseconds(delay_ms));
  addrinfo numeric_hints = *hints;
  numeric_hints.ai_flags |= AI_NUMERICHOST;
  const auto resolve = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  return resolve(address.c_str(), service, &numeric_hints, result);
}
