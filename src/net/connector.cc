#include "net/connector.h"

#include <fcntl.h>
#include <sys/epoll.h>

#include <algorithm>
#include <random>

namespace subspace {
namespace {

// A connection waits this long for a current result, if it has an earlier one.
constexpr Duration kMaxRefreshWait = 100ms;

}  // namespace

Connector::Connector(EpollLoop& loop, Address address, std::string source_host, DoneHandler on_done)
    : loop_(loop),
      address_(std::move(address)),
      source_host_(std::move(source_host)),
      on_done_(std::move(on_done)),
      lookup_timer_(loop, [this] { use_lookup_result(); }),
      scope_(loop) {
  if (is_ip_address(address_.host)) {
    scope_.post([this] { on_resolved(resolve_address(address_)); });
  } else if (const Status status = start_lookup(); !status.ok()) {
    scope_.post([this, status] { finish(status); });
  }
}

Connector::~Connector() {
  stop_lookup();
  take_socket();
}

Status Connector::start_lookup() {
  SUBSPACE_ASSIGN_OR_RETURN(lookup_, NameLookup::start(address_));
  lookup_event_ = UniqueDescriptor(::fcntl(lookup_->get_descriptor(), F_DUPFD_CLOEXEC, 0));
  if (!lookup_event_.is_open()) return make_socket_error("fcntl", errno);
  loop_.watch_descriptor(lookup_event_.get(), EPOLLIN, *this);
  lookup_timer_.start(kMaxRefreshWait);
  return absl::OkStatus();
}

void Connector::use_lookup_result() {
  std::optional<NameLookup::Result> result = lookup_->find_result();
  if (!result) return;
  stop_lookup();
  on_resolved(*std::move(result));
}

void Connector::stop_lookup() {
  if (lookup_event_.is_open()) loop_.watch_descriptor(lookup_event_.get(), 0, *this);
  lookup_event_ = UniqueDescriptor();
  lookup_timer_.stop();
  lookup_.reset();
}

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
                format_address(address_) + ": " + std::string(last_failure.message())));
}

void Connector::on_ready(uint32_t /*events*/) {
  if (lookup_) return use_lookup_result();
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
