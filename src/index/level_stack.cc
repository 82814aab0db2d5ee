#include "index/level_stack.h"

#include "common/log.h"
#include "index/segment.h"

namespace subspace {
namespace {

constexpr std::string_view kFilePrefix = "orbit-index-";
constexpr size_t kSizeRatio = 2;

// The index is derived data and works from memory, so a disk error is only logged.
void log_failure(std::string_view operation, std::string_view file_name, const Status& status) {
  if (!status.ok()) log_warning("cannot {} {}: {}", operation, file_name, status.ToString());
}

std::vector<std::string> list_index_files(FileSystem& files) {
  StatusOr<std::vector<std::string>> names = files.list_files();
  log_failure("list", "orbit index files", names.status());
  if (!names.ok()) return {};
  std::erase_if(*names, [](const std::string& name) { return !name.starts_with(kFilePrefix); });
  return *std::move(names);
}

void remove_index_files(FileSystem& files) {
  for (const std::string& name : list_index_files(files)) {
    log_failure("remove", name, files.remove_file(name));
  }
}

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
    std::vector<DecodedEntries> storage(inputs.size());
    for (size_t index = begin; index < end; ++index) {
      const auto earlier_count = std::ssize(entries);
      all_levels[index].source->append_all_entries(entries, storage[index - begin]);
      const auto is_obsolete = [&](const IndexEntry* entry) {
        return !is_live(*entry, all_levels.subspan(index), floor);
      };
      entries.erase(std::remove_if(entries.begin() + earlier_count, entries.end(), is_obsolete),
                    entries.end());
    }
    const auto segment = std::make_shared<Segment>(system, entries);
    Level merged{.source = segment};
    if (begin > 0) merged.replaced_vessels = unite_replaced_vessels(inputs);
    if (options.files && !entries.empty() && entries.size() >= options.min_file_entry_count) {
      // The name is kept after a failure too, so that a later merge removes the partial file.
      merged.file_name = file_name;
      log_failure("write", file_name, segment->move_to_file(*options.files, file_name));
    }
    for (const Level& input : inputs) {
      if (input.file_name.empty()) continue;
      log_failure("remove", input.file_name, options.files->remove_file(input.file_name));
    }
    return merged;
  }

  const SolarSystem& system;
  LevelStackOptions options;
  std::shared_ptr<const std::vector<Level>> levels;
  size_t begin;
  size_t end;
  UniverseTime floor;
  std::string file_name;
};

}  // namespace

LevelStack::LevelStack(EventLoop& loop, const SolarSystem& system, LevelStackOptions options)
    : loop_(loop), system_(system), options_(options), scope_(loop) {
  if (FileSystem* files = options.files) {
    loop.run_in_background(
        BackgroundQueue::kMaintenance, [files] { remove_index_files(*files); }, [] {});
  }
}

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

void LevelStack::raise_floor(UniverseTime floor) {
  floor_ = std::max(floor_, floor);
  start_merge_if_needed();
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
      const size_t older = get_size(levels[begin - 1]);
      if (older > kSizeRatio * total || total + older > options_.max_segment_entry_count) break;
    }
    if (end - begin > 1 || !last.erased_ranges.empty() || last.source->needs_rebuild(floor_)) {
      start_merge(begin, end);
      return;
    }
  }
}

void LevelStack::start_merge(size_t begin, size_t end) {
  is_merging_ = true;
  scope_.run_in_background(
      BackgroundQueue::kMaintenance,
      Merge{system_, options_, levels_, begin, end, floor_,
            fmt::format("{}{}", kFilePrefix, ++merge_count_)},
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

uint64_t measure_index_files(FileSystem& files) {
  uint64_t byte_count = 0;
  for (const std::string& name : list_index_files(files)) {
    const StatusOr<std::unique_ptr<File>> file = files.open_file(name);
    const StatusOr<uint64_t> size = file.ok() ? (*file)->get_size() : file.status();
    log_failure("measure", name, size.status());
    byte_count += size.value_or(0);
  }
  return byte_count;
}

}  // namespace subspace
