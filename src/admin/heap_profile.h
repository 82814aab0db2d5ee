#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include <absl/functional/function_ref.h>

// Attributes sampled heap memory to owners. The owner of an allocation is the innermost class or
// function of this program on its stack, or RocksDB.

namespace subspace {

using BytesByOwner = std::map<std::string, uint64_t>;

// Empty if the demangled `symbol` belongs to a library, so that its caller is the owner.
std::string get_symbol_owner(std::string_view symbol);

// `profile` is in jemalloc's format "heap_v2". `find_owner` is get_symbol_owner() of an address.
BytesByOwner sum_heap_profile(std::string_view profile,
                              absl::FunctionRef<std::string(uintptr_t)> find_owner);

}  // namespace subspace
