#pragma once

#include <absl/strings/cord.h>

#include "common/status.h"

namespace subspace {

// The failure of a read that needs the object store, once that has been failing for seconds. A
// gateway does not retry such a read, which would hold its share of the output budget meanwhile.
inline constexpr char kStoreOutageMessage[] = "the data is in the object store, which is failing";
inline constexpr char kStoreOutagePayloadType[] = "subspace/store_outage";

inline Status make_store_outage_error() {
  Status status = absl::UnavailableError(kStoreOutageMessage);
  status.SetPayload(kStoreOutagePayloadType, absl::Cord());
  return status;
}

inline bool is_store_outage(const Status& status) {
  return status.GetPayload(kStoreOutagePayloadType).has_value();
}

}  // namespace subspace
