#include "index/level_stack.h"

#include "index/segment.h"

namespace subspace {
namespace {

constexpr size_t kSizeRatio = 2;

size_t get_size(const Level& level) {
  return level.source->get_entry_count() +
         (level.replaced_vessels ? level.replaced_vessels->size() : 0);
}

void mark_erased(Level& level, VesselRange range) {
  if (level.source->may_contain(range)) level.erased_ranges.push_back(range);
}

std::shared_ptr<const HashSet<VesselId>> unite_replaced_vessels(std::span<const Level> levels) {
  auto vessels = std::make_shared<HashSet<VesselId>>();
  for (const Level& level : levels) {
    if (!level.replaced_vessels) continue;
    // Without it, inserting in another table's order would cluster in the growing table.
    vessels->reserve(vessels->size() + level.replaced_vessels->size());
    vessels->insert(level.replaced_vessels->begin(), level.replaced_vessels->end());
  }
  return vessels;
}

// Background work: builds one level from the live entries of levels [begin, end).
struct Merge {
  Level operator()() const {
    const std::span<const Level> all_levels = *levels;
    const std::span<const Level> inputs = all_levels.subspan(begin, end - begin);
    EntryPointers entries;
    for (size_t index = begin; index < end; ++index) {
      const auto earlier_count = std::ssize(entries);
      all_levels[index].source->append_all_entries(entries);
      const auto is_obsolete = [&](const IndexEntry* entry) {
        return !is_live(*entry, all_levels.subspan(index));
      };
      entries.erase(std::remove_if(entries.begin() + earlier_count, entries.end(), is_obsolete),
                    entries.end());
    }
    const auto segment = std::make_shared<Segment>(system, entries);
    Level merged{.source = segment};
    if (begin > 0) merged.replaced_vessels = unite_replaced_vessels(inputs);
    return merged;
  }

  const SolarSystem& system;
  std::shared_ptr<const std::vector<Level>> levels;
  size_t begin;
  size_t end;
};

}  // namespace

void LevelStack::push_level(Level level) {
  if (get_size(level) == 0) return;
  std::vector<Level> levels = *levels_;
  levels.push_back(std::move(level));
  publish_levels(std::move(levels));
}

void LevelStack::erase_range(VesselRange range) {
  if (is_merging_) ranges_erased_during_merge_.push_back(range);
  std::vector<Level> levels = *levels_;
  for (Level& level : levels) mark_erased(level, range);
  publish_levels(std::move(levels));
}

void LevelStack::publish_levels(std::vector<Level> levels) {
  levels_ = std::make_shared<std::vector<Level>>(std::move(levels));
  start_merge_if_needed();
}

void LevelStack::start_merge_if_needed() {
  if (is_merging_) return;
  const std::vector<Level>& levels = *levels_;
  for (size_t end = levels.size(); end > 0; --end) {
    const Level& last = levels[end - 1];
    size_t begin = end - 1;
    for (size_t total = get_size(last); begin > 0; total += get_size(levels[--begin])) {
      if (get_size(levels[begin - 1]) > kSizeRatio * total) break;
    }
    if (end - begin > 1 || !last.erased_ranges.empty() || !last.source->is_indexed()) {
      start_merge(begin, end);
      return;
    }
  }
}

void LevelStack::start_merge(size_t begin, size_t end) {
  is_merging_ = true;
  scope_.run_in_background(
      BackgroundQueue::kMaintenance, Merge{system_, levels_, begin, end},
      [this, begin, end](Level merged) { finish_merge(begin, end, std::move(merged)); });
}

void LevelStack::finish_merge(size_t begin, size_t end, Level merged) {
  is_merging_ = false;
  for (const VesselRange range : std::exchange(ranges_erased_during_merge_, {}))
    mark_erased(merged, range);
  std::vector<Level> levels(levels_->begin(), levels_->begin() + begin);
  if (get_size(merged) > 0) levels.push_back(std::move(merged));
  levels.insert(levels.end(), levels_->begin() + end, levels_->end());
  // Freeing or unmapping a large segment takes milliseconds.
  loop_.run_in_background(
      BackgroundQueue::kMaintenance,
      [inputs = std::exchange(levels_, nullptr)]() mutable { inputs.reset(); }, [] {});
  publish_levels(std::move(levels));
}

}  // namespace subspace
