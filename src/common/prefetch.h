#pragma once

#include <cstddef>

namespace subspace {

inline void prefetch_bytes(const void* data, size_t size) {
  if (data == nullptr) return;
  constexpr size_t kCacheLineBytes = 64;
  const char* bytes = static_cast<const char*>(data);
  for (size_t offset = 0; offset < size; offset += kCacheLineBytes) {
    __builtin_prefetch(bytes + offset);
  }
  if (size > 0) __builtin_prefetch(bytes + size - 1);
  // GCC otherwise takes a function that only prefetches for pure, and removes the calls to it.
  asm volatile("");
}

template <typename Object>
void prefetch_object(const Object* object) {
  prefetch_bytes(object, sizeof(Object));
}

}  // namespace subspace
