#include "gateway/admission/cpu_costs.h"

namespace subspace {

Duration estimate_transfer_cost(size_t byte_count) {
  return 3ns * static_cast<int64_t>(byte_count);
}

Duration estimate_lookup_cost(size_t count) { return 50us * static_cast<int64_t>(count); }

Duration estimate_definition_cost(size_t count, size_t byte_count) {
  return 20us * static_cast<int64_t>(count) + estimate_transfer_cost(byte_count);
}

Duration estimate_chat_cost(size_t message_count) {
  return 10us * static_cast<int64_t>(message_count);
}

Duration estimate_read_cost(const v1::Reply& reply) {
  // A listing asks every node that feeds the gateway for a whole page.
  const Duration listing_cost =
      1ms + 12us * (reply.vessels().vessels_size() + reply.approaches().approaches_size());
  return (reply.has_vessels() || reply.has_approaches() ? listing_cost : estimate_lookup_cost(1)) +
         estimate_chat_cost(reply.chat().messages_size()) +
         300ns * reply.subspaces().subspaces_size() + estimate_transfer_cost(reply.ByteSizeLong());
}

Duration estimate_landing_cost(size_t scene_size) {
  return 2ms + 4us * static_cast<int64_t>(scene_size);
}

}  // namespace subspace
