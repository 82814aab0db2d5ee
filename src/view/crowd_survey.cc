#include "view/crowd_survey.h"

#include <algorithm>

#include <boost/sort/pdqsort/pdqsort.hpp>

#include "common/path_counter.h"

namespace subspace {
namespace {

// The successor of such a version is no correction if it arrives before the next survey.
constexpr Milliseconds kMaxSampleAge = kMinCorrectionAge / 2;

// A sample that is in the view is read once more, in case it has left by a two-vessel write.
void add_staged_indexes(std::span<const Sample> samples, std::vector<uint32_t>& indexes) {
  const auto selected_count = std::ssize(indexes);
  ptrdiff_t position = 0;
  for (const Sample& sample : samples) {
    __builtin_prefetch(sample.version.get());
    if (!sample.staged) continue;
    while (position < selected_count && indexes[position] < sample.member_index) ++position;
    if (position == selected_count || indexes[position] != sample.member_index)
      indexes.push_back(sample.member_index);
  }
  std::inplace_merge(indexes.begin(), indexes.begin() + selected_count, indexes.end());
}

// The version of `member`, or null unless it is known and only updates follow it until the expiry.
const HeldVersion* read_version(ViewContext& context, const CrowdSurvey& survey,
                                const Subscription::Member& member) {
  const UniverseTime time = survey.focus.time;
  const Timeline& timeline = member.vessel->timeline;
  if (time < member.first_contact) return nullptr;
  if (const HeldVersion* head = timeline.find_head_until(time)) return head;

  const Timeline::Selection selection = timeline.select_version(time, context.feeds.get_horizon());
  if (!selection.is_exact || selection.version == nullptr ||
      selection.blocked_pair_time != ClusterTime() ||
      timeline.may_have_event(selection.version->sequence, survey.expiry)) {
    return nullptr;
  }
  VesselCursor::fetch_ahead(context.cache, *member.vessel, time, selection.next_stamp);
  return selection.version;
}

// Each pass requests the memory that the next one reads.
std::vector<const HeldVersion*> read_versions(ViewContext& context, const CrowdSurvey& survey) {
  for (const uint32_t index : survey.indexes) __builtin_prefetch(survey.members[index].vessel);
  for (const uint32_t index : survey.indexes)
    survey.members[index].vessel->timeline.prefetch_last_entry();
  std::vector<const HeldVersion*> versions;
  versions.reserve(survey.indexes.size());
  for (const uint32_t index : survey.indexes)
    prefetch_object(versions.emplace_back(read_version(context, survey, survey.members[index])));
  return versions;
}

// Empty if `version` cannot be a sample.
std::optional<float> measure_distance(const ViewContext& context, const MotionSample& focus,
                                      const HeldVersion* version) {
  if (version == nullptr || version->is_event || version->has_visitors ||
      focus.time - version->stamp >= kMaxSampleAge ||
      !is_below_horizon(*version, context.feeds.get_horizon())) {
    return std::nullopt;
  }
  const Location location = version->get_sample(context.system, focus.time).location;
  if (location.is_crashed || location.body != focus.location.body) return std::nullopt;
  return static_cast<float>(norm(location.state.position - focus.location.state.position));
}

// Whether `next` may replace `current` in a sample. `current` and `staged` may be null.
bool is_plain_successor(const HeldVersionPtr& current, const HeldVersionPtr& staged,
                        const HeldVersion& next) {
  return (!current || current->sequence <= next.sequence) &&
         (!staged || !reveals_pair_write(staged.get(), next));
}

// Returns how many of `ranks` are among the `count` nearest of them and `other_ranks`.
ptrdiff_t count_near_samples(std::span<const Rank> ranks, std::vector<Rank> other_ranks,
                             ptrdiff_t count) {
  std::ranges::sort(other_ranks);
  ptrdiff_t sample_count =
      std::clamp<ptrdiff_t>(count - std::ssize(other_ranks), 0, std::ssize(ranks));
  while (sample_count < std::min(count, std::ssize(ranks)) &&
         ranks[sample_count] < other_ranks[count - sample_count - 1]) {
    ++sample_count;
  }
  return sample_count;
}

// Moves `sample` to `version`, and replaces the vessel's candidate if it has one. Returns false,
// and changes nothing, if the vessel has to be a candidate.
bool advance_sample(Sample& sample, const HeldVersion& version, CandidateSet& candidates) {
  if (sample.version) {
    if (!is_plain_successor(sample.version, sample.staged, version)) return false;
  } else if (Candidate* candidate = candidates.find_candidate(version.vessel)) {
    if (candidate->is_required ||
        !is_plain_successor(candidate->get_version(), candidate->staged, version)) {
      return false;
    }
    sample.version = candidate->get_version();
    sample.staged = candidates.remove_candidate(*candidate);
  }
  // A version that was dropped and fetched again is another object.
  if (!sample.version || sample.version->sequence < version.sequence) sample.version = &version;
  return true;
}

}  // namespace

void apply_survey(ViewContext& context, CrowdSurvey survey, CandidateSet& candidates) {
  SampleSet& sample_set = candidates.get_samples();
  std::vector<Sample> previous_samples = sample_set.take_samples();
  add_staged_indexes(previous_samples, survey.indexes);
  const std::vector<const HeldVersion*> versions = read_versions(context, survey);

  std::vector<Sample> samples;
  std::vector<Rank> ranks;
  // Of the candidates that stay because they are still near.
  std::vector<Rank> near_ranks;
  const float near_distance_m = candidates.get_proximities().get_near_distance();
  samples.reserve(versions.size());
  ranks.reserve(versions.size());
  auto previous = previous_samples.begin();
  for (size_t position = 0; position < versions.size(); ++position) {
    const uint32_t index = survey.indexes[position];
    const auto end = previous_samples.end();
    while (previous != end && (!previous->version || previous->member_index < index)) ++previous;
    Sample sample = previous != end && previous->member_index == index
                        ? std::move(*previous++)
                        : Sample{.member = survey.members[index], .member_index = index};
    const std::optional<float> distance_m =
        measure_distance(context, survey.focus, versions[position]);
    context.statistics.propagation_count += distance_m.has_value();
    if (distance_m && !sample.version && *distance_m <= near_distance_m &&
        candidates.retain_member(sample.member)) {
      near_ranks.push_back(get_sample_rank(*distance_m, 0));
    } else if (distance_m && advance_sample(sample, *versions[position], candidates)) {
      if (*distance_m > survey.radius_m && !sample.staged) continue;
      sample.distance_m = *distance_m;
      ranks.push_back(get_sample_rank(*distance_m, samples.size()));
      samples.push_back(std::move(sample));
    } else if (sample.version) {
      candidates.promote_sample(std::move(sample), false);
    } else {
      candidates.add_members({&sample.member, 1});
    }
  }

  boost::sort::pdqsort_branchless(ranks.begin(), ranks.end());
  // The near set ends at the distance of one more vessel.
  const auto near_end =
      ranks.begin() + count_near_samples(ranks, std::move(near_ranks),
                                         candidates.get_proximities().get_near_count() + 1);
  for (const Rank rank : std::span(ranks.begin(), near_end))
    candidates.promote_sample(std::exchange(samples[get_rank_index(rank)], {}), false);
  ranks.erase(ranks.begin(), near_end);
  if (!ranks.empty()) SUBSPACE_COUNT_PATH("crowd_sampled");
  sample_set.assign_samples(std::move(samples), std::move(ranks));
}

}  // namespace subspace
