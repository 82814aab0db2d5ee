#include "index/segment_compaction.h"

#include <algorithm>

namespace subspace {
namespace {

constexpr size_t kMaxMergedSizeRatio = 2;
// Of the intersection of two files' ranges of end times to their union.
constexpr double kMinOverlapRatio = 1.0 / 3;

using SegmentIndexes = std::vector<size_t>;

size_t get_entry_count(const SavedSegment& segment) { return segment.file->get_entry_count(); }

bool is_mostly_obsolete(const SavedSegment& segment, UniverseTime floor) {
  const auto samples = segment.file->get_samples();
  const auto is_live = [&](const auto& sample) {
    return segment.is_live(sample.vessel, sample.end, floor);
  };
  return 2 * std::ranges::count_if(samples, is_live) <= std::ssize(samples);
}

double compute_overlap_ratio(const SegmentFile& first, const SegmentFile& second) {
  const auto get_range = [](const SegmentFile& file) {
    return std::pair(static_cast<double>(file.get_samples().front().end.value),
                     static_cast<double>(file.get_samples().back().end.value));
  };
  const auto [first_low, first_high] = get_range(first);
  const auto [second_low, second_high] = get_range(second);
  return (std::min(first_high, second_high) - std::max(first_low, second_low)) /
         (std::max(first_high, second_high) - std::min(first_low, second_low) + 1);
}

// `segments` are sorted by size, and so is the result. Each choice lowers the number of entries,
// the number of files or the sum of their ranges, so compaction ends.
SegmentIndexes choose_inputs(std::span<const SavedSegment> segments, UniverseTime floor,
                             size_t max_entry_count) {
  for (size_t index = 0; index < segments.size(); ++index) {
    if (is_mostly_obsolete(segments[index], floor)) return {index};
  }
  for (size_t index = 1; index < segments.size(); ++index) {
    const size_t smaller = get_entry_count(segments[index - 1]);
    const size_t larger = get_entry_count(segments[index]);
    if (larger <= kMaxMergedSizeRatio * smaller && smaller + larger <= max_entry_count) {
      return {index - 1, index};
    }
  }
  SegmentIndexes best;
  double best_ratio = kMinOverlapRatio;
  for (size_t first = 0; first < segments.size(); ++first) {
    if (2 * get_entry_count(segments[first]) < max_entry_count) continue;
    for (size_t second = first + 1; second < segments.size(); ++second) {
      const double ratio = compute_overlap_ratio(*segments[first].file, *segments[second].file);
      if (ratio <= best_ratio) continue;
      best = {first, second};
      best_ratio = ratio;
    }
  }
  return best;
}

}  // namespace

Status SegmentCompactor::add_entries(std::vector<IndexEntry> entries, SavedIndex& index) {
  std::ranges::sort(entries, {}, [](const IndexEntry& entry) {
    return std::pair(entry.tube.interval.end, entry.vessel);
  });
  std::span<const IndexEntry> remaining(entries.begin(), std::ranges::unique(entries).begin());
  for (size_t count = (remaining.size() + max_entry_count - 1) / max_entry_count; count > 0;
       --count) {
    const auto part = remaining.first(remaining.size() / count);
    SUBSPACE_ASSIGN_OR_RETURN(
        auto file,
        SegmentFile::create(files, make_segment_file_name(next_file_id++), system, part));
    index.segments.push_back({.file = std::move(file)});
    remaining = remaining.subspan(part.size());
  }
  return absl::OkStatus();
}

StatusOr<bool> SegmentCompactor::compact_once(SavedIndex& index) {
  std::vector<SavedSegment>& segments = index.segments;
  std::ranges::stable_sort(segments, {}, get_entry_count);
  SegmentIndexes inputs = choose_inputs(segments, floor, max_entry_count);
  if (inputs.empty()) return false;

  std::vector<IndexEntry> entries;
  entries.reserve(inputs.size() * get_entry_count(segments[inputs.back()]));
  for (; !inputs.empty(); inputs.pop_back()) {
    const auto input = segments.begin() + static_cast<ptrdiff_t>(inputs.back());
    const ptrdiff_t earlier_count = std::ssize(entries);
    input->file->append_all_entries(entries);
    SUBSPACE_RETURN_IF_ERROR(input->file->get_status());
    const auto is_obsolete = [&](const IndexEntry& entry) {
      return !input->is_live(entry.vessel, entry.tube.interval.end, floor);
    };
    entries.erase(std::remove_if(entries.begin() + earlier_count, entries.end(), is_obsolete),
                  entries.end());
    segments.erase(input);
  }
  SUBSPACE_RETURN_IF_ERROR(add_entries(std::move(entries), index));
  return true;
}

}  // namespace subspace
