#pragma once

#include "common/slot.h"
#include "shard/rules.h"
#include "shard/shard_listener.h"
#include "subspace/v1/settings.pb.h"

namespace subspace {

class ShardSettings;
class SolarSystem;

// What all parts of one shard's state machine share. No decision depends on the last field.
struct ShardContext {
  ShardId get_shard(Slot slot) const { return subspace::get_shard(slot, settings.shard_count()); }

  void send_reply(const Origin& origin, const v1::Reply& reply) const {
    if (listener != nullptr) listener->on_reply(origin, reply);
  }

  ShardId shard;
  const v1::Settings& settings;
  const SolarSystem& solar_system;
  // Owns `settings`.
  const ShardSettings& settings_state;
  // The log time of the newest entry.
  ClusterTime now;
  // Those of the newest applied command's version.
  Rules rules{kOldestShardFormatVersion};
  // Null unless this replica leads.
  ShardListener* listener = nullptr;
};

}  // namespace subspace
