#pragma once

#include <optional>

#include <fmt/core.h>

#include "subspace/v1/error.pb.h"

namespace subspace {

// The result of a check on a request: empty if the request may go on.
using Refusal = std::optional<v1::Error>;

template <typename... Arguments>
v1::Error make_error(v1::ErrorCode code, fmt::format_string<Arguments...> format,
                     Arguments&&... arguments) {
  v1::Error error;
  error.set_code(code);
  error.set_message(fmt::vformat(format, fmt::make_format_args(arguments...)));
  return error;
}

}  // namespace subspace

#define SUBSPACE_RETURN_IF_REFUSED(...)                               \
  do {                                                                \
    if (::subspace::Refusal refused = (__VA_ARGS__)) return *refused; \
  } while (false)
