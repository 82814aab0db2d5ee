#pragma once

#include <optional>
#include <utility>

#include "absl/status/status.h"

namespace absl {
inline namespace subspace_portable {

// The part of absl::StatusOr that the client uses.
template <typename Value>
class [[nodiscard]] StatusOr {
 public:
  StatusOr(Status status) : status_(std::move(status)) {}
  StatusOr(Value value) : value_(std::move(value)) {}

  bool ok() const { return status_.ok(); }
  const Status& status() const { return status_; }
  const Value& operator*() const& { return *value_; }
  Value&& operator*() && { return *std::move(value_); }
  const Value* operator->() const { return &*value_; }

 private:
  Status status_;
  std::optional<Value> value_;
};

}  // namespace subspace_portable
}  // namespace absl
