#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <cstdint>
#include <string>
#include <thread>

#include "common/time.h"
#include "net/unique_descriptor.h"

namespace subspace {

struct RelayOptions {
  size_t chunk_bytes = 64 << 10;
  Duration chunk_interval{};
  // After this many bytes toward the server, the relay takes no more from the client.
  size_t max_upload_bytes = SIZE_MAX;
};

// Relays one loopback connection to the port of `server_address`.
class ThrottlingRelay {
 public:
  ThrottlingRelay(const std::string& server_address, const RelayOptions& options);
  ~ThrottlingRelay();

  std::string get_address() const;

 private:
  void relay_bytes() const;

  const RelayOptions options_;
  sockaddr_in address_{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  UniqueDescriptor listener_{::socket(AF_INET, SOCK_STREAM, 0)};
  UniqueDescriptor server_{::socket(AF_INET, SOCK_STREAM, 0)};
  std::jthread thread_;
};

}  // namespace subspace
