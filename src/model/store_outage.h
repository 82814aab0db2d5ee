#pragma once

#include <string_view>

namespace subspace {

// The failure of a read that needs the object store, once that has been failing for seconds. A
// gateway does not retry such a read, which would hold its share of the output budget meanwhile.
inline constexpr char kStoreOutageMessage[] = "the data is in the object store, which is failing";

inline bool is_store_outage(std::string_view failure) {
  return failure.ends_with(kStoreOutageMessage);
}

}  // namespace subspace
