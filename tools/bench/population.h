#pragma once

#include "bench/shared_state.h"
#include "bench/vessels.h"
#include "client/blocking_client.h"

namespace subspace::bench {

// Creates the accounts and events that fall to `part`.
Status create_accounts(const Plan& plan, ImportPart part, BlockingClient& operator_client);

// Creates the plan's vessels from processes that are forked after its construction.
class VesselImport {
 public:
  explicit VesselImport(const Plan& plan);

  Status import_part(ImportPart part, BlockingClient& operator_client) const;
  // Requires that all parts have been imported. The vessels of the run's other parts have id zero.
  ImportedIds get_ids() const;

 private:
  const Plan& plan_;
  // Of the first vessels, which are those that bots use.
  SharedArray<VesselId> ids_;
  SharedArray<std::atomic<size_t>> total_count_{1};
};

}  // namespace subspace::bench
