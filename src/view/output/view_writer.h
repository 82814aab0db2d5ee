#pragma once

#include <memory>
#include <optional>
#include <string>

#include <absl/container/inlined_vector.h>

#include "subspace/v1/view.pb.h"
#include "view/output/departure_ring.h"
#include "view/view_context.h"
#include "view/viewer.h"

namespace subspace {

// Null means that the vessel is not in the view.
struct ViewChange {
  HeldVersionPtr sent;
  const HeldVersion* next = nullptr;
  bool is_near = false;
};

using ViewChanges = absl::InlinedVector<ViewChange, 320>;

// The part of a ViewUpdate that each one repeats.
struct ViewHeader {
  v1::ViewStatus status = v1::VIEW_STATUS_INCOMPLETE;
  Degradation degradation = Degradation::kNone;
  std::optional<uint32_t> cut_distance_m;
};

// Encodes the ViewUpdates of one connection.
class ViewWriter {
 public:
  explicit ViewWriter(ViewerFeatures features) : features_(features) {}

  PlayerId get_player() const { return features_.player; }

  const ViewHeader& get_sent_header() const { return sent_header_; }
  bool is_worth_sending(const ViewHeader& header) const;

  // Appends ServerFrame.view, and returns the number of versions. `landing_focus` may be null.
  size_t append_update(ViewContext& context, const ViewHeader& header,
                       const v1::Focus* landing_focus, const ViewChanges& changes,
                       UniverseTime player_time, std::string& frame);

 private:
  void append_version(const ViewChange& change, UniverseTime player_time, std::string& frame,
                      std::string& differences);
  void record_departures(const ViewChanges& changes);
  void append_other_fields(const v1::Settings& settings, const v1::Focus* landing_focus,
                           const ViewChanges& changes, std::string& frame) const;

  ViewHeader sent_header_;
  const ViewerFeatures features_;
  // Null unless the view is cut.
  std::unique_ptr<DepartureRing> departures_;
};

void append_tracked_version(const HeldVersion& version, UniverseTime player_time, PlayerId player,
                            std::string& frame);

}  // namespace subspace
