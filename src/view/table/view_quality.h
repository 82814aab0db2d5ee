#pragma once

#include <algorithm>
#include <cstdint>

#include "feed/lag_bounds.h"
#include "subspace/v1/settings.pb.h"

namespace subspace {

// Each step includes the ones before it.
enum class Degradation : uint8_t { kNone, kSlowFarVessels, kSmallNearSet, kSmallView };

struct ViewQuality {
  Milliseconds far_lag = lag::kMaxFarLag;
  uint32_t near_set_size = 0;
  uint32_t max_view_size = 0;
};

constexpr Milliseconds get_far_lag(Degradation degradation) {
  return degradation == Degradation::kNone ? lag::kMaxFarLag : lag::kMaxDegradedFarLag;
}

inline ViewQuality get_view_quality(const v1::Settings& settings, Degradation degradation) {
  constexpr uint32_t kMinNearSetSize = 8;
  constexpr uint32_t kMinViewSize = 32;
  ViewQuality quality{get_far_lag(degradation), settings.near_set_size(), settings.max_view_size()};
  if (degradation >= Degradation::kSmallNearSet)
    quality.near_set_size = std::min(quality.near_set_size, kMinNearSetSize);
  if (degradation >= Degradation::kSmallView)
    quality.max_view_size = std::min(quality.max_view_size, kMinViewSize);
  return quality;
}

}  // namespace subspace
