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

void ReadableShard::prefetch_vessel(VesselId vessel, PrefetchStage stage) const {
  recent_.heads.prefetch_head(vessel, stage, HeadTable::User::kReader);
  reader_.tube_index_->get_stale_vessels().prefetch_band(vessel, stage);
  if (is_serving_) reader_.observer_->prefetch_vessel(vessel, stage);
}

void ReadableShard::append_update(const HeadUpdate& update) {
  VersionFields previous;
  // The head is overwritten in place.
  const VersionPtr& head = recent_.heads.repeat_update(update, [&](const Version& old_head) {
    previous = get_version_fields(old_head);
    previous.payload = previous_payload_.assign(previous.payload);
  });
  const Motion& motion = update.step.motion;
  const OrbitBand band = make_orbit_band(reader_.system_, motion, motion.epoch);
  if (update.has_new_motion) reader_.tube_index_->mark_stale(update.vessel, band);
  if (is_serving_) reader_.observer_->on_version_appended(id_, head, &previous, &band);
}

}  // namespace subspace
