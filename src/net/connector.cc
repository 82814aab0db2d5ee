#include "net/connector.h"

#include <sys/epoll.h>

#include <algorithm>
#include <random>

namespace subspace {

Connector::Connector(EpollLoop& loop, Address address, std::string source_host, DoneHandler on_done)
    : loop_(loop),
      address_(std::make_shared<Address>(std::move(address))),
      source_host_(std::move(source_host)),
      on_done_(std::move(on_done)),
      scope_(loop) {
  if (is_ip_address(address_->host)) {
    scope_.post([this] { on_resolved(resolve_address(*address_)); });
    return;
  }
  auto result = std::make_shared<StatusOr<std::vector<SocketAddress>>>();
  loop.run_name_lookup(
      [result, weak_address = std::weak_ptr(address_)] {
        if (const auto address = weak_address.lock()) *result = resolve_address(*address);
      },
      scope_.guard([this, result] { on_resolved(std::move(*result)); }));
}

Connector::~Connector() { take_socket(); }

void Connector::on_resolved(StatusOr<std::vector<SocketAddress>> candidates) {
  if (!candidates.ok()) return finish(candidates.status());
  candidates_ = *std::move(candidates);
  // In the resolver's fixed order, one silent host would use up the timeout of every attempt.
  const auto family_end = std::ranges::find_if(candidates_, [this](const SocketAddress& candidate) {
    return candidate.storage.ss_family != candidates_.front().storage.ss_family;
  });
  std::shuffle(candidates_.begin(), family_end, std::minstd_rand(loop_.generate_random()));
  connect_to_next_candidate(absl::UnavailableError("the host has no address"));
}

void Connector::connect_to_next_candidate(Status last_failure) {
  while (next_candidate_index_ < candidates_.size()) {
    auto socket = start_connect(candidates_[next_candidate_index_++], source_host_);
    if (socket.ok()) {
      socket_ = *std::move(socket);
      loop_.watch_descriptor(socket_.get(), EPOLLOUT, *this);
      return;
    }
    last_failure = socket.status();
  }
  finish(Status(last_failure.code(),
                format_address(*address_) + ": " + std::string(last_failure.message())));
}

void Connector::on_ready(uint32_t /*events*/) {
  UniqueDescriptor socket = take_socket();
  const Status status = get_connect_status(socket.get());
  if (status.ok()) return finish(std::move(socket));
  connect_to_next_candidate(status);
}

UniqueDescriptor Connector::take_socket() {
  if (socket_.is_open()) loop_.watch_descriptor(socket_.get(), 0, *this);
  return std::move(socket_);
}

void Connector::finish(StatusOr<UniqueDescriptor> result) {
  std::exchange(on_done_, nullptr)(std::move(result));
}

}  // namespace subspace
