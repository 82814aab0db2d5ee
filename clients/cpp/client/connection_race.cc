#include "client/connection_race.h"

#include "model/protocol.h"

namespace subspace {

void ConnectionRace::add_attempt(std::string address, MonotonicTime now) {
  std::unique_ptr<Connection> transport = network_.connect(address);
  Attempt& attempt =
      attempts_.emplace_back(*this, Winner{std::move(address), std::move(transport), now});
  attempt.connection.transport->set_handler(attempt, kMaxServerFrameBytes);
}

// The callback and its argument are locals, because it destroys the race.
void ConnectionRace::Attempt::on_established() {
  std::exchange(race.on_winner_, nullptr)(std::move(connection));
}

}  // namespace subspace
