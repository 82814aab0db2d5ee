#pragma once

#include <ostream>
#include <stdexcept>
#include <utility>
#include <variant>

#include "subspace/v1/error.pb.h"

namespace subspace {

class RequestError : public std::runtime_error {
 public:
  explicit RequestError(const v1::Error& error)
      : std::runtime_error(v1::ErrorCode_Name(error.code()) + ": " + error.message()) {}
};

// The outcome of a blocking call, with accessors named like those of absl::StatusOr. Reading the
// value of a failed call throws RequestError.
template <typename Value = std::monostate>
class [[nodiscard]] Result {
 public:
  Result(Value value = {}) : outcome_(std::move(value)) {}
  Result(v1::Error error) : outcome_(std::move(error)) {}

  bool ok() const { return std::holds_alternative<Value>(outcome_); }
  // ERROR_CODE_UNSPECIFIED if ok().
  v1::ErrorCode code() const { return error().code(); }
  const v1::Error& error() const {
    return ok() ? v1::Error::default_instance() : std::get<v1::Error>(outcome_);
  }

  const Value& value() const& {
    if (!ok()) throw RequestError(error());
    return std::get<Value>(outcome_);
  }
  Value value() && { return value(); }
  const Value& operator*() const { return value(); }
  const Value* operator->() const { return &value(); }

  friend std::ostream& operator<<(std::ostream& stream, const Result& result) {
    return stream << (result.ok() ? "OK" : RequestError(result.error()).what());
  }

 private:
  std::variant<Value, v1::Error> outcome_;
};

}  // namespace subspace
