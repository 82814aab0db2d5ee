#pragma once

#include <string>

#include <fmt/core.h>
#include <google/protobuf/text_format.h>

#include "common/check.h"
#include "common/slot.h"
#include "common/time.h"
#include "subspace/v1/request.pb.h"

// Requests are written in the text format of Protocol Buffers, with <> around messages.

namespace subspace {

// A circular orbit of the Earth. Vessels that have this state at one stamp stay together.
inline constexpr std::string_view kOrbitState =
    "state < motion < body_id: 4 x_mm: 7000000000 vy_um_s: 7546053290 > >";
// A point on the Earth's equator. Vessels that have this state at any stamp are together.
inline constexpr std::string_view kLandedState =
    "state < motion < body_id: 4 is_landed: true x_mm: 6378137000 > >";
inline constexpr std::string_view kOpenAccess =
    "access < piloting < everyone: true > docking < everyone: true > trading < everyone: true > >";

template <typename Message = v1::Request, typename... Arguments>
Message parse_text(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  Message message;
  SUBSPACE_CHECK(google::protobuf::TextFormat::ParseFromString(
      fmt::vformat(format, fmt::make_format_args(arguments...)), &message));
  return message;
}

inline v1::Request make_update(VesselId vessel, UniverseTime stamp, uint64_t update_number) {
  return parse_text("update < vessel_id: {} stamp: {} update_number: {} {} >", vessel, stamp,
                    update_number, kLandedState);
}

// The first player id after `previous` that belongs to `shard`.
inline PlayerId find_player_on_shard(ShardId shard, uint32_t shard_count, PlayerId previous = {}) {
  PlayerId player(previous.value + 1);
  while (get_shard(get_slot(player), shard_count) != shard) ++player.value;
  return player;
}

}  // namespace subspace
