#pragma once

#include "bench/enum_array.h"
#include "bench/histogram.h"
#include "subspace/v1/error.pb.h"

namespace subspace::bench {

enum class Wait {
  kUpdateAck,
  kUpdateDelivery,
  kLanding,
  kCommand,
  kChat,
  kChatBroadcast,
  kReplay,
  kCorrection,
  kLogin,
  kDefinition,
  kOtherRequest,
  kCount
};
inline constexpr EnumNames<Wait> kWaitNames{
    "update_ack", "update_delivery", "landing", "command",    "chat",         "chat_broadcast",
    "replay",     "correction",      "login",   "definition", "other_request"};
// Zero means no limit.
inline constexpr EnumArray<Wait, double> kP99LimitsMs{25,  100,  250,  100,  100, 500,
                                                      100, 1000, 2000, 2000, 0};
// p99.9 may be this many times as long.
inline constexpr int kP999LimitFactor = 4;

enum class Counter {
  kOfferedUpdates,
  kSkippedUpdates,
  kUpdates,
  kDeliveries,
  kLiveDeliveries,
  kCoalescedLiveDeliveries,
  kMissingDeliveries,
  kFrames,
  kReceivedBytes,
  kReceivedIpBytes,
  kReceivedPackets,
  kViewEntries,
  kCrossingEntries,
  kWarpEnds,
  kSyncs,
  kLogins,
  kLaunches,
  kDocks,
  kTrades,
  kStationDecisions,
  kDefinitions,
  kCraftSwitches,
  kChatMessages,
  kLostConnections,
  kResumedLogins,
  kTourBurnStops,
  kTourDockStops,
  kTourRemovalStops,
  kTourAcceptedWrites,
  kTourParadoxes,
  kTourUnexpectedReplies,
  kCount
};
inline constexpr EnumNames<Counter> kCounterNames{"offered_updates",
                                                  "skipped_updates",
                                                  "updates",
                                                  "deliveries",
                                                  "live_deliveries",
                                                  "coalesced_live_deliveries",
                                                  "missing_deliveries",
                                                  "frames",
                                                  "received_bytes",
                                                  "received_ip_bytes",
                                                  "received_packets",
                                                  "view_entries",
                                                  "crossing_entries",
                                                  "warp_ends",
                                                  "syncs",
                                                  "logins",
                                                  "launches",
                                                  "docks",
                                                  "trades",
                                                  "station_decisions",
                                                  "definitions",
                                                  "craft_switches",
                                                  "chat_messages",
                                                  "lost_connections",
                                                  "resumed_logins",
                                                  "tour_burn_stops",
                                                  "tour_dock_stops",
                                                  "tour_removal_stops",
                                                  "tour_accepted_writes",
                                                  "tour_paradoxes",
                                                  "tour_unexpected_replies"};

// The states of a bot whose durations are summed. Each later one implies kOnline, and the last two
// imply kViewing: the view is neither suspended nor without a focus.
enum class BotState { kOnline, kViewing, kViewDegraded, kViewIncomplete, kCount };

// What some bots observed during some interval. Durations are in microseconds.
struct Statistics {
  void add_statistics(const Statistics& other) {
    for (const Wait wait : list_enumerators<Wait>()) waits[wait].add_samples(other.waits[wait]);
    for (const Counter counter : list_enumerators<Counter>())
      counts[counter] += other.counts[counter];
    for (size_t code = 0; code < refusals.size(); ++code) refusals[code] += other.refusals[code];
    for (const BotState state : list_enumerators<BotState>())
      state_durations[state] += other.state_durations[state];
    bot_lag.add_samples(other.bot_lag);
    view_size.add_samples(other.view_size);
  }

  EnumArray<Wait, Histogram> waits{};
  EnumArray<Counter, uint64_t> counts{};
  std::array<uint64_t, v1::ErrorCode_ARRAYSIZE> refusals{};
  EnumArray<BotState, uint64_t> state_durations{};
  Histogram bot_lag;
  Histogram view_size;
};

}  // namespace subspace::bench
