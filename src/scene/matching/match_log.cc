#include "scene/matching/match_log.h"

#include <algorithm>

#include "feed/lag_bounds.h"

namespace subspace {
namespace {

constexpr size_t kBlockSize = 512;
// 32 MiB. A scene loop that applies the updates of 60,000 players appends about 25,000 a second.
constexpr size_t kMaxBlockCount = 512;

}  // namespace

void MatchLog::append_entry(VesselId vessel, const Tube& tube) {
  if (blocks_.empty() || blocks_.back()->size() == kBlockSize)
    blocks_.emplace_back(std::make_shared<std::vector<Entry>>())->reserve(kBlockSize);
  blocks_.back()->push_back({time_, vessel, tube});
  while (blocks_.size() > kMaxBlockCount ||
         blocks_.front()->back().time + lag::kMatchLogRetention < time_) {
    incomplete_through_ = std::max(incomplete_through_, blocks_.front()->back().time);
    blocks_.pop_front();
  }
}

std::deque<MatchLog::Block> MatchLog::get_blocks_from(ClusterTime time) const {
  std::deque<Block> blocks;
  for (const auto& block : blocks_) {
    const std::span<const Entry> entries(std::ranges::lower_bound(*block, time, {}, &Entry::time),
                                         block->end());
    if (!entries.empty()) blocks.push_back({block, entries});
  }
  return blocks;
}

}  // namespace subspace
