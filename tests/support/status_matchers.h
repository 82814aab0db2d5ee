#pragma once

#include <string>

#include <gmock/gmock.h>

#include "common/status.h"

namespace subspace {

// NOLINTNEXTLINE(readability-identifier-naming): GoogleMock names matchers in PascalCase.
MATCHER_P(FailsWith, text, "") {
  return !arg.ok() && std::string(arg.message()).find(text) != std::string::npos;
}

}  // namespace subspace

#define SUBSPACE_ASSERT_OK(status) ASSERT_EQ((status), absl::OkStatus())
#define SUBSPACE_EXPECT_OK(status) EXPECT_EQ((status), absl::OkStatus())
