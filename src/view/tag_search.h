#pragma once

#include <cstddef>
#include <string_view>

namespace subspace {

// Searches an array through a parallel one of hash bytes, which has few cache lines and is scanned
// with SIMD instructions. Returns the first index from `start` on that has `tag` and satisfies
// `is_match`, or tags.size().
size_t find_tagged_index(std::string_view tags, char tag, const auto& is_match, size_t start = 0) {
  for (size_t index = tags.find(tag, start); index < tags.size();
       index = tags.find(tag, index + 1)) {
    if (is_match(index)) return index;
  }
  return tags.size();
}

}  // namespace subspace
