#pragma once

#include <compare>
#include <cstddef>

#include <fmt/core.h>

namespace subspace {

// An integer that converts neither implicitly nor to a StrongType with another Tag.
template <typename Tag, typename Integer>
struct StrongType {
  constexpr StrongType() = default;
  constexpr explicit StrongType(Integer initial_value) : value(initial_value) {}

  friend constexpr auto operator<=>(StrongType, StrongType) = default;
  friend constexpr size_t hash_value(StrongType number) { return number.value; }

  Integer value = 0;
};

}  // namespace subspace

template <typename Tag, typename Integer>
struct fmt::formatter<subspace::StrongType<Tag, Integer>> {
  constexpr auto parse(format_parse_context& context) { return context.begin(); }
  auto format(subspace::StrongType<Tag, Integer> number, format_context& context) const {
    // With only <fmt/core.h>, Clang cannot link fmt::format_to() against Debian's libfmt.
    auto output = context.out();
    for (const char character : fmt::format("{}", number.value)) *output++ = character;
    return output;
  }
};
