#include "scene/loading/scene_resumption.h"

#include <algorithm>

#include "common/time_slice.h"

namespace subspace {
namespace {

using Resuming = ServedSubscription::Resuming;

constexpr size_t kContactsPerStep = 32;
constexpr size_t kIndexedScenesPerJob = 512;

struct SceneContact {
  uint64_t scene_id;
  VesselContact contact;
};

}  // namespace

struct SceneResumption::Replay {
  explicit Replay(const SolarSystem& system) : index(system) {}

  void index_scenes() {
    for (size_t count = 0; count < kIndexedScenesPerJob && !unindexed_scenes.empty(); ++count) {
      index.insert_scene(unindexed_scenes.back().first, unindexed_scenes.back().second);
      unindexed_scenes.pop_back();
    }
  }

  std::vector<SceneContact> find_contacts(std::span<const MatchLog::Entry> entries) const {
    std::vector<SceneContact> contacts;
    for (const MatchLog::Entry& entry : entries) {
      if (entry.tube.interval.is_empty() ||
          !std::ranges::binary_search(shards, get_shard(get_slot(entry.vessel), shard_count)))
        continue;
      for (const auto& [id, first_contact] : index.find_matches(entry.tube))
        contacts.push_back({id, {entry.vessel, first_contact}});
    }
    return contacts;
  }

  SceneIndex index;
  std::vector<std::pair<uint64_t, Tube>> unindexed_scenes;
  std::vector<ShardId> shards;
  uint32_t shard_count = 0;
};

SceneResumption::SceneResumption(FeedServerContext& context, FeedOutput& output,
                                 SubscriptionTable& subscriptions, SceneCallback on_resumed)
    : context_(context),
      output_(output),
      subscriptions_(subscriptions),
      on_resumed_(std::move(on_resumed)),
      replay_(std::make_shared<Replay>(context.history.get_solar_system())),
      slice_timer_(
          context.loop, [this] { send_contacts(); }, SchedulingClass::kFeed),
      scope_(context.loop) {}

void SceneResumption::add_scene(ServedSubscription& scene) {
  scene.state = Resuming();
  subscriptions_.match_writes(scene, scene.tube);
  scene_ids_.push_back(scene.id);
  replay_->unindexed_scenes.emplace_back(scene.id, scene.tube);
}

void SceneResumption::start_replay(ClusterTime resume_time) {
  replay_->shards = subscriptions_.get_shards();
  replay_->shard_count = context_.replicas.get_shard_count();
  if (!scene_ids_.empty()) blocks_ = context_.matcher.get_log().get_blocks_from(resume_time);
  replay_next_block();
}

void SceneResumption::cancel_scenes(SceneCallback on_cancelled) {
  replay_.reset();
  for (const uint64_t id : std::exchange(scene_ids_, {})) {
    ServedSubscription* scene = subscriptions_.find_subscription(id);
    if (scene == nullptr) continue;
    subscriptions_.stop_matching(*scene);
    on_cancelled(*scene);
  }
}

void SceneResumption::replay_next_block() {
  if (blocks_.empty()) {
    context_.loop.run_in_background(
        BackgroundQueue::kBulkRead, [garbage = std::move(replay_)]() mutable { garbage.reset(); },
        nullptr);
    return schedule_slice();
  }
  MatchLog::Block block;
  if (replay_->unindexed_scenes.empty()) {
    block = std::move(blocks_.front());
    blocks_.pop_front();
  }
  scope_.run_in_background(
      BackgroundQueue::kRead,
      [replay = replay_, block = std::move(block)] {
        replay->index_scenes();
        return replay->find_contacts(block.entries);
      },
      [this](const std::vector<SceneContact>& contacts) {
        for (const auto& [id, contact] : contacts) {
          if (ServedSubscription* scene = subscriptions_.find_subscription(id))
            subscriptions_.add_contact(*scene, contact);
        }
        replay_next_block();
      });
}

void SceneResumption::schedule_slice() {
  if (!replay_ && !scene_ids_.empty() && !slice_timer_.is_running()) slice_timer_.start(0ms);
}

void SceneResumption::send_contacts() {
  const TimeSlice slice(context_.loop);
  while (!scene_ids_.empty() && output_.has_credit(Lane::kLoads)) {
    ServedSubscription* scene = subscriptions_.find_subscription(scene_ids_.front());
    if (scene == nullptr) {
      contacts_.clear();
    } else if (auto& held = std::get<Resuming>(scene->state).held_contacts) {
      for (const auto& [vessel, time] : *held) contacts_.push_back({vessel, time});
      held.reset();
    }
    for (size_t count = 0; count < kContactsPerStep && !contacts_.empty(); ++count) {
      subscriptions_.add_contact(*scene, contacts_.back());
      contacts_.pop_back();
    }
    if (contacts_.empty()) {
      scene_ids_.pop_front();
      if (scene != nullptr) on_resumed_(*scene);
    }
    if (slice.has_expired()) return schedule_slice();
  }
}

}  // namespace subspace
