#include "view/view_writer.h"

#include <cmath>

#include "common/bytes.h"
#include "subspace/v1/frame.pb.h"
#include "view/release.h"
#include "view/wire_fields.h"

namespace subspace {
namespace {

// A smaller change of the cut distance is not worth a frame.
constexpr double kCutDistanceTolerance = 0.002;

}  // namespace

void ViewWriter::begin_landing(const v1::Focus& focus) {
  changes_.clear();
  landing_focus_ = focus;
}

void ViewWriter::change_version(VesselId vessel, HeldVersionPtr previous, HeldVersionPtr next) {
  const auto change = changes_.try_emplace(vessel, Change{.sent = std::move(previous)}).first;
  change->second.next = std::move(next);
  if (change->second.next == change->second.sent) changes_.erase(change);
}

void ViewWriter::set_cut_distance(std::optional<double> distance_m) {
  cut_distance_m_.reset();
  if (distance_m) cut_distance_m_ = static_cast<uint32_t>(std::lround(*distance_m));
}

size_t ViewWriter::append_output(UniverseTime time, std::string& frame) {
  size_t version_count = has_view_update() ? append_view_update(time, frame) : 0;
  if (tracked_.empty()) return version_count;
  for (const auto& [vessel, version] : tracked_) {
    frame.push_back(kMessageTag<v1::ServerFrame::kTrackedVersionsFieldNumber>);
    release_version(*version, time, true, frame);
    ++version_count;
  }
  tracked_.clear();
  return version_count;
}

bool ViewWriter::has_view_update() const {
  if (!changes_.empty() || landing_focus_ || status_ != sent_status_) return true;
  if (!cut_distance_m_ || !sent_cut_distance_m_) return cut_distance_m_ != sent_cut_distance_m_;
  return std::abs(double(*cut_distance_m_) - *sent_cut_distance_m_) >
         kCutDistanceTolerance * *cut_distance_m_;
}

size_t ViewWriter::append_view_update(UniverseTime time, std::string& frame) {
  v1::ViewUpdate other_fields;
  other_fields.set_status(status_);
  if (cut_distance_m_) other_fields.set_cut_distance_m(*cut_distance_m_);
  if (landing_focus_) {
    other_fields.set_is_landing(true);
    *other_fields.mutable_focus() = *std::exchange(landing_focus_, std::nullopt);
  }

  frame.push_back(kMessageTag<v1::ServerFrame::kViewFieldNumber>);
  const size_t start = frame.size();
  for (const auto& [vessel, change] : changes_) {
    if (change.next) {
      frame.push_back(kMessageTag<v1::ViewUpdate::kVersionsFieldNumber>);
      release_version(*change.next, time, !have_equal_attributes(change.sent, change.next), frame);
    } else {
      other_fields.add_left_vessel_ids(vessel.value);
    }
  }
  other_fields.AppendToString(&frame);
  std::string length;
  append_varint(length, frame.size() - start);
  frame.insert(start, length);

  const size_t version_count = changes_.size() - other_fields.left_vessel_ids_size();
  changes_.clear();
  // A landing's capacity would make every later pass over the table slower.
  if (other_fields.is_landing()) changes_.rehash(0);
  sent_status_ = status_;
  sent_cut_distance_m_ = cut_distance_m_;
  return version_count;
}

}  // namespace subspace
