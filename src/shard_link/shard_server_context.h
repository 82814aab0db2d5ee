#pragma once

#include <functional>

#include "cluster/peer_network.h"
#include "cluster/router.h"
#include "history/history.h"
#include "subspace/v1/settings.pb.h"

namespace subspace {

class ShardClient;

// All of these outlive the server. `store` and the solar system of `history` also outlive the
// loop's background work.
struct ShardServerDependencies {
  EventLoop& loop;
  PeerNetwork& network;
  Router& router;
  KeyValueStore& store;
  History& history;
  // The node's own; the leader of shard 0 raises the cleanup floor through it.
  ShardClient& client;
  const v1::Settings& settings;
  // Real time minus cluster time. Without it, events have no real time.
  std::function<Milliseconds()> get_real_time_offset;
};

struct ShardServerOptions {
  // How often an idle leader commits an empty entry, with and without online players.
  Duration idle_interval_with_players = 20ms;
  Duration idle_interval = 100ms;

  // For all shards together: commands that wait while the log accepts none.
  size_t max_proposal_queue_bytes = size_t{48} << 20;

  // A channel with more readers is a broadcast channel: its messages wait longer for a frame, and
  // its players together may send max_broadcasts_per_second, where zero means no limit. The counts
  // err by up to an eighth, so a channel of 5,000 never is one.
  size_t broadcast_reader_count = 6'000;
  uint32_t max_broadcasts_per_second = 5;

  // The cleanup floor follows the earliest account by this much real time, which is how long an
  // operator has to import earlier accounts into a new universe.
  Duration floor_delay = 10min;
  Duration floor_interval = 30s;

  // How often each replica rewrites the files that may hold redacted or erased data.
  Duration purge_interval = 6h;
};

struct ShardLoad {
  size_t player_count = 0;
  size_t commands_per_second = 0;
};

struct ShardServerContext : ShardServerDependencies {
  ShardServerOptions options;
  // Of `settings`, which each leader proposes to its shard if they are newer.
  uint64_t settings_version = 0;
  mutable size_t queued_proposal_bytes = 0;
};

}  // namespace subspace
