#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "net/socket.h"

namespace subspace {

// One call of resolve_address(), on a thread of its own, so a slow name delays no other. It goes on
// if its callers give up, and the process remembers its result for their next attempt. Thread-safe.
class NameLookup {
 public:
  using Result = StatusOr<std::vector<SocketAddress>>;

  // Joins the running lookup of `address`, if there is one.
  static StatusOr<std::shared_ptr<const NameLookup>> start(const Address& address);

  // It is readable from the end of the lookup on.
  int get_descriptor() const { return finish_event_.get(); }
  // The result of this lookup if it has succeeded, and otherwise that of the last one that did, or
  // this one's failure. Empty while the first lookup of the address runs.
  std::optional<Result> find_result() const;

 private:
  void finish(Result result);

  UniqueDescriptor finish_event_;
  mutable std::mutex mutex_;
  std::optional<Result> result_;
};

}  // namespace subspace
