#include "history/shard_history.h"

#include "history/archive/store_maintenance.h"
#include "history/cold/definition_source.h"
#include "history/cold/keyframe_source.h"
#include "history/tubes/tube_index.h"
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

}  // namespace

StatusOr<std::unique_ptr<ShardHistory>> ShardHistory::load(const SolarSystem& system,
                                                           const HistoryOptions& options,
                                                           ShardId shard,
                                                           const KeyValueReader& store) {
  std::unique_ptr<ShardHistory> result(new ShardHistory(system, shard));
  SUBSPACE_ASSIGN_OR_RETURN(result->loaded_,
                            load_archive(system, options, shard, store, result->heads_));
  SUBSPACE_ASSIGN_OR_RETURN(result->catalog_revision_,
                            SegmentCatalog(shard, store).read_revision());
  result->cleanup_floor_ = result->loaded_.summary.cleanup_floor;
  result->log_time_ = result->checkpoint_time_ = result->loaded_.summary.log_time;
  result->record_cache_ = std::move(result->loaded_.cache);
  return result;
}

ShardHistory::~ShardHistory() {
  if (history_ == nullptr) return;
  history_->attachments_[shard_.value] = {};
  history_->tube_index_->detach_shard(shard_);
}

void ShardHistory::attach(History& history, const v1::Settings* settings) {
  SUBSPACE_CHECK(history_ == nullptr && shard_.value < history.attachments_.size() &&
                 history.find_shard(shard_) == nullptr);
  history_ = &history;
  settings_ = settings;
  scope_.emplace(history.loop_);
  pack_timer_.emplace(history.loop_, [this] { pack_idle_vessels(); });
  history.attachments_[shard_.value] = {this, ++history.attach_count_};
  history.tube_index_->get_closed_tubes().erase_before(cleanup_floor_);
  history.tube_index_->attach_shard(shard_, std::move(loaded_.tubes));
  history.maintenance_->restore_uncompacted_bytes(loaded_.summary.uncompacted_bytes);
  history.maintenance_->raise_detail_cutoff(loaded_.summary.detail_cutoff);
  set_log_time(log_time_);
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
  observe_retention();
  history_->maintenance_->raise_detail_cutoff(get_options().get_detail_cutoff(time));
}

void ShardHistory::prefetch_heads(std::span<const VesselId> vessels) const {
  heads_.prefetch_slots(vessels);
  const BandTable& stale_vessels = history_->tube_index_->get_stale_vessels();
  stale_vessels.prefetch_addresses(vessels);
  HeadTable::prefetch_heads(vessels, [this](VesselId) { return &heads_; });
  stale_vessels.prefetch_bands(vessels);
}

void ShardHistory::append(VersionPtr version) {
  // `heads_` keeps it alive.
  const Version& head = *version;
  if (head.sequence == 1) created_bytes_ += kNewVesselBytes;
  const size_t old_tube_count = closed_tubes_.size();
  index_head(head, heads_.append(std::move(version), closed_tubes_), old_tube_count);
}

const VersionPtr& ShardHistory::append_update(const VesselUpdate& update) {
  const size_t old_tube_count = closed_tubes_.size();
  const auto [head, have_tubes_changed] = heads_.append_update(update, closed_tubes_);
  index_head(*head, have_tubes_changed, old_tube_count);
  return head;
}

void ShardHistory::index_head(const Version& head, bool have_tubes_changed, size_t old_tube_count) {
  has_write_below_floor_ |= head.stamp < cleanup_floor_;
  if (have_tubes_changed) history_->tube_index_->mark_stale(head);
  for (const IndexEntry& entry : std::span(closed_tubes_).subspan(old_tube_count)) {
    history_->tube_index_->get_closed_tubes().add_tube(shard_, entry);
  }
}

void ShardHistory::store_definition(std::string hash, std::string content) {
  created_bytes_ += content.size();
  new_definitions_[std::move(hash)] = {std::make_shared<const std::string>(std::move(content)),
                                       catalog_revision_};
}

std::shared_ptr<const std::string> ShardHistory::find_recent_definition(
    std::string_view hash) const {
  for (const DefinitionMap* definitions : {&new_definitions_, &captured_definitions_}) {
    const auto entry = definitions->find(hash);
    if (entry != definitions->end()) return entry->second.content;
  }
  return nullptr;
}

void ShardHistory::record_detach(VesselId host, VesselId visitor, UniverseTime stamp) {
  add_former_visitor(former_visitors_by_host_[host], {visitor, stamp});
}

void ShardHistory::set_cleanup_floor(UniverseTime floor) {
  if (floor <= cleanup_floor_) return;
  cleanup_floor_ = floor;
  needs_cleanup_ = true;
  history_->tube_index_->get_closed_tubes().erase_before(floor);
}

void ShardHistory::offer_dictionary(std::string dictionary) {
  if (offered_dictionary_.empty()) offered_dictionary_ = std::move(dictionary);
}

void ShardHistory::apply_segment_change(SegmentChange change) {
  if (change.segment.revision != catalog_revision_ + 1) return;
  ++catalog_revision_;
  segment_changes_.push_back(std::make_shared<const SegmentChange>(std::move(change)));
}

TieringChanges ShardHistory::get_tiering_changes() const {
  return {history_->cold_tier_->has_object_store(), segment_changes_};
}

ColdSources ShardHistory::create_cold_sources() const {
  return {{ColdKind::kKeyframes,
           std::make_shared<KeyframeSource>(history_->system_, shard_, cleanup_floor_)},
          {ColdKind::kDefinitions, std::make_shared<DefinitionSource>(shard_)}};
}

bool ShardHistory::is_index_loading() const {
  return history_->tube_index_->get_closed_tubes().is_loading(shard_);
}

// The leader builds its next segment from the store.
bool ShardHistory::needs_checkpoint() const {
  return created_bytes_ > kMaxCreatedBytes || !segment_changes_.empty();
}

Checkpoint ShardHistory::begin_checkpoint() {
  created_bytes_ = 0;
  captured_definitions_ = std::exchange(new_definitions_, {});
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
                  heads_.get_max_removed_serial(), /*tube_position=*/{},
                  history_->maintenance_->get_detail_cutoff()},
      .cache = record_cache_,
      .runs_cleanup = needs_cleanup_ && segment_changes_.empty(),
      .requires_detail = requires_detail,
      .vessels = heads_.begin_checkpoint(),
      .former_visitors_by_host = std::exchange(former_visitors_by_host_, {}),
      .closed_tubes = std::exchange(closed_tubes_, {}),
      .tube_journal = history_->tube_index_->get_closed_tubes().begin_checkpoint(shard_),
      .definitions = captured_definitions_,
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
  if (heads_.pack_idle_vessels(kPackSliceSize)) pack_timer_->start(kPackSliceInterval);
}

void ShardHistory::finish_checkpoint(const ArchiveResult& result) {
  history_->loop_.run_in_background(
      BackgroundQueue::kStore,
      [garbage = std::pair(heads_.finish_checkpoint(),
                           std::exchange(record_cache_, result.cache))]() mutable { garbage = {}; },
      [] {});
  pack_idle_vessels();
  captured_definitions_.clear();
  history_->tube_index_->get_closed_tubes().finish_checkpoint(shard_);
  needs_cleanup_ |= result.has_cleanup_backlog;
  history_->archived_ += result.counters;
  history_->maintenance_->add_uncompacted_bytes(result.erased_bytes);
}

}  // namespace subspace
