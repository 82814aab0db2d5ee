#pragma once

#include <memory>

#include <zstd.h>

namespace subspace {

// The calling thread's contexts, for zstd functions that keep no state between calls.
// ZSTD_compress() and ZSTD_decompress() create a context in each call. That executes CPUID, which
// traps in a virtual machine and then costs several times as much as coding a payload.

inline ZSTD_CCtx* get_compression_context() {
  thread_local const std::shared_ptr<ZSTD_CCtx> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  return context.get();
}

inline ZSTD_DCtx* get_decompression_context() {
  thread_local const std::shared_ptr<ZSTD_DCtx> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  return context.get();
}

}  // namespace subspace
