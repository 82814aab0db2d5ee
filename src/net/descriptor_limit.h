#pragma once

#include <cstdint>

namespace subspace {

// Raises the soft limit of descriptors to the hard one, and returns it. It also grows the kernel's
// descriptor table, so call it before the process starts a thread: from then on, each growth blocks
// the call that opens a descriptor for an RCU grace period, which is tens of milliseconds.
uint64_t raise_descriptor_limit();

}  // namespace subspace
