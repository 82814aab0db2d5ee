#include "shard/accounts/former_clients.h"

#include <algorithm>

namespace subspace {

ExpiredIds FormerClients::get_ids(PlayerId player, uint64_t client_id) const {
  const std::vector<ExpiredIds>* clients = clients_.find(player);
  if (clients == nullptr) return {};
  const auto client = std::ranges::find(*clients, client_id, &ExpiredIds::client_id);
  return client == clients->end() ? ExpiredIds() : *client;
}

ExpiredIds FormerClients::take_ids(PlayerId player, uint64_t client_id) {
  const ExpiredIds ids = get_ids(player, client_id);
  if (ids.client_id != 0) {
    std::erase_if(clients_.get_mutable(player),
                  [&](const ExpiredIds& client) { return client.client_id == client_id; });
  }
  return ids;
}

void FormerClients::raise_ids(PlayerId player, ExpiredIds ids, const Rules& rules) {
  if (!rules.tracks_former_clients || ids.client_id == 0 ||
      (ids.request_id == 0 && ids.update_number == 0)) {
    return;
  }
  const ExpiredIds previous = take_ids(player, ids.client_id);
  std::vector<ExpiredIds>& clients = clients_.get_mutable(player);
  if (clients.size() >= (player == PlayerId() ? kMaxOperatorCount : kMaxCountPerPlayer)) {
    clients.erase(clients.begin());
  }
  clients.push_back({ids.client_id, std::max(ids.request_id, previous.request_id),
                     std::max(ids.update_number, previous.update_number)});
}

}  // namespace subspace
