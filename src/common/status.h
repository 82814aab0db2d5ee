#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>

namespace subspace {

// Failures of configuration, disk and network. A refusal to a client is a v1::Error instead.
using Status = absl::Status;

template <typename Value>
using StatusOr = absl::StatusOr<Value>;

}  // namespace subspace

#define SUBSPACE_RETURN_IF_ERROR(expression)                                \
  do {                                                                      \
    if (absl::Status failure = (expression); !failure.ok()) return failure; \
  } while (false)

#define SUBSPACE_CONCATENATE_TOKENS(left, right) left##right
#define SUBSPACE_CONCATENATE(left, right) SUBSPACE_CONCATENATE_TOKENS(left, right)

#define SUBSPACE_ASSIGN_OR_RETURN(target, ...)                                \
  auto SUBSPACE_CONCATENATE(result_, __LINE__) = (__VA_ARGS__);               \
  SUBSPACE_RETURN_IF_ERROR(SUBSPACE_CONCATENATE(result_, __LINE__).status()); \
  target = *std::move(SUBSPACE_CONCATENATE(result_, __LINE__))
