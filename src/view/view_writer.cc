#include "view/view_writer.h"

#include <algorithm>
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
  landing_focus_ = std::make_unique<v1::Focus>(focus);
}

void ViewWriter::coalesce_changes() {
  // A version that was dropped and fetched again is another object.
  const auto get_sequence = [](const HeldVersionPtr& version) {
    return version ? version->sequence : 0;
  };
  std::ranges::stable_sort(changes_, {}, &Change::get_vessel);
  for (Change& change : std::exchange(changes_, {})) {
    if (changes_.empty() || changes_.back().get_vessel() != change.get_vessel()) {
      changes_.push_back(std::move(change));
    } else if (get_sequence(changes_.back().sent) == get_sequence(change.next)) {
      changes_.pop_back();
    } else {
      changes_.back().next = std::move(change.next);
    }
  }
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

void ViewWriter::append_other_fields(std::string& frame) {
  v1::ViewUpdate update;
  update.set_status(status_);
  if (cut_distance_m_) update.set_cut_distance_m(*cut_distance_m_);
  update.set_is_landing(landing_focus_ != nullptr);
  update.set_allocated_focus(landing_focus_.release());
  for (const auto& [sent, next] : changes_) {
    if (!next) update.add_left_vessel_ids(sent->vessel.value);
  }
  update.AppendToString(&frame);
}

size_t ViewWriter::append_view_update(UniverseTime time, std::string& frame) {
  frame.push_back(kMessageTag<v1::ServerFrame::kViewFieldNumber>);
  const size_t start = frame.size();
  size_t version_count = 0;
  for (const auto& [sent, next] : changes_) {
    if (next) {
      frame.push_back(kMessageTag<v1::ViewUpdate::kVersionsFieldNumber>);
      release_version(*next, time, !have_equal_attributes(sent.get(), *next), frame);
      ++version_count;
    }
  }
  if (version_count < changes_.size() || landing_focus_ || cut_distance_m_ ||
      status_ != v1::VIEW_STATUS_COMPLETE) {
    append_other_fields(frame);
  }
  std::string length;
  append_varint(length, frame.size() - start);
  frame.insert(start, length);

  changes_.clear();
  sent_status_ = status_;
  sent_cut_distance_m_ = cut_distance_m_;
  return version_count;
}

}  // namespace subspace
