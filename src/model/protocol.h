#pragma once

#include <cstddef>
#include <cstdint>

#include "common/time.h"

// The constants that proto/subspace/v1 states in its comments.

namespace subspace {

inline constexpr uint32_t kProtocolVersion = 1;

inline constexpr size_t kMaxLoginFrameBytes = size_t{16} << 10;
inline constexpr size_t kMaxClientFrameBytes = size_t{8} << 20;
inline constexpr size_t kMaxServerFrameBytes = size_t{16} << 20;

inline constexpr Milliseconds kClientKeepaliveInterval = 3s;
inline constexpr Milliseconds kServerKeepaliveInterval = 1s;
inline constexpr Milliseconds kPendingKeepaliveInterval = 250ms;

// The stamp of a request may be older than max_stamp_age_ms by the time that its definition takes
// to upload at this rate, in whole seconds.
inline constexpr int64_t kMinUploadBytesPerSecond = 64 << 10;

inline constexpr Milliseconds kMaxWarpStartDelay = 10min;
// A page is built in one task, at several microseconds a vessel on a data node and on the gateway.
inline constexpr uint32_t kMaxVesselPageSize = 250;
// Of one FindApproaches.
inline constexpr Milliseconds kMaxApproachDuration = 12h;
inline constexpr uint32_t kMaxApproachDistanceM = 100'000;
inline constexpr uint32_t kMaxApproachCount = 100;
inline constexpr uint32_t kDefaultApproachCount = 10;
// Of one GetViewDefinitions. The bytes are uncompressed, and one definition alone may exceed them.
inline constexpr size_t kMaxViewDefinitionCount = 256;
inline constexpr size_t kMaxDefinitionBatchBytes = size_t{512} << 10;
inline constexpr size_t kMaxBulkCount = 10'000;
// Of one good on one vessel. Sums of two quantities therefore never overflow.
inline constexpr uint64_t kMaxGoodsQuantity = uint64_t{1} << 53;
// Keeps every product of a lot count and a quantity within 64 bits.
inline constexpr uint32_t kMaxLotCount = 1000;
// Over all offers of one vessel. It keeps a view of the largest vessels within one server frame.
inline constexpr size_t kMaxOfferedGoodsCount = 256;
// Of a version, a chat message or an update_number.
inline constexpr uint64_t kMaxSequence = uint64_t{1} << 62;
// A client numbers its requests from 1. The HTTP API derives a client id and a 62-bit request id
// from each Idempotency-Key, which is free for reuse once its outcome has expired.
inline constexpr uint64_t kMaxSequentialRequestId = uint64_t{1} << 32;

}  // namespace subspace
