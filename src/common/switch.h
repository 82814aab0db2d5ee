#pragma once
// Temporary. Each interval of the monotonic clock has pseudo-random switches.
#include <cstdint>
namespace probe {
inline thread_local uint32_t switches = 0;
inline thread_local uint64_t counts[6];
inline bool is_on(int index) { return switches >> index & 1; }
}
