#pragma once

#include <array>
#include <cstddef>
#include <string_view>

namespace subspace::bench {

// An array indexed by an enumeration whose last enumerator is kCount.
template <typename Enum, typename Value>
struct EnumArray {
  constexpr Value& operator[](Enum key) { return values[static_cast<size_t>(key)]; }
  constexpr const Value& operator[](Enum key) const { return values[static_cast<size_t>(key)]; }

  std::array<Value, static_cast<size_t>(Enum::kCount)> values;
};

template <typename Enum>
using EnumNames = EnumArray<Enum, std::string_view>;

template <typename Enum>
constexpr auto list_enumerators() {
  std::array<Enum, static_cast<size_t>(Enum::kCount)> keys{};
  for (size_t index = 0; index < keys.size(); ++index) keys[index] = static_cast<Enum>(index);
  return keys;
}

}  // namespace subspace::bench
