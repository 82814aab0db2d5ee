#pragma once

#include <memory>
#include <optional>
#include <string>

#include <absl/container/inlined_vector.h>

#include "common/hash_map.h"
#include "subspace/v1/view.pb.h"
#include "view/held_version.h"

namespace subspace {

// The changes that one connection has not been sent. It holds at most one per vessel, so those of a
// slow reader coalesce.
class ViewWriter {
 public:
  // Discards the pending changes of the view; the following ones replace it.
  void begin_landing(const v1::Focus& focus);
  // `previous` is the version last given here since the landing. Null means "not in the view".
  void change_version(HeldVersionPtr previous, HeldVersionPtr next) {
    changes_.push_back({std::move(previous), std::move(next)});
  }
  void reserve_changes(size_t count) { changes_.reserve(changes_.size() + count); }
  // Call it after changing a vessel that may have had a pending change.
  void coalesce_changes();
  void set_status(v1::ViewStatus status) { status_ = status; }
  v1::ViewStatus get_status() const { return status_; }
  void set_cut_distance(std::optional<double> distance_m);

  void add_tracked_version(const HeldVersionPtr& version) { tracked_[version->vessel] = version; }
  void discard_tracked_version(VesselId vessel) { tracked_.erase(vessel); }

  bool has_versions() const { return !changes_.empty() || !tracked_.empty(); }
  bool has_output() const { return has_view_update() || !tracked_.empty(); }
  // Visits the pending updates of vessels that the connection already has.
  void visit_updates(auto visit) const {
    for (const auto& [sent, next] : changes_) {
      if (sent && next && !next->is_event) visit(*next);
    }
  }
  // Returns the number of versions written.
  size_t append_output(UniverseTime time, std::string& frame);

 private:
  struct Change {
    VesselId get_vessel() const { return (next ? next : sent)->vessel; }

    HeldVersionPtr sent;
    HeldVersionPtr next;
  };

  bool has_view_update() const;
  void append_other_fields(std::string& frame);
  size_t append_view_update(UniverseTime time, std::string& frame);

  absl::InlinedVector<Change, 6> changes_;
  HashMap<VesselId, HeldVersionPtr> tracked_;
  std::unique_ptr<v1::Focus> landing_focus_;
  v1::ViewStatus status_ = v1::VIEW_STATUS_INCOMPLETE;
  v1::ViewStatus sent_status_ = v1::VIEW_STATUS_INCOMPLETE;
  std::optional<uint32_t> cut_distance_m_;
  std::optional<uint32_t> sent_cut_distance_m_;
};

}  // namespace subspace
