#include "view/sample_set.h"

#include <algorithm>

namespace subspace {
namespace {

bool is_pair_change(const Sample& sample, bool is_shown) {
  return is_shown && !sample.staged && reveals_pair_write(nullptr, *sample.version);
}

}  // namespace

void SampleSet::assign_samples(std::vector<Sample> samples, std::vector<Rank> ranks) {
  samples_ = std::move(samples);
  ranks_ = std::move(ranks);
  staged_limit_.reset();
  vessels_.resize(samples_.size());
  std::ranges::transform(samples_, vessels_.begin(), [](const Sample& sample) {
    return sample.version ? sample.version->vessel : VesselId();
  });
}

std::vector<Sample> SampleSet::take_samples() {
  ranks_.clear();
  vessels_.clear();
  return std::exchange(samples_, {});
}

std::optional<std::pair<Sample, Rank>> SampleSet::take_sample(VesselId vessel) {
  const auto found = std::ranges::find(vessels_, vessel);
  if (found == vessels_.end()) return std::nullopt;
  *found = VesselId();
  const auto index = static_cast<uint32_t>(found - vessels_.begin());
  const Rank rank = get_sample_rank(samples_[index].distance_m, index);
  ranks_.erase(std::ranges::lower_bound(ranks_, rank));
  return std::pair(std::exchange(samples_[index], {}), rank);
}

std::span<const Rank> SampleSet::get_changed_ranks(Rank rank_limit) const {
  if (!staged_limit_) return ranks_;
  if (staged_limit_ == rank_limit) return {};
  return {std::ranges::lower_bound(ranks_, std::min(*staged_limit_, rank_limit)),
          std::ranges::lower_bound(ranks_, std::max(*staged_limit_, rank_limit))};
}

bool SampleSet::has_pair_change(Rank rank_limit) const {
  return std::ranges::any_of(get_changed_ranks(rank_limit), [&](Rank rank) {
    return is_pair_change(samples_[get_rank_index(rank)], rank < rank_limit);
  });
}

void SampleSet::stage_changes(ViewWriter& writer, Rank rank_limit, bool allows_pair_changes,
                              bool allows_membership_changes) {
  const std::span<const Rank> ranks = get_changed_ranks(rank_limit);
  staged_limit_ = rank_limit;
  writer.reserve_changes(ranks.size());
  for (const Rank rank : ranks) {
    Sample& sample = samples_[get_rank_index(rank)];
    const bool is_shown = rank < rank_limit;
    if (is_shown ? sample.staged == sample.version : !sample.staged) continue;
    if ((!allows_pair_changes && is_pair_change(sample, is_shown)) ||
        (!allows_membership_changes && is_shown != (sample.staged != nullptr))) {
      staged_limit_.reset();
      continue;
    }
    HeldVersionPtr next = is_shown ? sample.version : nullptr;
    HeldVersionPtr previous = std::exchange(sample.staged, next);
    writer.change_version(std::move(previous), std::move(next));
  }
}

}  // namespace subspace
