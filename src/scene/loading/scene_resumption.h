#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "scene/loading/subscription_table.h"

namespace subspace {

// Finds the members that a feed's reopened scenes have gained since its resume timestamp, without a
// query. The scenes enter the matcher as they are opened, and the query workers replay the match
// log up to the start of the feed. It keeps its part of the log, so a delay adds no work.
class SceneResumption {
 public:
  using SceneCallback = Callback<void(ServedSubscription&)>;

  // `on_resumed` gets each scene once its contacts have been sent.
  SceneResumption(FeedServerContext& context, FeedOutput& output, SubscriptionTable& subscriptions,
                  SceneCallback on_resumed);

  // Precedes start_replay() or cancel_scenes(), of which one is called once.
  void add_scene(ServedSubscription& scene);
  // The match log is complete from `resume_time`.
  void start_replay(ClusterTime resume_time);
  // Passes each scene to `on_cancelled` instead.
  void cancel_scenes(SceneCallback on_cancelled);
  // Call it when the feed has got credit.
  void schedule_slice();

 private:
  struct Replay;

  void replay_next_block();
  void send_contacts();

  FeedServerContext& context_;
  FeedOutput& output_;
  SubscriptionTable& subscriptions_;
  SceneCallback on_resumed_;
  std::deque<uint64_t> scene_ids_;
  // Null once all blocks have been replayed. One job at a time uses it.
  std::shared_ptr<Replay> replay_;
  std::deque<MatchLog::Block> blocks_;
  // The unsent ones of the first scene.
  std::vector<VesselContact> contacts_;
  Timer slice_timer_;
  TaskScope scope_;
};

}  // namespace subspace
