#pragma once

#include <map>
#include <string>

#include "host_options.h"
#include "net/network.h"
#include "subspace/core/core.pb.h"

namespace subspace {

// A Network that sends commands to the host's transport, and takes the host's reports.
class HostNetwork final : public Network {
 public:
  // Commands are appended to `output`.
  HostNetwork(const HostOptions& options, core::Output& output)
      : url_prefix_(options.scheme.empty() ? "" : options.scheme + "://"),
        has_delimited_frames_(options.has_delimited_frames),
        output_(output) {}

  std::string make_url(std::string_view address) const {
    return url_prefix_ + std::string(address);
  }

  // These ignore a connection that has been closed.
  void report_open(uint32_t connection_id);
  void report_progress(uint32_t connection_id);
  void report_close(uint32_t connection_id, std::string_view reason);
  void receive_bytes(uint32_t connection_id, std::string_view bytes);

  std::unique_ptr<Connection> connect(std::string_view address) override;
  StatusOr<std::unique_ptr<Listener>> listen(std::string_view, AcceptHandler) override {
    return absl::UnimplementedError("a client does not listen");
  }

 private:
  class HostConnection;

  HostConnection* find_connection(uint32_t connection_id) const;
  core::Command& add_command(uint32_t connection_id);

  const std::string url_prefix_;
  const bool has_delimited_frames_;
  core::Output& output_;
  std::map<uint32_t, HostConnection*> connections_;
  uint32_t connection_count_ = 0;
};

}  // namespace subspace
