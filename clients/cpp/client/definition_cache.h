#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "client/client.h"

namespace subspace {

// The craft files of the vessels in a client's view, which must be mirrored. Vessels with equal
// definitions share one download. It must not outlive the client.
class DefinitionCache {
 public:
  DefinitionCache(EventLoop& loop, Client& client) : client_(client), tasks_(loop) {}

  // Downloads what the view lacks, nearest vessel first, and evicts what it no longer needs. Call
  // it after a landing and then about once a second; each call also retries failed downloads.
  void fetch_missing();
  bool is_fetching() const { return is_fetching_; }
  // Set if a failed request has ended the downloads of the last fetch_missing().
  const std::optional<v1::Error>& get_error() const { return error_; }

  // Null if the vessel is not in view, or its definition is empty or has not arrived. Valid until
  // the next fetch_missing().
  const std::string* find_definition(VesselId vessel) const;

 private:
  void fetch_next();
  void accept_reply(const v1::Reply& reply);

  Client& client_;
  std::map<std::string, std::string> contents_by_hash_;
  // Nearest first.
  std::vector<VesselId> waiting_vessels_;
  // One request at a time, so that states and replies queue behind at most one batch.
  bool is_fetching_ = false;
  std::optional<v1::Error> error_;
  TaskScope tasks_;
};

}  // namespace subspace
