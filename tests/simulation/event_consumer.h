#pragma once

#include <map>

#include "client/client.h"
#include "client/client_runtime.h"
#include "common/timer.h"
#include "simulation/run_context.h"
#include "simulation/world.h"

namespace subspace {

// Follows the event stream through all faults, and then compares it with the vessels' histories.
class EventConsumer {
 public:
  EventConsumer(RunContext& context, const World& world);

  // Requires a healthy cluster without writes.
  void check_stream();

 private:
  void read_page();
  void accept_page(const v1::EventPage& page);
  void check_vessel(VesselId vessel);

  RunContext& context_;
  const World& world_;
  const ClientRuntime runtime_;
  std::unique_ptr<Client> client_;
  Timer poll_timer_;
  std::string cursor_;
  // Of the pages that left no event unread.
  uint64_t final_page_count_ = 0;
  uint64_t expired_count_ = 0;
  // By vessel and sequence.
  std::map<VesselId, std::map<uint64_t, v1::VesselEvent>> events_;
};

}  // namespace subspace
