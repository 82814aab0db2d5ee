#pragma once

#include <memory>
#include <optional>
#include <string>
#include <variant>

#include "common/bytes.h"
#include "common/callback.h"
#include "common/status.h"
#include "net/datagram_path.h"

namespace subspace {

// One side of the exchange that sets up a DatagramPath: the client's request, and the server's
// offer. Each is accepted at most once. docs/datagrams.md has their formats.
class DatagramNegotiation {
 public:
  struct ServerSocket {
    // Null if the server declines datagrams.
    std::shared_ptr<DatagramSender> sender;
    // Zero if it equals the stream's port.
    uint16_t port = 0;
  };

  struct ClientSocket {
    std::shared_ptr<DatagramSender> sender;
    DatagramAddress server_address;
  };
  using ClientSocketFactory = Callback<StatusOr<ClientSocket>(uint16_t server_port)>;

  struct Outcome {
    // Absent if the stream carries everything.
    std::optional<DatagramPath::Parameters> path;
    // To be sent on the stream, unless it is empty.
    std::string reply;
    // The client may postpone an acknowledgement while frames keep arriving.
    bool allows_postponement = false;
  };

  // `entropy` must outlive the negotiation.
  explicit DatagramNegotiation(const EntropySource& entropy) : entropy_(&entropy) {}

  void start_as_server(ServerSocket socket) { role_ = std::move(socket); }
  void start_as_client(ClientSocketFactory open_socket) { role_ = std::move(open_socket); }

  bool awaits_request() const { return std::holds_alternative<ServerSocket>(role_); }
  bool needs_offer() const { return std::holds_alternative<ClientSocketFactory>(role_); }
  static std::string encode_request(uint32_t connection_id);
  // Returns nothing if `message` is malformed or not expected.
  std::optional<Outcome> accept_message(std::string_view message, uint32_t connection_id);

 private:
  std::optional<Outcome> accept_request(ByteReader reader, uint32_t connection_id);
  std::optional<Outcome> accept_offer(ByteReader reader);

  const EntropySource* entropy_;
  // Empty once the negotiation has ended.
  std::variant<std::monostate, ServerSocket, ClientSocketFactory> role_;
};

}  // namespace subspace
