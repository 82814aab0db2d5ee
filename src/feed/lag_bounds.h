#pragma once

#include <algorithm>

#include "common/time.h"

// Every delay that feeds and views add on purpose, and the bounds that follow from them.
// docs/views.md states the results.

namespace subspace::lag {

// A feed collects the writes of one replication round, and is in time for the frame with that
// round's replies. The sooner a version reaches its gateway, the fewer frames its viewers need.
inline constexpr Milliseconds kFeedBatchDelay = 1ms;
// Busy gateways all send requests at multiples of this in cluster time, so a data node handles
// their scenes in one batch and their barriers in one round.
inline constexpr Milliseconds kFeedRequestInterval = 16ms;
// Each barrier costs a ReadIndex round on every shard.
inline constexpr Milliseconds kMinBarrierInterval = 3 * kFeedRequestInterval;

// A feed reports its log times, and releases corrections, at this interval.
inline constexpr Milliseconds kReportInterval = 250ms;
// A view is incomplete while the log time of a shard is this late.
inline constexpr Milliseconds kMaxFeedLag = 1s;
static_assert(kMaxFeedLag >= 4 * kReportInterval, "one late report must not exceed kMaxFeedLag");

// An update is a correction if it is stamped this long before every window that it could affect.
inline constexpr Milliseconds kMinCorrectionLead = 1750ms;
// A correction that follows another within kMaxCorrectionDelay waits for this many reports.
inline constexpr int kReportsPerCorrection = 2;
inline constexpr Milliseconds kMaxCorrectionDelay = kReportsPerCorrection * kReportInterval;

// An update close to its vessel's matched orbit is matched against the scenes within this time.
inline constexpr Milliseconds kMaxMatchDelay = 640ms;

// Views stay complete while a busy loop takes up to this long.
inline constexpr Milliseconds kMaxLateMatchDelay = 1s;
// A view is complete only if, at its last tick, the gateway had every write older than this, with
// its contacts. So it never lags more than this plus its far lag.
inline constexpr Milliseconds kMaxSettlementLag = 2s;
// A scene lags once writes that wait for credit keep its resume timestamp this far behind the log.
inline constexpr Milliseconds kMaxQueuedSettlementLag = kMaxSettlementLag - 2 * kReportInterval;
static_assert(std::max(kMaxLateMatchDelay, kMaxCorrectionDelay) + kReportInterval <
              kMaxQueuedSettlementLag);
// A gateway moves shards, and assigns those without a feed, at this interval.
inline constexpr Milliseconds kFeedCheckInterval = 100ms;
// The longest time from a replica's stall until its feed has reopened elsewhere.
inline constexpr Milliseconds kMaxFeedMoveDelay = 5s;
// A feed can resume from a resume timestamp of this age.
inline constexpr Milliseconds kMatchLogRetention = 8s;
static_assert(kMatchLogRetention > kMaxSettlementLag + kMaxFeedMoveDelay);

// Far vessels, and entering or leaving by motion, at full quality and in a degraded view.
inline constexpr Milliseconds kMaxFarLag = 1s;
inline constexpr Milliseconds kMaxDegradedFarLag = 4s;

// From a viewer's due time to its frame: one log entry, one wake-up and the delivery delay.
inline constexpr Milliseconds kMaxFrameDelay = 110ms;
// Viewers share a table while the log times of their shards are this close.
inline constexpr Milliseconds kMaxLogTimeSkew = 60ms;
// The same for a large or degraded table. Overload causes skew, and must not multiply the tables.
inline constexpr Milliseconds kMaxDegradedLogTimeSkew = 1s;

// A tick advances every row of a table, and is followed by each viewer's relevancy pass.
constexpr Milliseconds get_tick_interval(Milliseconds far_lag) {
  return far_lag - (far_lag > kMaxFarLag ? kMaxDegradedLogTimeSkew : kMaxLogTimeSkew) -
         kMaxFrameDelay;
}

// A view is late rather than incomplete while it waits this long for a version.
inline constexpr Milliseconds kMaxFetchDelay = 350ms;
// The same for a version that the low watermark holds back.
inline constexpr Milliseconds kMaxLowWatermarkDelay = 900ms;
// During the outage of a shard, an older intent hides its vessel and no longer holds others back.
inline constexpr Milliseconds kMaxIntentAge = 400ms;
// A shard without a leader for this long is in an outage. It is longer than an election.
inline constexpr Milliseconds kOutageTimeout = 3s;
// Each tick fetches the versions up to this long after the next one.
inline constexpr Milliseconds kFetchLead = 1200ms;
// The view at a warp's stop time is loaded up to this long before the warp ends.
inline constexpr Milliseconds kMaxPreloadLead = 1500ms;
// How long a gateway collects corrections.
inline constexpr Milliseconds kGatewayCorrectionDelay = 320ms;
static_assert(kMaxCorrectionDelay + kGatewayCorrectionDelay + kMaxLogTimeSkew + kMaxFrameDelay <=
              kMaxFarLag);
// A data node does not delay a write that is live for another viewer of the gateway. The gateway
// then waits until the write is this old, by when the next tick is close enough to be run instead.
inline constexpr Milliseconds kMinTotalCorrectionDelay = 740ms;
inline constexpr Milliseconds kMaxTickAdvance = 150ms;
static_assert(kMinTotalCorrectionDelay <= kMaxCorrectionDelay + kGatewayCorrectionDelay);
static_assert(kMinTotalCorrectionDelay + kMaxTickAdvance >=
              get_tick_interval(kMaxFarLag) + kMaxLogTimeSkew);
// To a gateway, an update is a correction if the viewer passed its stamp this long ago.
inline constexpr Milliseconds kMinCorrectionAge = 2s;
// A scene's window starts this long before its first viewer's time, for viewers on other shards.
inline constexpr Milliseconds kWindowLookBack = kMinCorrectionAge - kMinCorrectionLead;
static_assert(kWindowLookBack > kMaxLogTimeSkew);

static_assert(kMaxDegradedFarLag <= 5s, "the protocol's limit on ViewDegradation.far_lag_ms");
static_assert(kFetchLead >= 3 * kMaxFetchDelay, "a slow fetch must not interrupt a replay");
static_assert(kMaxLowWatermarkDelay < kMaxFarLag && kMaxFetchDelay < kMaxFarLag);

}  // namespace subspace::lag
