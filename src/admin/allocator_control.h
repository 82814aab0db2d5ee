#pragma once

#include <string>

#include <jemalloc/jemalloc.h>

#pragma weak mallctl

namespace subspace {

// False in sanitizer builds and unit tests. The other functions require it.
inline bool is_jemalloc_linked() { return ::mallctl != nullptr; }

// Zero if `name` is unknown.
template <typename Value>
Value read_allocator_control(const std::string& name) {
  Value value{};
  size_t size = sizeof(value);
  ::mallctl(name.c_str(), &value, &size, nullptr, 0);
  return value;
}

template <typename Value>
void write_allocator_control(const std::string& name, Value value) {
  // NOLINTNEXTLINE(bugprone-sizeof-expression)
  ::mallctl(name.c_str(), nullptr, nullptr, static_cast<void*>(&value), sizeof(Value));
}

}  // namespace subspace
