#pragma once

#include <span>
#include <string>
#include <vector>

#include "common/callback.h"
#include "common/event_loop.h"
#include "model/clock.h"
#include "model/log_time_source.h"
#include "orbit/motion.h"
#include "subspace/v1/clock.pb.h"
#include "view/definition_reference.h"

namespace subspace {

struct VesselUpdate;

// What the client asked for at login, and whose hidden cargo it may see.
struct ViewerFeatures {
  bool accepts_degraded_views = false;
  bool accepts_differences = false;
  PlayerId player;
};

struct FrameRequest {
  // The part of its delivery wait that the output has used.
  Milliseconds age{};
  SchedulingClass scheduling_class = SchedulingClass::kNearUpdate;
  // Added to the usual delay.
  Milliseconds extra_delay{};
};

// The player that a Viewer serves. The gateway implements it.
class ViewerHost {
 public:
  virtual ~ViewerHost() = default;

  // The player's time, which never decreases.
  UniverseTime get_time() const { return get_clock().get_time(get_log_time()); }

  virtual const Clock& get_clock() const = 0;
  // Always the same object, which all players of the shard share.
  virtual const LogTimeSource& get_shard() const = 0;
  // The newest committed log time of the player's shard. Its changes need no notification.
  virtual ClusterTime get_log_time() const = 0;

  // Both ask for a call of Viewer::append_output(). Any Viewer method may call them,
  // append_output() included, so they must only schedule the frame. A repeated call can only
  // advance the frame's deadline.
  virtual void on_view_output(const FrameRequest& request) = 0;
  virtual void on_landing_ready() = 0;
};

// The view and the tracked vessels of one connection; ViewService creates it. It notices the start
// and the end of a warp by itself. All methods belong to the loop's thread, and arguments must have
// passed RequestValidator.
class Viewer {
 public:
  virtual ~Viewer() = default;

  // Starts a landing on the host's clock, even if `focus` is unchanged. Call it at login too.
  virtual void set_focus(const v1::Focus& focus) = 0;
  virtual const v1::Focus& get_focus() const = 0;

  // Call it after each change of the host's clock, and before the next append_output(). A clock
  // that jumps or that ends a warp starts a landing.
  virtual void on_clock_changed() = 0;

  virtual void set_tracked_vessels(std::span<const VesselId> vessels) = 0;

  // Assembles the landing for a sync to `clock`, and shows nothing of it. It replaces any earlier
  // prepared landing, and keeps its progress if the time and the focus are the same. `on_assembled`
  // runs from its own task, and never after a cancellation or the viewer's destruction. There is no
  // timeout: cancel it instead.
  virtual void prepare_landing(const Clock& clock, const v1::Focus& focus, Task on_assembled) = 0;
  // Does nothing if no landing is prepared.
  virtual void cancel_prepared_landing() = 0;
  // Call it once the host has the granted clock, instead of or after on_clock_changed(). If that
  // clock differs from the prepared one, the landing merely takes longer.
  virtual void adopt_prepared_landing() = 0;

  // True from the start of a landing until append_output() has written it, or a later one. Replies
  // that must follow the landing are held while this is true. A landing is written only with a
  // status other than INCOMPLETE, so it waits for as long as a shard is unreachable.
  virtual bool is_landing_pending() const = 0;
  // The number of vessels from which the view is selected. A landing's cost is proportional to it,
  // so the gateway reads it when a landing has been written, and charges the account.
  virtual size_t get_scene_size() const = 0;
  // Null while the view has no scene.
  virtual const Motion* find_scene_centre() const = 0;
  // The definitions of the versions of these vessels that the client has been sent, in that order.
  // It omits the vessels that have none or are not in the view, and all while a landing is pending.
  virtual std::vector<DefinitionReference> list_sent_definitions(
      std::span<const uint64_t> vessel_ids) const = 0;

  // The player's `update`, which has no flight plan, has been acknowledged as version `sequence`.
  // The next append_output() may then deliver it ahead of the feed.
  virtual void offer_update(const VesselUpdate& update, uint64_t sequence) = 0;

  // Appends the encoded ServerFrame fields `view` and `tracked_versions`, if there is any change,
  // to the frame that states `time`, which is the player's time now. The frame must then be sent.
  // Call it for every frame: it is cheap when nothing is pending. While a slow reader's frames are
  // held back, do not call it; changes coalesce in bounded memory.
  virtual void append_output(UniverseTime time, std::string& frame) = 0;
  // Call it instead for any other frame that states `time`. It appends a few bytes if the view that
  // the client holds is no longer complete at that time.
  virtual void append_status(UniverseTime time, std::string& frame) = 0;

  // What append_output() reads lies along a chain of pointers. To overlap the cache misses of a
  // batch of frames, call this with each level for all its viewers before the next level.
  static constexpr int kPrefetchLevelCount = 6;
  virtual void prefetch_output(int level) const = 0;
  // The same for offer_update(). It follows prefetch_output() with the same level.
  virtual void prefetch_offer(int level) const = 0;
};

}  // namespace subspace
