#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/task_scope.h"
#include "common/timer.h"
#include "net/epoll_loop.h"
#include "net/name_lookup.h"
#include "net/socket.h"

namespace subspace {

// Resolves an address off the loop, and connects to each result in turn until one accepts. The
// results of the preferred address family are tried in random order. While the name server is slow
// or fails, it uses the result of an earlier lookup.
class Connector final : private DescriptorHandler {
 public:
  using DoneHandler = Callback<void(StatusOr<UniqueDescriptor>)>;

  // `on_done` runs later, unless the connector is destroyed first. It may destroy the connector.
  Connector(EpollLoop& loop, Address address, std::string source_host, DoneHandler on_done);
  ~Connector() override;

  // False while it resolves the address.
  bool is_connecting() const { return socket_.is_open(); }

 private:
  Status start_lookup();
  void use_lookup_result();
  void stop_lookup();
  void on_resolved(StatusOr<std::vector<SocketAddress>> candidates);
  void connect_to_next_candidate(Status last_failure);
  void on_ready(uint32_t events) override;
  UniqueDescriptor take_socket();
  void finish(StatusOr<UniqueDescriptor> result);

  EpollLoop& loop_;
  const Address address_;
  const std::string source_host_;
  DoneHandler on_done_;
  std::vector<SocketAddress> candidates_;
  size_t next_candidate_index_ = 0;
  UniqueDescriptor socket_;
  std::shared_ptr<const NameLookup> lookup_;
  // A duplicate of the lookup's descriptor, which other connectors of this loop may watch too.
  UniqueDescriptor lookup_event_;
  Timer lookup_timer_;
  TaskScope scope_;
};

}  // namespace subspace
