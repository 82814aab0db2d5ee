#pragma once

#include <memory>

#include "auth/provider_keys.h"
#include "common/timer.h"
#include "net/epoll_loop.h"
#include "server/node_config.h"

namespace subspace {

// In the data directory.
inline constexpr char kKeySetCacheFile[] = "jwks";

class HttpTransfer;
class TransferThread;

// Keeps `keys` equal to the set at tokens.jwks_url. A failed fetch changes nothing, and the last
// set is stored in the data directory, so an outage of the provider refuses no known key.
class KeySetFetcher {
 public:
  // Blocks on the disk. `keys` outlives the fetcher.
  KeySetFetcher(EpollLoop& loop, const NodeConfig& config, ProviderKeys& keys);
  ~KeySetFetcher();

 private:
  void fetch_if_due();
  Status apply_response(const HttpTransfer& transfer);

  EpollLoop& loop_;
  const std::string url_;
  const std::filesystem::path ca_file_;
  const std::filesystem::path cache_file_;
  ProviderKeys& keys_;
  // The URL, a line feed and the set.
  std::string cached_text_;
  bool has_failed_ = true;
  MonotonicTime finish_time_;
  Timer timer_;
  std::unique_ptr<TransferThread> thread_;
};

}  // namespace subspace
