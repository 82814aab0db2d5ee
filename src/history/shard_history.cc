#include "history/shard_history.h"

#include "history/archive/store_maintenance.h"
#include "history/cold/definition_source.h"
#include "history/cold/keyframe_source.h"
#include "history/tubes/closed_tube_index.h"
#include "subspace/v1/settings.pb.h"
#include "tiering/cold_tier.h"
#include "tiering/segment_catalog.h"

namespace subspace {
namespace {

// An import would otherwise hold gigabytes, and its checkpoints would block the loop.
constexpr size_t kMaxCreatedBytes = size_t{1} << 20;
constexpr size_t kNewVesselBytes = 1024;
constexpr size_t kPackSliceSize = 128;
constexpr Duration kPackSliceInterval = 1ms;
// Half of the lag at which views become incomplete.
constexpr Duration kMaxReaderDelay = 500ms;

}  // namespace

StatusOr<std::unique_ptr<ShardHistory>> ShardHistory::load(const SolarSystem& system,
                                                           const HistoryOptions& options,
                                                           ShardId shard,
                                                           const KeyValueReader& store) {
  std::unique_ptr<ShardHistory> result(new ShardHistory(system, shard));
  SUBSPACE_ASSIGN_OR_RETURN(result->loaded_,
                            load_archive(system, options, shard, store, result->recent_.heads));
  SUBSPACE_ASSIGN_OR_RETURN(result->catalog_revision_,
                            SegmentCatalog(shard, store).read_revision());
  result->cleanup_floor_ = result->loaded_.summary.cleanup_floor;
  result->log_time_ = result->checkpoint_time_ = result->loaded_.summary.log_time;
  result->recent_.record_cache = std::move(result->loaded_.cache);
  result->loaded_copy_.emplace(result->recent_);
  return result;
}

template <typename Change>
void ShardHistory::publish_change(Change change, size_t byte_count) {
  if (copy_ == nullptr) return;
  changes_->push_change([copy = copy_, change = std::move(change)]() mutable { change(*copy); },
                        byte_count);
}

ShardHistory::~ShardHistory() {
  if (history_ == nullptr) return;
  stop_serving();
  retention_->is_attached = false;
  history_->shards_[shard_.value] = nullptr;
  history_->closed_tubes_->detach_shard(shard_);
  if (changes_ == nullptr) return;
  changes_->push_change(
      [&reader = changes_->get_reader(), shard = shard_] { reader.detach_shard(shard); });
}

void ShardHistory::attach(History& history, const v1::Settings* settings) {
  SUBSPACE_CHECK(history_ == nullptr && shard_.value < history.shards_.size() &&
                 history.shards_[shard_.value] == nullptr);
  history_ = &history;
  settings_ = settings;
  scope_.emplace(history.loop_);
  pack_timer_.emplace(history.loop_, [this] { pack_idle_vessels(); });
  history.shards_[shard_.value] = this;
  retention_->cleanup_floor = cleanup_floor_;
  history.closed_tubes_->erase_before(cleanup_floor_);
  history.closed_tubes_->attach_shard(shard_, std::move(loaded_.tubes.closed));
  changes_ = history.find_change_queue(shard_);
  if (changes_ != nullptr) publish_copy(*std::move(loaded_copy_), loaded_.tubes.current);
  loaded_copy_.reset();
  loaded_.tubes.current.reset();
  history.maintenance_->restore_uncompacted_bytes(loaded_.summary.uncompacted_bytes);
  history.maintenance_->raise_detail_cutoff(loaded_.summary.detail_cutoff);
  set_log_time(log_time_);
}

void ShardHistory::publish_copy(RecentHistory recent, std::shared_ptr<const Segment> tubes) {
  HistoryReader& reader = changes_->get_reader();
  auto copy = std::make_unique<ReadableShard>(reader, shard_, std::move(recent), retention_);
  copy_ = copy.get();
  changes_->push_change([&reader, copy = std::move(copy), tubes = std::move(tubes)]() mutable {
    reader.attach_shard(std::move(copy), std::move(tubes));
  });
}

void ShardHistory::suspend_copy() {
  publish_change([](ReadableShard& copy) { copy.suspend(); });
  copy_ = nullptr;
}

void ShardHistory::resume_copy() {
  publish_copy(recent_, nullptr);
  publish_change([time = log_time_](ReadableShard& copy) { copy.log_time_ = time; });
  if (replica_ != nullptr) start_serving(*replica_);
}

void ShardHistory::start_serving(ServingReplica& replica) {
  replica_ = &replica;
  publish_progress();
  publish_change([](ReadableShard& copy) { copy.start_serving(); });
}

void ShardHistory::stop_serving() {
  if (std::exchange(replica_, nullptr) != nullptr)
    publish_change([](ReadableShard& copy) { copy.stop_serving(); });
}

void ShardHistory::finish_entry() {
  if (replica_ != nullptr) publish_progress();
}

void ShardHistory::publish_progress() {
  std::vector<VesselIntent> intents = replica_->list_intents();
  const size_t byte_count = std::span(intents).size_bytes();
  publish_change([time = replica_->get_resolved_time(), intents = std::move(intents)](
                     ReadableShard& copy) mutable { copy.set_progress(time, std::move(intents)); },
                 byte_count);
}

HistoryOptions ShardHistory::get_options() const {
  return settings_ ? select_stricter_options(*settings_, history_->options_) : history_->options_;
}

void ShardHistory::observe_retention() {
  const bool is_unlimited =
      settings_ ? settings_->exact_retention_ms() < 0 : history_->options_.is_exact_for_ever();
  (is_unlimited ? has_had_unlimited_retention_ : has_had_limited_retention_) = true;
}

void ShardHistory::set_log_time(ClusterTime time) {
  log_time_ = time;
  publish_change([time](ReadableShard& copy) { copy.log_time_ = time; });
  observe_retention();
  history_->maintenance_->raise_detail_cutoff(get_options().get_detail_cutoff(time));
}

void ShardHistory::append(VersionPtr version) {
  if (version->sequence == 1) created_bytes_ += kNewVesselBytes;
  const size_t old_tube_count = closed_tubes_.size();
  recent_.heads.append(version, closed_tubes_);
  record_write(version->stamp, old_tube_count);
  const size_t byte_count =
      sizeof(Version) + version->payload.size() + version->attributes->get_encoded().size();
  publish_change(
      [version = std::move(version)](ReadableShard& copy) { copy.append_version(version); },
      byte_count);
}

void ShardHistory::append_update(const VesselUpdate& update) {
  const size_t old_tube_count = closed_tubes_.size();
  const HeadTable::AppendedUpdate appended = recent_.heads.append_update(update, closed_tubes_);
  record_write(update.motion.epoch, old_tube_count);
  if (appended.new_tubes != nullptr) {
    publish_change([vessel = update.vessel, tubes = *appended.new_tubes](
                       ReadableShard& copy) { copy.recent_.heads.set_tubes(vessel, tubes); },
                   sizeof(TubeState));
  }
  if (copy_ != nullptr) changes_->push_update(*copy_, appended.update);
}

void ShardHistory::record_write(UniverseTime stamp, size_t old_tube_count) {
  has_write_below_floor_ |= stamp < cleanup_floor_;
  for (const IndexEntry& entry : std::span(closed_tubes_).subspan(old_tube_count))
    history_->closed_tubes_->add_tube(shard_, entry);
}

void ShardHistory::store_definition(std::string hash, std::string content) {
  const size_t byte_count = content.size();
  created_bytes_ += byte_count;
  const NewDefinition definition{std::make_shared<const std::string>(std::move(content)),
                                 catalog_revision_};
  publish_change(
      [hash, definition](ReadableShard& copy) { copy.recent_.new_definitions[hash] = definition; },
      byte_count);
  recent_.new_definitions[std::move(hash)] = definition;
}

void ShardHistory::record_detach(VesselId host, VesselId visitor, UniverseTime stamp) {
  add_former_visitor(former_visitors_by_host_[host], {visitor, stamp});
}

void ShardHistory::set_cleanup_floor(UniverseTime floor) {
  if (floor <= cleanup_floor_) return;
  retention_->cleanup_floor = cleanup_floor_ = floor;
  needs_cleanup_ = true;
  history_->closed_tubes_->erase_before(floor);
}

void ShardHistory::offer_dictionary(std::string dictionary) {
  if (offered_dictionary_.empty()) offered_dictionary_ = std::move(dictionary);
}

void ShardHistory::apply_segment_change(SegmentChange change) {
  if (change.segment.revision != catalog_revision_ + 1) return;
  ++catalog_revision_;
  segment_changes_.push_back(std::make_shared<const AppliedSegmentChange>(
      AppliedSegmentChange{std::move(change), log_time_}));
}

TieringChanges ShardHistory::get_tiering_changes() const {
  return {history_->cold_tier_->has_object_store(), segment_changes_};
}

ColdSources ShardHistory::create_cold_sources() const {
  return {{ColdKind::kKeyframes,
           std::make_shared<KeyframeSource>(history_->system_, shard_, cleanup_floor_)},
          {ColdKind::kDefinitions, std::make_shared<DefinitionSource>(shard_)}};
}

bool ShardHistory::are_reads_delayed() const {
  return history_->closed_tubes_->is_loading(shard_) || is_suspended() ||
         (changes_ != nullptr && changes_->measure_delay() > kMaxReaderDelay);
}

// The leader builds its next segment from the store.
bool ShardHistory::needs_checkpoint() const {
  return created_bytes_ > kMaxCreatedBytes || !segment_changes_.empty();
}

Checkpoint ShardHistory::begin_checkpoint() {
  created_bytes_ = 0;
  const auto next_log = std::make_shared<UpdateLog>();
  CapturedVessels vessels = recent_.begin_checkpoint(next_log);
  publish_change([next_log](ReadableShard& copy) { copy.recent_.begin_checkpoint(next_log); });
  std::ranges::copy(std::exchange(captured_vessels_, {}), std::back_inserter(idle_candidates_));
  std::ranges::transform(vessels->vessels, std::back_inserter(captured_vessels_),
                         &VesselChanges::vessel);
  // Replicas checkpoint at different entries, and the leader's keyframes replace the others' when
  // they move to the object store. So a checkpoint that spans a change between a limited and an
  // unlimited retention makes every version both a keyframe and detail.
  observe_retention();
  HistoryOptions options = get_options();
  if (std::exchange(has_had_unlimited_retention_, false)) options.exact_retention = -1ms;
  const bool requires_detail =
      std::exchange(has_had_limited_retention_, false) && options.is_exact_for_ever();
  ShardChanges changes{
      .shard = shard_,

      .summary = {cleanup_floor_, history_->maintenance_->get_uncompacted_bytes(), log_time_,
                  recent_.heads.get_max_removed_serial(), /*tube_position=*/{},
                  history_->maintenance_->get_detail_cutoff()},
      .cache = recent_.record_cache,
      .runs_cleanup = needs_cleanup_ && segment_changes_.empty(),
      .requires_detail = requires_detail,
      .vessels = std::move(vessels),
      .former_visitors_by_host = std::exchange(former_visitors_by_host_, {}),
      .closed_tubes = std::exchange(closed_tubes_, {}),
      .tube_journal = history_->closed_tubes_->begin_checkpoint(shard_),
      .definitions = recent_.captured_definitions,
      .dictionary = std::exchange(offered_dictionary_, {}),
      .tiering = get_tiering_changes()};
  segment_changes_.clear();
  // The cleanup tasks that this checkpoint queues become readable in the next one.
  needs_cleanup_ =
      std::exchange(has_write_below_floor_, false) || (needs_cleanup_ && !changes.runs_cleanup);

  auto result = std::make_shared<ArchiveResult>();
  auto encode = [&system = history_->system_, options, changes = std::move(changes), result](
                    const KeyValueReader& store, WriteBatch& batch) -> Status {
    SUBSPACE_ASSIGN_OR_RETURN(*result, archive_changes(system, options, changes, store, batch));
    return absl::OkStatus();
  };
  return {std::move(encode), scope_->guard([this, result, time = log_time_] {
            checkpoint_time_ = time;
            finish_checkpoint(*result);
          })};
}

void ShardHistory::pack_idle_vessels() {
  std::vector<std::pair<VesselId, PackedHeadPtr>> packed_heads;
  for (size_t count = 0; count < kPackSliceSize && !idle_candidates_.empty(); ++count) {
    const VesselId vessel = idle_candidates_.back();
    idle_candidates_.pop_back();
    if (const std::optional<PackedHeadPtr> head = recent_.heads.pack_idle_head(vessel)) {
      recent_.heads.deactivate_vessel(vessel, *head);
      packed_heads.emplace_back(vessel, *head);
    }
  }
  idle_candidates_.empty() ? idle_candidates_.shrink_to_fit()
                           : pack_timer_->start(kPackSliceInterval);
  if (packed_heads.empty()) return;
  const size_t byte_count = std::span(packed_heads).size_bytes();
  publish_change(
      [packed_heads = std::move(packed_heads)](ReadableShard& copy) mutable {
        for (auto& [vessel, head] : packed_heads)
          copy.recent_.heads.deactivate_vessel(vessel, std::move(head));
      },
      byte_count);
}

void ShardHistory::finish_checkpoint(const ArchiveResult& result) {
  recent_.finish_checkpoint(history_->loop_, result.cache);
  publish_change([cache = result.cache](ReadableShard& copy) {
    copy.recent_.finish_checkpoint(copy.reader_.get_loop(), cache);
  });
  pack_idle_vessels();
  history_->closed_tubes_->finish_checkpoint(shard_);
  needs_cleanup_ |= result.has_cleanup_backlog;
  history_->archived_ += result.counters;
  history_->maintenance_->add_uncompacted_bytes(result.erased_bytes);
}

}  // namespace subspace
