#pragma once

namespace subspace {

[[noreturn]] void fail_check(const char* condition, const char* file, int line);

}  // namespace subspace

// Aborts if an invariant is broken, in release builds too. Never use it on external input.
#define SUBSPACE_CHECK(...)                               \
  (__builtin_expect(static_cast<bool>(__VA_ARGS__), true) \
       ? void()                                           \
       : ::subspace::fail_check(#__VA_ARGS__, __FILE__, __LINE__))
