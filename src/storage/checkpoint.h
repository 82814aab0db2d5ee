#pragma once

#include "common/callback.h"
#include "storage/key_value_store.h"

namespace subspace {

// Changes captured on the event loop at one log index, on their way to the store.
struct Checkpoint {
  // Encodes the changes. Runs on BackgroundQueue::kStore and owns its data. `store` holds every
  // earlier checkpoint.
  Callback<Status(const KeyValueReader& store, WriteBatch& batch)> encode;
  // Optional. Runs on the loop once the batch is readable, unless its producer was destroyed.
  Task on_written;
};

}  // namespace subspace
