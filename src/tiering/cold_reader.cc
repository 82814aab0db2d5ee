#include "tiering/cold_reader.h"

#include "tiering/cold_tier.h"

namespace subspace {

std::shared_ptr<BlockSet> ColdReader::create_block_set() const { return tier_.create_block_set(); }

void ColdReader::fetch_missing_blocks(std::shared_ptr<BlockSet> blocks,
                                      Callback<void(Status)> on_done) {
  auto on_fetched = [this, on_done = std::move(on_done)](Status status) mutable {
    scope_.submit([on_done = std::move(on_done), status = std::move(status)]() mutable {
      on_done(std::move(status));
    });
  };
  // A reader is destroyed only while neither loop runs, so its guard holds on the tier's loop too.
  tier_.scope_.submit([&tier = tier_, blocks = std::move(blocks),
                       on_fetched = scope_.guard(std::move(on_fetched))]() mutable {
    tier.fetch_missing_blocks(blocks, std::move(on_fetched));
  });
}

}  // namespace subspace
