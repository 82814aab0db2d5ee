#include "view/output/view_writer.h"

#include <cmath>

#include "subspace/v1/frame.pb.h"
#include "view/output/release.h"
#include "view/output/wire_fields.h"
#include "view/table/visit_prefetched.h"

namespace subspace {
namespace {

// A smaller change of the cut distance is not worth a frame.
constexpr double kCutDistanceTolerance = 0.002;

void prefetch_change(const ViewChange& change) {
  if (change.next == nullptr) return;
  if (change.sent &&
      change.sent->sequence + change.next->difference.sequence_step == change.next->sequence)
    return prefetch_object(&change.next->difference);
  prefetch_bytes(change.sent.get(), HeldVersion::kPrefetchBytes);
  prefetch_bytes(change.next, HeldVersion::kPrefetchBytes);
}

}  // namespace

bool ViewWriter::is_worth_sending(const ViewHeader& header) const {
  if (header.status != sent_header_.status || header.degradation != sent_header_.degradation)
    return true;
  const std::optional<uint32_t> distance_m = header.cut_distance_m;
  const std::optional<uint32_t> sent_distance_m = sent_header_.cut_distance_m;
  if (!distance_m || !sent_distance_m) return distance_m != sent_distance_m;
  return std::abs(double(*distance_m) - *sent_distance_m) > kCutDistanceTolerance * *distance_m;
}

size_t ViewWriter::append_update(ViewContext& context, const ViewHeader& header,
                                 const v1::Focus* landing_focus, const ViewChanges& changes,
                                 UniverseTime player_time, std::string& frame) {
  sent_header_ = header;
  const bool is_cut = header.cut_distance_m && header.status != v1::VIEW_STATUS_NO_FOCUS;
  if (!is_cut || landing_focus != nullptr) departures_.reset();
  frame.push_back(kMessageTag<v1::ServerFrame::kViewFieldNumber>);
  const size_t start = frame.size();
  size_t version_count = 0;
  std::string& differences = context.difference_buffer;
  differences.clear();
  visit_prefetched(changes, prefetch_change, [&](const ViewChange& change) {
    if (change.next == nullptr) return;
    ++version_count;
    append_version(change, player_time, frame, differences);
  });
  if (is_cut && features_.accepts_differences && version_count < changes.size())
    record_departures(changes);
  if (!differences.empty()) {
    frame.push_back(kMessageTag<v1::ViewUpdate::kDifferencesFieldNumber>);
    append_length_prefixed(frame, differences);
  }
  if (version_count < changes.size() || landing_focus != nullptr || header.cut_distance_m ||
      header.status != v1::VIEW_STATUS_COMPLETE || header.degradation != Degradation::kNone) {
    append_other_fields(context.settings, landing_focus, changes, frame);
  }
  std::string length;
  append_varint(length, frame.size() - start);
  frame.insert(start, length);
  return version_count;
}

void ViewWriter::append_version(const ViewChange& change, UniverseTime player_time,
                                std::string& frame, std::string& differences) {
  const HeldVersion& next = *change.next;
  const ReleasedVersion released = release_version(next, player_time, features_.player);
  const bool has_attributes = !have_equal_attributes(change.sent.get(), next);
  if (features_.accepts_differences && !has_attributes && !next.is_event)
    return released.append_difference(*change.sent, differences);

  frame.push_back(kMessageTag<v1::ViewUpdate::kVersionsFieldNumber>);
  if (features_.accepts_differences && change.sent) {
    released.append_relative_message(*change.sent, /*is_in_view=*/true, frame);
  } else if (const HeldVersionPtr base =
                 departures_ ? departures_->take_base(next.vessel) : nullptr) {
    released.append_relative_message(*base, /*is_in_view=*/false, frame);
  } else {
    released.append_message(has_attributes, frame);
  }
}

void ViewWriter::record_departures(const ViewChanges& changes) {
  if (!departures_) departures_ = std::make_unique<DepartureRing>();
  for (const ViewChange& change : changes) {
    if (change.next == nullptr) departures_->add_departure(change.sent);
  }
}

void ViewWriter::append_other_fields(const v1::Settings& settings, const v1::Focus* landing_focus,
                                     const ViewChanges& changes, std::string& frame) const {
  v1::ViewUpdate update;
  update.set_status(sent_header_.status);
  if (sent_header_.degradation != Degradation::kNone) {
    if (features_.accepts_degraded_views) {
      const ViewQuality quality = get_view_quality(settings, sent_header_.degradation);
      update.mutable_degradation()->set_far_lag_ms(quality.far_lag.count());
      update.mutable_degradation()->set_near_set_size(quality.near_set_size);
      update.mutable_degradation()->set_max_view_size(quality.max_view_size);
    } else if (update.status() == v1::VIEW_STATUS_COMPLETE) {
      update.set_status(v1::VIEW_STATUS_INCOMPLETE);
    }
  }
  if (sent_header_.cut_distance_m) update.set_cut_distance_m(*sent_header_.cut_distance_m);
  update.set_is_landing(landing_focus != nullptr);
  if (landing_focus != nullptr) *update.mutable_focus() = *landing_focus;
  for (const ViewChange& change : changes) {
    if (change.next == nullptr) update.add_left_vessel_ids(change.sent->vessel.value);
  }
  update.AppendToString(&frame);
}

void append_tracked_version(const HeldVersion& version, UniverseTime player_time, PlayerId player,
                            std::string& frame) {
  frame.push_back(kMessageTag<v1::ServerFrame::kTrackedVersionsFieldNumber>);
  release_version(version, player_time, player).append_message(true, frame);
}

}  // namespace subspace
