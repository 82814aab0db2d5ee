#pragma once

#include <list>
#include <memory>
#include <string>

#include "net/network.h"

namespace subspace {

// Further attempts to connect, while the first one is pending. Nothing is sent on them, so however
// many nodes answer, only one gets the first frame.
class ConnectionRace {
 public:
  struct Winner {
    std::string address;
    std::unique_ptr<Connection> transport;
    MonotonicTime start_time;
  };

  // The caller destroys the race once `first_frame` has been sent, even within `on_winner`.
  ConnectionRace(Network& network, std::string first_frame, Callback<void(Winner)> on_winner)
      : network_(network), first_frame_(std::move(first_frame)), on_winner_(std::move(on_winner)) {}

  void add_attempt(std::string address, MonotonicTime now);
  size_t get_attempt_count() const { return attempts_.size(); }
  // Requires an attempt.
  const std::string& get_last_address() const { return attempts_.back().connection.address; }
  const std::string& get_first_frame() const { return first_frame_; }

 private:
  struct Attempt final : ConnectionHandler {
    Attempt(ConnectionRace& owner, Winner pending) : race(owner), connection(std::move(pending)) {}

    void on_established() override;
    void on_frame(std::string_view) override {}
    void on_close(const Status&) override { connection.transport.reset(); }

    ConnectionRace& race;
    Winner connection;
  };

  Network& network_;
  std::string first_frame_;
  Callback<void(Winner)> on_winner_;
  std::list<Attempt> attempts_;
};

}  // namespace subspace
