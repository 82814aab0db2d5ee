#include "history/reads/readable_shard.h"

#include "history/reads/history_reader.h"
#include "history/tubes/tube_index.h"
#include "model/version_difference.h"

namespace subspace {

ReadableShard::ReadableShard(HistoryReader& reader, ShardId id, RecentHistory recent,
                             std::shared_ptr<const ShardRetention> retention)
    : reader_(reader),
      id_(id),
      recent_(std::move(recent)),
      retention_(std::move(retention)),
      definition_decompressor_(std::make_shared<DefinitionDecompressor>(id)) {}

void ReadableShard::pass_read_barrier(Callback<void(bool)> on_done) {
  reader_.request_barrier(id_, std::move(on_done));
}

void ReadableShard::start_serving() {
  is_serving_ = reader_.observer_ != nullptr;
  if (is_serving_) reader_.observer_->on_shard_opened(id_, *this);
}

void ReadableShard::stop_serving() {
  if (std::exchange(is_serving_, false)) reader_.observer_->on_shard_closed(id_);
}

void ReadableShard::suspend() {
  stop_serving();
  is_suspended_ = true;
}

void ReadableShard::set_progress(ClusterTime resolved_time, std::vector<VesselIntent> intents) {
  resolved_time_ = resolved_time;
  intents_ = std::move(intents);
  intents_time_ = log_time_;
  std::ranges::sort(intents_, {}, &VesselIntent::vessel);
  if (is_serving_) reader_.observer_->on_entry_applied(id_);
}

ClusterTime ReadableShard::list_stalled_intents(Milliseconds max_age,
                                                std::vector<VesselId>& vessels) const {
  ClusterTime time = intents_time_;
  for (const auto& [vessel, lock_time] : intents_) {
    if (intents_time_ - lock_time > max_age) {
      vessels.push_back(vessel);
    } else {
      time = std::min(time, lock_time);
    }
  }
  return time;
}

// Events are rare, so their tubes are fitted again instead of being queued.
void ReadableShard::append_version(const VersionPtr& version) {
  const VersionPtr old_head =
      version->is_event() ? nullptr : recent_.heads.find_head(version->vessel);
  const VersionFields previous = old_head ? get_version_fields(*old_head) : VersionFields();
  std::vector<IndexEntry> closed_tubes;
  if (recent_.heads.append(version, closed_tubes)) reader_.tube_index_->mark_stale(*version);
  if (is_serving_)
    reader_.observer_->on_version_appended(id_, version, old_head ? &previous : nullptr, nullptr);
}

void ReadableShard::prefetch_update(const HeadUpdate& update, PrefetchStage stage,
                                    bool& is_streamed) const {
  const VesselId vessel = update.vessel;
  const ShardObserver* observer = is_serving_ ? reader_.observer_ : nullptr;
  if (stage == 0) reader_.tube_index_->get_stale_vessels().prefetch_band(vessel, stage);
  if (stage == 1) is_streamed = observer != nullptr && observer->is_streamed(vessel);
  if (observer != nullptr && (stage <= 2 || is_streamed)) observer->prefetch_vessel(vessel, stage);
  if (stage < HeadTable::kPrefetchStageCount)
    recent_.heads.prefetch_repeated_update(update, stage, /*reads_payload=*/is_streamed);
}

void ReadableShard::append_update(const QueuedUpdate& queued) {
  const HeadUpdate& update = queued.update;
  const bool is_streamed = is_serving_ && reader_.observer_->is_streamed(update.vessel);
  std::optional<VersionFields> previous;
  // The head is overwritten in place.
  const VersionPtr& head = recent_.heads.repeat_update(update, [&](const Version& old_head) {
    if (!is_streamed) return;
    previous = get_version_fields(old_head);
    previous->payload = previous_payload_.assign(previous->payload);
  });
  if (queued.is_overwritten && !is_streamed) return;
  const Motion& motion = update.step.motion;
  const OrbitBand band = make_orbit_band(reader_.system_, motion, motion.epoch);
  // An overwritten update may have been the one that changed the motion.
  if (update.has_new_motion || queued.overwrites)
    reader_.tube_index_->mark_stale(update.vessel, motion, band);
  if (is_serving_)
    reader_.observer_->on_version_appended(id_, head, previous ? &*previous : nullptr, &band);
}

}  // namespace subspace
