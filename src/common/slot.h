#pragma once

#include <cstdint>
#include <string_view>

#include "common/ids.h"

namespace subspace {

// Every key belongs to one slot, and every shard owns a contiguous range of slots. These functions
// are part of the storage format.
using Slot = StrongType<struct SlotTag, uint16_t>;

inline constexpr int kSlotBits = 16;
inline constexpr int kVesselSerialBits = 64 - kSlotBits;

Slot get_slot(PlayerId player);
Slot get_slot(std::string_view key);

// A vessel lives in its launcher's slot, so the common update stays within one shard.
constexpr Slot get_slot(VesselId vessel) { return Slot(vessel.value >> kVesselSerialBits); }

constexpr VesselId make_vessel_id(Slot slot, uint64_t serial) {
  return VesselId(uint64_t{slot.value} << kVesselSerialBits | serial);
}

constexpr ShardId get_shard(Slot slot, uint32_t shard_count) {
  return ShardId(slot.value * shard_count >> kSlotBits);
}

}  // namespace subspace
